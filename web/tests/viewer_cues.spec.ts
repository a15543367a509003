import { expect, test } from "@playwright/test";
import type { Cue } from "../src/messages";
import { CueQueue } from "../src/player/cue_queue";
import { LiveCluster } from "./live_cluster";
import { ViewerProbe } from "./viewer_probe";

test("shows a subtitle as text until it is replaced, ends or goes off air", async ({ page }) => {
  const cluster = new LiveCluster(["main"]);
  await cluster.startNodes();
  try {
    const markup = `<img src=x onerror="alert(1)"> &amp; «ü»`;
    const subtitles = page.locator("#subtitles");
    const button = page.getByRole("button", { name: "Subtitles" });
    cluster.runCommand("cue", markup, "--duration", "600");
    cluster.runCommand("cue", "1=255", "--channel", "dmx", "--duration", "600");
    const viewer = new ViewerProbe(page);
    await viewer.openViewer(cluster.makeViewerUrl());
    await expect(subtitles).toHaveText(markup);
    await expect(subtitles).toBeInViewport({ ratio: 1 });
    await expect(subtitles.locator("*")).toHaveCount(0);
    await button.click();
    await expect(subtitles).toBeHidden();
    await button.click();

    cluster.runCommand("cue", "second", "--duration", "3");
    await expect(subtitles).toHaveText("second");
    await expect(subtitles).toBeEmpty();
    cluster.runCommand("cue", "third", "--duration", "600");
    await expect(subtitles).toHaveText("third");
    cluster.runCommand("stage", "hold", "main");
    await expect(subtitles).toBeEmpty();
  } finally {
    await cluster.stopNodes();
  }
});

test("releases a skipped frame's cues with the next frame, but not after a seek", () => {
  const makeFrame = (captureTimeMs: number, playbackEpoch: number, ...texts: string[]) => {
    const fields = { channel: "a", captureTimeMs, endTimeMs: captureTimeMs + 100 };
    const cues = texts.map((text): Cue => ({ ...fields, text, isReplaced: text === "late" }));
    return { captureTimeMs, playbackEpoch, cues };
  };
  const queue = new CueQueue();
  const takeTexts = (timeMs: number, epoch: number) =>
    queue.takeCues(makeFrame(timeMs, epoch)).map(({ text }) => text);
  queue.addFrame(makeFrame(1000, 0, "first", "late"));
  queue.addFrame(makeFrame(1066, 0, "never shown"));
  queue.addFrame(makeFrame(500, 1, "after the seek"));
  expect(takeTexts(966, 0)).toEqual([]);
  expect(takeTexts(1033, 0)).toEqual(["first", "late"]);
  expect(queue.getCue("a")?.text).toBe("first");
  expect(takeTexts(466, 1)).toEqual([]);
  expect(queue.getCue("a")).toBeUndefined();
  expect(takeTexts(2000, 1)).toEqual(["after the seek"]);
  expect(queue.getCue("a")).toBeUndefined();
});
