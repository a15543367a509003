/** What an animation callback draws appears at the next refresh, at 60 Hz or faster. */
export const DISPLAY_LEAD_MS = 17;

/** Smaller differences between the two clocks come from rounding and from NTP slewing. */
const MIN_SLEEP_MS = 50;

/** Read once: Safari derives it from the wall clock each time, which would count sleep twice. */
let timeOriginMs = performance.timeOrigin;
let totalSleepMs = 0;
let previousWallOffsetMs = timeOriginMs;

/**
 * Returns milliseconds on a monotonic clock that counts sleep, and that the page and its worker
 * share. performance.now() may stop while the device sleeps, so time that only Date.now() saw is
 * added. A forward step of the wall clock is taken for sleep too: frames then look late and are
 * dropped until the next round trip corrects the clock estimate.
 */
export function readClockMs(): number {
  const beforeMs = performance.now();
  const wallMs = Date.now();
  const afterMs = performance.now();
  // Compares a lower bound with an upper bound, so preemption between the readings adds nothing.
  const sleepMs = wallMs - afterMs - previousWallOffsetMs;
  if (sleepMs > MIN_SLEEP_MS) totalSleepMs += sleepMs;
  previousWallOffsetMs = wallMs - beforeMs;
  return timeOriginMs + afterMs + totalSleepMs;
}

/** Returns readClockMs() minus the wall clock, for alignClock() on another thread. */
export function readWallClockOffsetMs(): number {
  // A preemption between the two readings can only lower the difference.
  return Math.max(...[0, 1, 2].map(() => readClockMs() - Date.now()));
}

/**
 * Makes this thread's clock that of the thread that read wallClockOffsetMs. A worker's timeOrigin
 * comes from the wall clock at its start, so it includes every step since the page was loaded.
 */
export function alignClock(wallClockOffsetMs: number): void {
  const correctionMs = wallClockOffsetMs - readWallClockOffsetMs();
  timeOriginMs += correctionMs;
}

/**
 * Adds the sleep that only the other thread has counted. A step back and a later step forward cancel
 * for a thread that reads no clock between them, such as a hidden page.
 */
export function addMissedSleep(wallClockOffsetMs: number): void {
  const sleepMs = wallClockOffsetMs - readWallClockOffsetMs();
  if (sleepMs > MIN_SLEEP_MS) totalSleepMs += sleepMs;
}

/** Converts a recent reading of this thread's performance.now(). */
export function toClockMs(performanceMs: number): number {
  readClockMs(); // Updates totalSleepMs.
  return timeOriginMs + performanceMs + totalSleepMs;
}
