/** Keeps the screen from sleeping, where the browser allows that. */
export class ScreenWakeLock {
  private request?: Promise<WakeLockSentinel | undefined>;

  /** Call regularly: the browser releases the lock whenever the page is hidden. */
  setEnabled(isEnabled: boolean): void {
    if (isEnabled && !document.hidden) {
      this.request ??= navigator.wakeLock?.request().catch(() => undefined);
    } else {
      void this.request?.then((sentinel) => sentinel?.release());
      this.request = undefined;
    }
  }
}
