import { execSync, spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { networkInterfaces } from "node:os";
import { expect, firefox, test, type Page } from "@playwright/test";
import { LiveCluster } from "./live_cluster";
import { ViewerProbe } from "./viewer_probe";

declare global {
  interface Window {
    peerConnections: RTCPeerConnection[];
  }
}

/** Firefox does not use loopback addresses for WebRTC. */
const interfaceAddress = Object.values(networkInterfaces())
  .flat()
  .find((entry) => entry?.family === "IPv4" && !entry.internal)?.address;
let cluster: LiveCluster;

test.beforeAll(async () => {
  cluster = new LiveCluster(["main"], 2, interfaceAddress);
  // Only UDP needs that address. The web port has no certificate, so it stays on loopback.
  cluster.editConfig((text) => text.replace(/(?<=web_listen = .)[\d.]+/g, "127.0.0.1"));
  await cluster.startNodes();
});
test.afterAll(() => cluster.stopNodes());

async function startPlayback(page: Page, expectedTransport: string) {
  await page.addInitScript(() => {
    window.peerConnections = [];
    window.RTCPeerConnection &&= class extends RTCPeerConnection {
      constructor(configuration?: RTCConfiguration) {
        super(configuration);
        window.peerConnections.push(this);
      }
    };
  });
  const viewer = new ViewerProbe(page);
  await viewer.openViewer(cluster.makeViewerUrl());
  await viewer.waitForFrame();
  await expect(viewer.locateStatistic("Transport")).toHaveText(expectedTransport);
  return viewer;
}

/** Sums one of the browser's own counters over its open connections. */
function sumStatistic(page: Page, type: RTCStatsType, name: string) {
  return page.evaluate(
    async ({ type, name }) => {
      let sum = 0;
      for (const connection of window.peerConnections) {
        if (connection.connectionState !== "connected") continue;
        (await connection.getStats()).forEach((row) => (sum += row.type === type ? row[name] : 0));
      }
      return sum;
    },
    { type, name },
  );
}

async function expectDataChannelPlayback(page: Page) {
  const viewer = await startPlayback(page, "WebRTC");
  await expect
    .poll(() => sumStatistic(page, "data-channel", "messagesReceived"))
    .toBeGreaterThan(300);
  await viewer.waitForFrame();
  await viewer.waitForStandby();
  await viewer.checkRecord();
}

test("receives media in SRTP by default", async ({ page }) => {
  const viewer = await startPlayback(page, "WebRTC");
  await expect
    .poll(() => sumStatistic(page, "inbound-rtp", "packetsReceived"))
    .toBeGreaterThan(300);
  await viewer.waitForFrame();
  await viewer.checkRecord();
});

for (const transport of ["WebRTC", "WebSocket"]) {
  test(`a relay accepts the proof in a standby's ${transport} handshake`, async ({ page }) => {
    const countProvenHellos = () =>
      [...cluster.runCommand("status", "--json").matchAll(/"proven_hellos_total": ?(\d+)/g)].reduce(
        (sum, match) => sum + Number(match[1]),
        0,
      );
    const earlierCount = countProvenHellos();
    if (transport === "WebSocket") await page.addInitScript("delete window.RTCPeerConnection");
    await (await startPlayback(page, transport)).waitForStandby();
    await expect.poll(countProvenHellos).toBeGreaterThan(earlierCount);
  });
}

test("reports a full relay while its description has a retry delay", async ({ page }) => {
  await page.route("**/webrtc", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, json: { ...(await response.json()), retryDelayMs: 500 } });
  });
  const viewer = new ViewerProbe(page);
  await viewer.openViewer(cluster.makeViewerUrl());
  await viewer.expectState("full");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await viewer.waitForFrame();
});

test("stays on the data channel in a browser without encoded transforms", async ({ page }) => {
  await page.addInitScript("delete window.RTCRtpScriptTransform");
  await expectDataChannelPlayback(page);
});

test("falls back to WebSocket while UDP is blocked", async ({ page }) => {
  const silentSocket = createSocket("udp4").bind(0, cluster.host);
  await once(silentSocket, "listening");
  await page.route("**/webrtc", async (route) => {
    const response = await route.fetch();
    const json = { ...(await response.json()), port: silentSocket.address().port };
    await route.fulfill({ response, json });
  });
  await (await startPlayback(page, "WebSocket")).checkRecord();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.close();
  silentSocket.close();
});

test("plays over the data channel in Firefox", async () => {
  test.skip(!interfaceAddress, "this machine has only loopback addresses");
  // Firefox has no WebGL without a display.
  const displayServer = spawn("Xvfb", ["-displayfd", "1"], { stdio: ["ignore", "pipe", "ignore"] });
  try {
    const [displayNumber] = await once(displayServer.stdout, "data");
    const browser = await firefox.launch({
      channel: "moz-firefox",
      executablePath: execSync("command -v firefox-esr", { encoding: "utf8" }).trim(),
      args: [],
      headless: false,
      env: { ...process.env, DISPLAY: `:${parseInt(displayNumber)}` },
      firefoxUserPrefs: { "webgl.force-enabled": true },
    });
    await expectDataChannelPlayback(await browser.newPage());
    await browser.close();
  } finally {
    displayServer.kill();
  }
});

test("gives each WebRTC connection one address family, and finds the one that works", async ({
  page,
}) => {
  await page.route("**/webrtc", async (route) => {
    const response = await route.fetch();
    const description = await response.json();
    // The relays do not listen on IPv6.
    await route.fulfill({
      response,
      json: { ...description, hosts: ["::1", ...description.hosts] },
    });
  });
  const viewer = await startPlayback(page, "WebRTC");
  await expect.poll(() => sumStatistic(page, "inbound-rtp", "packetsReceived")).toBeGreaterThan(30);
  await viewer.waitForStandby();
  const connections = await page.evaluate(() =>
    window.peerConnections.map(({ remoteDescription, connectionState }) => ({
      candidates: remoteDescription?.sdp.match(/^a=candidate.*/gm) ?? [],
      connectionState,
    })),
  );
  expect(connections[0]?.connectionState).toBe("closed");
  for (const { candidates, connectionState } of connections) {
    if (connectionState === "connected")
      expect(candidates).toEqual([expect.stringContaining(cluster.host)]);
  }
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
