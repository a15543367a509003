const WINDOW_MS = 1000;
/** Outside a headset, a faster display need not be served at every refresh. */
const MIN_REFRESH_INTERVAL_MS = 1000 / 60;
const MAX_REFRESH_INTERVAL_MS = 1000 / 30;
/** A refresh is late after this many refresh intervals. */
const LATE_INTERVAL_FACTOR = 1.6;
const MAX_LATE_FRACTION = 0.1;
/** One performer in 8 mm points. Below this, points are not what makes a display miss frames. */
const MIN_POINT_COUNT = 32_000;
const DECREASE_FACTOR = 0.7;
const INCREASE_FACTOR = 1.2;
const MIN_INCREASE_DELAY_MS = 4000;
const MAX_INCREASE_DELAY_MS = 120_000;

/** Finds how many points the GPU can draw without missing display refreshes. */
export class PointBudget {
  private maxPointCount = Infinity;
  private previousTimeMs = -Infinity;
  private windowStartMs = 0;
  private intervalsMs: number[] = [];
  private refreshIntervalMs = Infinity;
  private increaseDelayMs = MIN_INCREASE_DELAY_MS;
  private increaseTimeMs = 0;
  private wasIncreased = false;

  /** handleChange receives the new budget. */
  constructor(private readonly handleChange: (maxPointCount: number) => void) {}

  /** Call at each refresh. refreshRateHz is the display's nominal rate, where it is known. */
  addRefresh(timeMs: number, drawnPointCount: number, refreshRateHz?: number): void {
    const intervalMs = timeMs - this.previousTimeMs;
    this.previousTimeMs = timeMs;
    // A longer interval means that the page was hidden.
    if (intervalMs < WINDOW_MS) {
      this.intervalsMs.push(intervalMs);
      if (timeMs - this.windowStartMs < WINDOW_MS) return;
      this.updateBudget(timeMs, drawnPointCount, this.measureLateFraction(refreshRateHz));
    }
    this.intervalsMs = [];
    this.windowStartMs = timeMs;
  }

  /** Discards the refreshes of the current window, and the interval up to the next one. */
  restartMeasurement(): void {
    this.previousTimeMs = -Infinity;
  }

  private measureLateFraction(refreshRateHz?: number): number {
    const intervalsMs = this.intervalsMs.sort((first, second) => first - second);
    const shortIntervalMs = intervalsMs[intervalsMs.length >> 2] ?? 0;
    // What remains at the lowest budget is the display's own rate, as in a battery saver mode.
    const previousMs = this.maxPointCount === MIN_POINT_COUNT ? Infinity : this.refreshIntervalMs;
    this.refreshIntervalMs = Math.min(previousMs, shortIntervalMs, MAX_REFRESH_INTERVAL_MS);
    const nominalMs = refreshRateHz
      ? 1000 / refreshRateHz
      : Math.max(this.refreshIntervalMs, MIN_REFRESH_INTERVAL_MS);
    const lateIntervalsMs = intervalsMs.filter(
      (intervalMs) => intervalMs > LATE_INTERVAL_FACTOR * nominalMs,
    );
    return lateIntervalsMs.length / intervalsMs.length;
  }

  private updateBudget(timeMs: number, drawnPointCount: number, lateFraction: number): void {
    if (lateFraction > MAX_LATE_FRACTION && drawnPointCount > MIN_POINT_COUNT) {
      if (this.wasIncreased) {
        this.increaseDelayMs = Math.min(2 * this.increaseDelayMs, MAX_INCREASE_DELAY_MS);
      }
      this.increaseTimeMs = timeMs + this.increaseDelayMs;
      this.setBudget(DECREASE_FACTOR * Math.min(drawnPointCount, this.maxPointCount));
    } else if (timeMs >= this.increaseTimeMs && this.maxPointCount < 5 * drawnPointCount) {
      // Each octree level has up to five times the points, so a higher budget limits nothing.
      this.setBudget(INCREASE_FACTOR * this.maxPointCount);
    }
  }

  private setBudget(pointCount: number): void {
    this.wasIncreased = pointCount > this.maxPointCount;
    this.maxPointCount = Math.max(MIN_POINT_COUNT, Math.round(pointCount));
    this.handleChange(this.maxPointCount);
  }
}
