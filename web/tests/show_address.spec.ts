import { spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "@playwright/test";
import { preview } from "vite";
import { buildDirectory, LiveCluster } from "./live_cluster";
import { ViewerProbe } from "./viewer_probe";

let cluster: LiveCluster;

test.beforeAll(async () => {
  cluster = new LiveCluster(["main"]);
  await cluster.startNodes();
});
test.afterAll(() => cluster.stopNodes());

test("a relay compresses the page for clients that accept it", async ({ request }) => {
  const { origin } = cluster.getUrl("browser");
  const cases = {
    "gzip, deflate, br": "br",
    GZIP: "gzip",
    identity: undefined,
    "br;q=0": undefined,
  };
  for (const [accepted, expected] of Object.entries(cases)) {
    const response = await request.get(origin, { headers: { "Accept-Encoding": accepted } });
    expect(response.headers()["content-encoding"]).toBe(expected);
    expect(response.headers()["content-type"]).toContain("text/html");
    expect(await response.text()).toContain("<title>Voxcast</title>");
  }
});

test("a static copy of the page plays while the relay that it came from is down", async ({
  page,
}) => {
  const url = cluster.getUrl("browser");
  const siteDirectory = join(cluster.directory, "site");
  cpSync(join(buildDirectory, "share/voxcast/web"), siteDirectory, { recursive: true });
  const list = await page.request.get(`${url.origin}/relays.json`);
  writeFileSync(join(siteDirectory, "relays.json"), await list.body());
  const site = await preview({
    configFile: false,
    build: { outDir: siteDirectory },
    preview: { host: "127.0.0.1", port: 0 },
  });
  cluster.signalNode("relay-1", "SIGSTOP");
  try {
    await page.goto(`${site.resolvedUrls?.local[0]}${url.hash}`);
    await expect(page.locator("body")).toHaveAttribute("data-state", "playing");
    rmSync(join(siteDirectory, "relays.json"));
    await page.reload();
    await expect(page.locator("body")).toHaveAttribute("data-state", "playing");
  } finally {
    cluster.signalNode("relay-1", "SIGCONT");
    await site.close();
  }
});

test("a reload plays while the relay of the link is down", async ({ page }) => {
  const viewer = new ViewerProbe(page);
  await viewer.openViewer(cluster.makeViewerUrl());
  await page.evaluate(async () => void (await navigator.serviceWorker.ready));
  cluster.signalNode("relay-1", "SIGSTOP");
  try {
    await page.reload();
    await viewer.waitForFrame();
  } finally {
    cluster.signalNode("relay-1", "SIGCONT");
  }
});

test("WebRTC connects to an enrolled relay whose first certificate has expired", async ({
  page,
}) => {
  const tokenPath = join(cluster.directory, "join.token");
  writeFileSync(tokenPath, cluster.runCommand("node", "token", "--certificate-valid-for", "16s"));
  const { nodes } = JSON.parse(cluster.runCommand("status", "--json"));
  const relay = spawn(join(buildDirectory, "bin/voxcast"), [
    ...["relay", "--join", nodes.find((node: { role: string }) => node.role === "control").address],
    ...["--token-file", tokenPath, "--directory", join(cluster.directory, "enrolled")],
    ...["--listen", `${cluster.host}:7601`, "--web-listen", `${cluster.host}:7602`],
  ]);
  const exit = once(relay, "exit");
  let log = "";
  relay.stderr.on("data", (data) => (log += data));
  try {
    for (const name of ["relay-1", "relay-2"]) cluster.signalNode(name, "SIGSTOP");
    // Renewals are at least 8 s apart.
    const countRenewals = () => log.split("renewed the certificate").length - 1;
    await expect.poll(countRenewals, { timeout: 45_000 }).toBeGreaterThanOrEqual(2);
    await page.goto(`http://${cluster.host}:7602/${cluster.getUrl("browser").hash}`);
    await expect(page.locator("body")).toHaveAttribute("data-state", "playing");
    await expect(new ViewerProbe(page).locateStatistic("Transport")).toHaveText("WebRTC");
  } finally {
    for (const name of ["relay-1", "relay-2"]) cluster.signalNode(name, "SIGCONT");
    relay.kill("SIGKILL");
    await exit;
  }
});
