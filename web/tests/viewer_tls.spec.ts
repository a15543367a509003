import { execFileSync } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { chromium, expect, test } from "@playwright/test";
import { LiveCluster } from "./live_cluster";
import { ViewerProbe } from "./viewer_probe";

let cluster: LiveCluster;
const trustedKeyHashes: string[] = [];

/** Creates a certificate for host, and returns the configuration that makes a relay use it. */
function configureTls(host: string, port: string) {
  const request = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=${host} -addext subjectAltName=DNS:${host} -keyout ${host}.key -out ${host}.crt`;
  execFileSync("openssl", request.split(" "), { cwd: cluster.directory, stdio: "pipe" });
  const { publicKey } = new X509Certificate(readFileSync(join(cluster.directory, `${host}.crt`)));
  trustedKeyHashes.push(
    createHash("sha256")
      .update(publicKey.export({ type: "spki", format: "der" }))
      .digest("base64"),
  );
  return `web_url = "https://${host}:${port}"\nweb_certificate = "${host}.crt"\nweb_private_key = "${host}.key"`;
}

test.beforeAll(async () => {
  cluster = new LiveCluster(["main"]);

  cluster.editConfig((text) =>
    text.replace(
      /web_listen = .*:(\d+).*/g,
      (line, port) => `${line}\n${configureTls(`relay-${port}.test`, port)}`,
    ),
  );
  await cluster.startNodes();
});
test.afterAll(() => cluster.stopNodes());

for (const transport of ["WebRTC", "WebSocket"]) {
  test(`fails over between two host names over TLS and ${transport}`, async ({ launchOptions }) => {
    const args = [
      ...(launchOptions.args ?? []),
      `--host-resolver-rules=MAP *.test ${cluster.host}`,
      `--ignore-certificate-errors-spki-list=${trustedKeyHashes}`,
    ];
    const browser = await chromium.launch({ ...launchOptions, args });
    const viewer = new ViewerProbe(await browser.newPage());
    const socketUrls: URL[] = [];
    if (transport === "WebSocket") {
      await viewer.page.addInitScript("delete window.RTCPeerConnection");
      viewer.page.on("websocket", (socket) => socketUrls.push(new URL(socket.url())));
    } else {
      viewer.page.on("request", (request) => {
        if (request.url().endsWith("/webrtc")) socketUrls.push(new URL(request.url()));
      });
    }
    await viewer.openViewer(cluster.makeViewerUrl());
    await viewer.waitForFrame();
    await expect(viewer.locateStatistic("Transport")).toHaveText(transport);

    const relay = await viewer.waitForStandby();
    cluster.signalNode(relay, "SIGKILL");
    const faultTimeMs = Date.now();
    expect((await viewer.waitForFrame(faultTimeMs)).wallTimeMs - faultTimeMs).toBeLessThan(2000);
    await expect(viewer.locateStatistic("Relay")).not.toHaveText(relay);
    expect(new Set(socketUrls.map((url) => url.protocol))).toEqual(
      new Set([transport === "WebSocket" ? "wss:" : "https:"]),
    );
    expect(new Set(socketUrls.map((url) => url.hostname)).size).toBe(2);
    await viewer.checkRecord();
    await browser.close();
  });
}
