import type { AlertBar } from "./alert_bar";
import { getElement } from "./elements";

const FAILURE_ADVICE: Record<string, string> = {
  InvalidStateError: "Another VR session is active. End it, and try again.",
  NotSupportedError: "Connect the headset, allow this site to use it, and try again.",
  SecurityError: "Allow this site to use the headset, and try again.",
  NotAllowedError: "Allow this site to use the headset, and try again.",
};

function describeFailure(error: unknown): string {
  const advice = error instanceof Error ? FAILURE_ADVICE[error.name] : undefined;
  return `VR did not start. ${advice ?? "Try again, or restart the browser."}`;
}

/** The Enter VR button. A session may be refused, or may end, at any step of its start. */
export class VrButton {
  private readonly button = getElement("vr-button", HTMLButtonElement);
  private isSupported = false;
  private isStarting = false;
  private session?: XRSession;
  private supportQueryCount = 0;

  constructor(
    private readonly alerts: AlertBar,
    private readonly startSound: () => void,
    private readonly attachSession: (session: XRSession) => Promise<void>,
  ) {
    this.button.onclick = () => void (this.session ? this.endSession() : this.startSession());
    navigator.xr?.addEventListener?.("devicechange", () => void this.querySupport());
    void this.querySupport();
  }

  async endSession(): Promise<void> {
    // The call rejects if the session is already ending.
    await this.session?.end().catch(() => undefined);
  }

  private async querySupport(): Promise<void> {
    const queryNumber = ++this.supportQueryCount;
    // The call rejects in a frame whose permissions policy forbids WebXR.
    const isSupported = await navigator.xr?.isSessionSupported("immersive-vr").catch(() => false);
    if (queryNumber !== this.supportQueryCount) return;
    this.isSupported = isSupported ?? false;
    const reason = isSecureContext ? "No VR headset was found" : "WebXR requires HTTPS";
    this.button.title = this.isSupported ? "" : reason;
    this.showState();
  }

  private async startSession(): Promise<void> {
    if (!navigator.xr || this.isStarting) return;
    this.startSound(); // The user gesture may have expired once the session starts.
    this.alerts.setText("vr", "");
    this.isStarting = true;
    this.showState();
    let hasEnded = false;
    try {
      const features = { requiredFeatures: ["local-floor"] };
      const session = await navigator.xr.requestSession("immersive-vr", features);
      this.session = session;
      session.addEventListener("end", () => {
        hasEnded = true;
        if (this.session === session) this.session = undefined;
        this.showState();
      });
      await this.attachSession(session);
    } catch (error) {
      if (!hasEnded) this.alerts.setText("vr", describeFailure(error));
      // A session that nothing draws into would leave the headset black.
      await this.endSession();
      this.session = undefined;
    }
    this.isStarting = false;
    this.showState();
  }

  private showState(): void {
    this.button.disabled = this.isStarting || !(this.session ?? this.isSupported);
    this.button.textContent = this.session && !this.isStarting ? "Exit VR" : "Enter VR";
  }
}
