import { expect, test } from "@playwright/test";
import { PointBudget } from "../src/render/point_budget";

const SCENE_POINT_COUNT = 600_000;

/** A display that skips refreshes while it has more points than capacity. */
class DisplayModel {
  timeMs = 0;
  pointCount = SCENE_POINT_COUNT;
  private readonly budget = new PointBudget((maxPointCount) => {
    this.pointCount = Math.min(SCENE_POINT_COUNT, maxPointCount);
  });

  /** Returns the fraction of late refreshes. Only a rate above 60 Hz, a headset's, is reported. */
  runRefreshes(durationS: number, capacity: number, rateHz: number): number {
    let [lateCount, count] = [0, 0];
    for (const endMs = this.timeMs + 1000 * durationS; this.timeMs < endMs; ++count) {
      lateCount += Number(this.pointCount > capacity);
      this.timeMs += (Math.ceil(this.pointCount / capacity) * 1000) / rateHz;
      this.budget.addRefresh(this.timeMs, this.pointCount, rateHz > 60 ? rateHz : undefined);
    }
    return lateCount / count;
  }
}

for (const rateHz of [60, 72]) {
  test(`point budget follows the capacity of the GPU at ${rateHz} Hz`, () => {
    const display = new DisplayModel();
    display.runRefreshes(3, 1e6, rateHz);
    display.runRefreshes(5, 200_000, rateHz);
    expect(display.pointCount).toBeLessThanOrEqual(200_000);
    expect(display.runRefreshes(600, 200_000, rateHz)).toBeLessThan(0.01);
    expect(display.pointCount).toBeGreaterThanOrEqual(140_000);
    display.runRefreshes(135, 1e6, rateHz);
    expect(display.pointCount).toBe(SCENE_POINT_COUNT);
  });
}

test("point budget ignores a single stall and a hidden page", () => {
  const display = new DisplayModel();
  for (const stallMs of [0, 300, 60_000]) {
    display.timeMs += stallMs;
    display.runRefreshes(2, 1e6, 60);
    expect(display.pointCount).toBe(SCENE_POINT_COUNT);
  }
});

test("point budget recovers after the display itself slows to 30 Hz", () => {
  const display = new DisplayModel();
  display.runRefreshes(3, 1e6, 60);
  display.runRefreshes(40, 1e6, 30);
  expect(display.pointCount).toBe(SCENE_POINT_COUNT);
});
