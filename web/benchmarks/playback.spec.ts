/** Measures the viewer at VOXCAST_VIEWER_URL, as `voxcast up` prints it, with an empty cache. */
import { expect, test } from "@playwright/test";
import { ViewerProbe } from "../tests/viewer_probe";

const PLAYBACK_DURATION_MS = 5000;

test("page load and playback", async ({ page }) => {
  const url = process.env.VOXCAST_VIEWER_URL ?? "";
  expect(url, "VOXCAST_VIEWER_URL").toContain("#ticket=");
  const viewer = new ViewerProbe(page);
  await viewer.openViewer(url);
  const firstFrame = await viewer.waitForFrame(0);
  const report: Record<string, unknown> = {
    firstFrameMs: Math.round(
      firstFrame.wallTimeMs - (await page.evaluate(() => performance.timeOrigin)),
    ),
  };
  await page.waitForTimeout(PLAYBACK_DURATION_MS);
  for (const name of ["Frame rate", "Frame age", "Layers", "Points", "Decode time"]) {
    report[name] = await viewer.locateStatistic(name).textContent();
  }
  console.log(JSON.stringify(report));
  await viewer.checkRecord();
});

test("seek and return to live", async ({ page }) => {
  const viewer = new ViewerProbe(page);
  await viewer.openViewer(process.env.VOXCAST_VIEWER_URL ?? "");
  const liveFrame = await viewer.waitForFrame(0);
  await expect(page.getByRole("button", { name: "Pause" })).toBeEnabled();
  const measureKeyMs = async (key: string, isLive: boolean): Promise<number> => {
    await page.evaluate(() => (window.displayedFrames = []));
    const startTimeMs = Date.now();
    await page.keyboard.press(key);
    const findFrame = async (): Promise<Window["displayedFrames"][number] | undefined> =>
      (await viewer.getFrames()).find(
        (frame) => frame.captureTimeMs >= liveFrame.captureTimeMs === isLive,
      );
    await expect.poll(findFrame, { intervals: [500] }).toBeDefined();
    return ((await findFrame())?.wallTimeMs ?? NaN) - startTimeMs;
  };
  const seekMs = await measureKeyMs("Home", false);
  console.log(JSON.stringify({ seekMs, goLiveMs: await measureKeyMs("End", true) }));
});

test("static export", async ({ page }) => {
  const url = process.env.VOXCAST_EXPORT_URL;
  test.skip(!url, "VOXCAST_EXPORT_URL is not set");
  const viewer = new ViewerProbe(page);
  await viewer.openViewer(url ?? "");
  const firstFrame = await viewer.waitForFrame(0);
  const loadTimeMs = await page.evaluate(() => performance.timeOrigin);
  console.log(
    JSON.stringify({ exportFirstFrameMs: Math.round(firstFrame.wallTimeMs - loadTimeMs) }),
  );
});
