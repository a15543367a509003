import { expect, test } from "@playwright/test";
import { alignClock, readClockMs, readWallClockOffsetMs } from "../src/clock";

test("the clock counts sleep and ignores a backward step of the wall clock", () => {
  const readWallClock = Date.now;
  const startMs = readClockMs();
  Date.now = () => readWallClock() + 3_600_000;
  const afterSleepMs = readClockMs();
  Date.now = readWallClock;
  const afterStepMs = readClockMs();
  expect(afterSleepMs - startMs).toBeCloseTo(3_600_000, -4);
  expect(afterStepMs).toBeGreaterThanOrEqual(afterSleepMs);
  expect(afterStepMs).toBeCloseTo(afterSleepMs, -4);
});

test("the clock counts sleep once where timeOrigin follows the wall clock, as in Safari", () => {
  const readWallClock = Date.now;
  const startMs = readClockMs();
  Date.now = () => readWallClock() + 3_600_000;
  const value = performance.timeOrigin + 3_600_000;
  Object.defineProperty(performance, "timeOrigin", { value, configurable: true });
  const afterSleepMs = readClockMs();
  Date.now = readWallClock;
  Reflect.deleteProperty(performance, "timeOrigin");
  expect(afterSleepMs - startMs).toBeCloseTo(3_600_000, -4);
});

test("a worker's clock follows the page's offset from the wall clock", () => {
  const pageOffsetMs = readWallClockOffsetMs() + 1000;
  alignClock(pageOffsetMs);
  expect(readWallClockOffsetMs()).toBeCloseTo(pageOffsetMs, -1);
});
