import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { chromium, expect, test, type BrowserContext } from "@playwright/test";
import { LiveCluster } from "./live_cluster";
import { expectSound, installSoundMeter } from "./sound_meter";
import { ViewerProbe } from "./viewer_probe";

const HTML_STAGE = `<img src=x onerror="alert(1)"> & côté`;
let cluster: LiveCluster;
let viewer: ViewerProbe;

test.beforeAll(async () => {
  cluster = new LiveCluster(["main", HTML_STAGE]);
  await cluster.startNodes();
});
test.afterAll(() => cluster.stopNodes());
test.beforeEach(({ page }) => {
  viewer = new ViewerProbe(page);
});
test.afterEach(() => viewer.checkRecord());

async function startPlayback() {
  await viewer.openViewer(cluster.makeViewerUrl());
  await viewer.waitForFrame();
}

test("shows a moving picture and loads nothing from other sites", async ({ page, context }) => {
  const urls: URL[] = [];
  context.on("request", (request) => urls.push(new URL(request.url())));
  await startPlayback();
  await viewer.expectState("playing");
  await expect(page.getByRole("status")).toBeHidden();
  await viewer.expectMovingPicture();
  await viewer.waitForStandby();
  const { origin } = cluster.getUrl("browser");
  const isRelayDescription = (url: URL) =>
    url.hostname === cluster.host && url.pathname === "/webrtc";
  expect(new Set(urls.filter((url) => !isRelayDescription(url)).map((url) => url.origin))).toEqual(
    new Set([origin]),
  );
});

test("plays if the wall clock stepped back between the page's load and the worker's start", async ({
  page,
}) => {
  // Such a step leaves only the page's timeOrigin ahead of the wall clock.
  await page.addInitScript(() =>
    Object.defineProperty(performance, "timeOrigin", { value: performance.timeOrigin + 1000 }),
  );
  await startPlayback();
  await viewer.expectMovingPicture();
});

test("plays after steps of the wall clock that only the worker saw", async ({ page }) => {
  await startPlayback();
  // A step back and a step forward, between two readings of the page.
  for (const worker of page.workers()) {
    await worker.evaluate(async () => {
      const readWallClock = Date.now;
      Date.now = () => readWallClock() - 1000;
      await new Promise((resolve) => setTimeout(resolve, 300));
      Date.now = readWallClock;
    });
  }
  await viewer.waitForFrame(Date.now() + 1500);
  await viewer.expectMovingPicture();
});

for (const signal of ["SIGSTOP", "SIGKILL"] as const) {
  test(`shows fresh frames within 2 s of ${signal} to the relay in use`, async () => {
    await startPlayback();
    const relay = await viewer.waitForStandby();
    cluster.signalNode(relay, signal);
    const faultTimeMs = Date.now();
    const frame = await viewer.waitForFrame(faultTimeMs);
    expect(frame.wallTimeMs - faultTimeMs).toBeLessThan(2000);
    await expect(viewer.locateStatistic("Relay")).not.toHaveText(relay);
    if (signal === "SIGSTOP") cluster.signalNode(relay, "SIGCONT");
    await expect(() => fetch(cluster.getUrl("browser"))).toPass();
  });
}

test("shows no stale frame when a hidden tab returns", async ({ launchOptions }) => {
  // Playwright makes its own pages look visible at all times, so this test attaches to a browser.
  const profile = `${cluster.directory}/profile`;
  const args = [
    "--headless",
    "--remote-debugging-port=0",
    `--user-data-dir=${profile}`,
    "--window-size=560,480",
    "--disable-background-networking",
    "--disable-component-update",
    "--no-first-run",
    "--no-sandbox", // As in Playwright's own launches; the sandbox cannot start in a chroot.
  ];
  const browserProcess = spawn(
    launchOptions.executablePath ?? "",
    [...(launchOptions.args ?? []), ...args, "about:blank"],
    { stdio: "ignore" },
  );
  try {
    const readPort = () => parseInt(readFileSync(`${profile}/DevToolsActivePort`, "utf8"));
    await expect(() => expect(readPort()).toBeGreaterThan(0)).toPass();
    const browser = await chromium.connectOverCDP(`http://127.0.0.1:${readPort()}`, {
      noDefaults: true,
    });
    const context = browser.contexts()[0] as BrowserContext;
    const viewer = new ViewerProbe(await context.newPage());
    await viewer.openViewer(cluster.makeViewerUrl());
    await viewer.waitForFrame();

    const otherTab = await context.newPage();
    await expect.poll(() => viewer.page.evaluate(() => document.hidden)).toBe(true);
    const frameCount = (await viewer.getFrames()).length;
    await otherTab.waitForTimeout(3000);
    expect(await viewer.getFrames()).toHaveLength(frameCount);
    await viewer.page.bringToFront();
    const returnTimeMs = Date.now();
    expect((await viewer.waitForFrame(returnTimeMs)).wallTimeMs - returnTimeMs).toBeLessThan(2000);
    await viewer.checkRecord();
  } finally {
    if (browserProcess.kill()) await once(browserProcess, "exit");
  }
});

test("a bandwidth limit lowers the detail until it is removed", async ({ page }) => {
  const getLayerCount = async () => (await viewer.waitForFrame()).layerCount;
  await startPlayback();
  await page.getByRole("button", { name: "Statistics" }).click();
  await expect(viewer.locateStatistic("Layers")).toHaveText(/^([6-9]|1\d) of/);
  await page.getByLabel("Bandwidth limit").selectOption("1");
  await expect(viewer.locateStatistic("Bitrate")).toHaveText(/^(0\.\d|1\.0) /);
  let limitedLayerCount = Infinity;
  await expect(async () => {
    const text = (await viewer.locateStatistic("Layers").textContent()) ?? "";
    const [layerCount = NaN, fullLayerCount = NaN] = text.split(" of ").map(Number);
    expect((limitedLayerCount = layerCount)).toBeLessThan(fullLayerCount);
  }).toPass();
  await page.getByLabel("Bandwidth limit").selectOption("0");
  await expect.poll(getLayerCount).toBeGreaterThan(limitedLayerCount);
});

test("plays sound after a click, and the volume slider mutes it", async ({ page }) => {
  await installSoundMeter(page);
  await startPlayback();
  await page.getByRole("button", { name: "Sound" }).click();
  await expectSound(page);
  await page.getByLabel("Volume").fill("0");
  await expect.poll(() => page.evaluate("measurePeak()")).toBeLessThan(0.001);
});

test("an emulated WebXR headset gets a picture for both eyes, and sound", async ({ page }) => {
  await page.addInitScript({ path: "node_modules/iwer/build/iwer.min.js" });
  await page.addInitScript(`
    window.headset = new IWER.XRDevice(IWER.metaQuest3, { stereoEnabled: true });
    headset.installRuntime();`);
  await installSoundMeter(page);
  await startPlayback();
  await page.getByRole("button", { name: "Enter VR" }).click();
  await expect(page.locator("#vr-button")).toHaveText("Exit VR");
  await viewer.waitForFrame();
  await viewer.expectMovingPicture((column) => column < 64);
  await viewer.expectMovingPicture((column) => column >= 64);
  await expectSound(page);
  await page.evaluate("headset.activeSession.end()");
  await expect(page.locator("#vr-button")).toHaveText("Enter VR");
  await viewer.waitForFrame();
});

test("switches to a stage named with HTML characters and follows its state", async ({ page }) => {
  await startPlayback();
  await page.getByRole("combobox", { name: "Stage" }).selectOption({ label: HTML_STAGE });
  for (const [state, text] of Object.entries({
    hold: "on hold",
    rehearsal: "has not started",
    ended: "has ended",
  })) {
    cluster.runCommand("stage", state, HTML_STAGE);
    await expect(page.getByRole("status")).toContainText(text);
  }
  cluster.runCommand("stage", "live", HTML_STAGE);
  await viewer.expectState("playing");
  await viewer.expectMovingPicture();
});

test("explains a missing ticket and an invalid one", async ({ page }) => {
  const { origin } = cluster.getUrl("browser");
  await viewer.openViewer(origin);
  await expect(page.getByRole("status")).toContainText("A ticket is required");
  await page.goto(`${origin}/#ticket=not.a.ticket`);
  await expect(page.getByRole("status")).toContainText("ask the seller for a new one");
  expect(await viewer.getFrames()).toEqual([]);
});
