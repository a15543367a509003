import { cpSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "@playwright/test";
import { preview } from "vite";
import { buildDirectory, LiveCluster } from "./live_cluster";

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
  } finally {
    cluster.signalNode("relay-1", "SIGCONT");
    await site.close();
  }
});
