import { expect, test, type Page } from "@playwright/test";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { LiveCluster } from "./live_cluster";
import { expectSound, installSoundMeter } from "./sound_meter";
import { ViewerProbe } from "./viewer_probe";

let cluster: LiveCluster;
let viewer: ViewerProbe;

test.beforeAll(async () => {
  cluster = new LiveCluster(["main"], 1, undefined, 2);
  cluster.editConfig((text) => text.replace("rewind = false", "rewind = true"));
  await cluster.startNodes();
  const readDurationS = (): number => {
    try {
      return JSON.parse(cluster.runCommand("replay", "list", "--json")).shows[0]
        .duration_s as number;
    } catch {
      return 0;
    }
  };
  await expect.poll(readDurationS, { timeout: 60_000 }).toBeGreaterThanOrEqual(8);
});
test.afterAll(() => cluster.stopNodes());
test.beforeEach(({ page }) => {
  viewer = new ViewerProbe(page);
});

/** Returns how far the picture is behind the wall clock, which is a new cluster's timebase. */
function readDelayMs(page: Page): Promise<number> {
  return page.evaluate(() => Date.now() - (window.displayedFrames.at(-1)?.captureTimeMs ?? NaN));
}

test("pauses, seeks with sound, and returns to live", async ({ page }) => {
  await installSoundMeter(page);
  await viewer.openViewer(cluster.makeViewerUrl());
  await viewer.waitForFrame();
  await expect(page.locator("#stage-state")).toHaveText("Live");

  await page.getByRole("slider", { name: "Position" }).fill("1");
  await expect(page.locator("#stage-state")).toHaveText("Not live");
  await expect.poll(() => readDelayMs(page)).toBeGreaterThan(4000);
  await page.getByRole("button", { name: "Sound" }).click();
  await expectSound(page);

  await page.keyboard.press("k");
  await viewer.expectState("paused");
  await expect.poll(() => page.evaluate("measurePeak()")).toBe(0);
  const frameCount = (await viewer.getFrames()).length;
  await page.waitForTimeout(500);
  expect((await viewer.getFrames()).length).toBe(frameCount);
  await page.getByRole("button", { name: "Play" }).click();
  await expectSound(page);
  await viewer.expectMovingPicture();

  await page.getByRole("button", { name: "Go live" }).click();
  await viewer.waitForFrame();
  await expect(page.locator("#stage-state")).toHaveText("Live");
  await expectSound(page);
});

test("VR controllers skip back, pause and return to live", async ({ page }) => {
  await page.addInitScript({ path: "node_modules/iwer/build/iwer.min.js" });
  await page.addInitScript(
    "window.headset = new IWER.XRDevice(IWER.metaQuest3); headset.installRuntime();",
  );
  await viewer.openViewer(cluster.makeViewerUrl());
  await expect(page.getByRole("button", { name: "Pause" })).toBeEnabled();
  await page.locator("#vr-button").click();
  await expect(page.locator("#vr-button")).toHaveText("Exit VR");
  const pressButton = async (name: string): Promise<void> => {
    for (const value of [1, 0]) {
      await page.evaluate(`headset.controllers.right.updateButtonValue("${name}", ${value})`);
      await page.evaluate(
        "new Promise((resolve) => headset.activeSession.requestAnimationFrame(() => setTimeout(resolve, 100)))",
      );
    }
  };

  await page.evaluate('headset.controllers.right.updateAxes("thumbstick", -1, 0)');
  await expect.poll(() => readDelayMs(page)).toBeGreaterThan(6000);
  await pressButton("trigger");
  await viewer.expectState("paused");
  await pressButton("squeeze");
  await expect(page.locator("#stage-state")).toHaveText("Live");
  await viewer.waitForFrame();
});

test("a static export plays from a web server that ignores ranges", async ({ page }) => {
  const selection = ["--from", "2", "--duration", "4", "--allow-gaps"];
  cluster.runCommand(
    "replay",
    "export",
    "--web",
    ...selection,
    "-o",
    join(cluster.directory, "site/show"),
  );
  const options = ["--bind", cluster.host, "--directory", join(cluster.directory, "site")];
  const server = spawn("python3", ["-u", "-m", "http.server", ...options, "8099"], {
    stdio: ["ignore", "pipe", "ignore"],
  });
  try {
    await once(server.stdout, "data");
    await viewer.openViewer(`http://${cluster.host}:8099/show/`);
    await viewer.expectMovingPicture();
    await expect(page.getByRole("button", { name: "Go live" })).toBeHidden();
    await viewer.expectState("ended");
    const frames = await viewer.getFrames();
    expect(Math.max(...frames.map((frame) => frame.layerCount))).toBeGreaterThan(2);
    await page.getByRole("button", { name: "Watch from the start" }).click();
    await viewer.expectState("playing");
  } finally {
    server.kill();
  }
});
