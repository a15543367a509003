import type { Player, PlayerStatus } from "../player";
import { getElement } from "./elements";
import { setText } from "./notice";

const SKIP_S = 10;
/** How far behind a viewer plays that accepts delayed playback. */
const OFFERED_DELAY_S = 10;
/** A thumbstick skips once each time that it passes this part of its range. */
const THUMBSTICK_THRESHOLD = 0.7;

export function formatTime(timeMs: number): string {
  const seconds = Math.floor(timeMs / 1000);
  const pad = (value: number): string => String(value).padStart(2, "0");
  const minutes = Math.floor(seconds / 60);
  const prefix = minutes < 60 ? minutes : `${Math.floor(minutes / 60)}:${pad(minutes % 60)}`;
  return `${prefix}:${pad(seconds % 60)}`;
}

/** Pauses, seeks and returns to live, by the timeline, the keyboard and VR controllers. */
export class TimelineControls {
  private readonly bar = getElement("timeline", HTMLElement);
  private readonly pauseButton = getElement("pause-button", HTMLButtonElement);
  private readonly slider = getElement("position", HTMLInputElement);
  private readonly liveButton = getElement("live-button", HTMLButtonElement);
  private readonly offerButton = getElement("offer-button", HTMLButtonElement);
  private status?: PlayerStatus;
  private isDragging = false;
  private session?: XRSession;
  private thumbstickDirection = 0;

  /** Without hasLiveShow, the page plays a static export. */
  constructor(
    private readonly player: Player,
    private readonly hasLiveShow: boolean,
  ) {
    this.pauseButton.onclick = () => this.togglePause();
    this.liveButton.onclick = () => player.goLive();
    this.offerButton.onclick = () => this.acceptOffer();
    this.slider.oninput = () => {
      this.isDragging = true;
      this.showPosition(1000 * this.slider.valueAsNumber);
    };
    this.slider.onchange = () => {
      this.isDragging = false;
      player.seek(this.slider.valueAsNumber);
    };
    // A drag that ends where it began has no change event.
    this.slider.onpointerup = () => setTimeout(() => (this.isDragging = false));
    window.addEventListener("keydown", (event) => this.handleKey(event));
  }

  /** The trigger pauses, the thumbstick skips, and the grip takes the offer or returns to live. */
  attachXrSession(session: XRSession): void {
    this.session = session;
    session.addEventListener("select", () => this.togglePause());
    session.addEventListener("squeeze", () =>
      this.getOffer() ? this.acceptOffer() : this.player.goLive(),
    );
    session.addEventListener("end", () => (this.session = undefined));
  }

  updateStatus(status: PlayerStatus): void {
    this.status = status;
    const isAdmitted = !["denied", "full", "too_far"].includes(status.state);
    this.bar.hidden = status.isLive && !(isAdmitted && status.canRewind && status.durationMs > 0);
    setText("pause-button", status.state === "paused" ? "Play" : "Pause");
    this.pauseButton.disabled = !this.canPause();
    this.liveButton.hidden = !this.hasLiveShow;
    this.liveButton.disabled = status.isLive;
    const offer = this.getOffer();
    this.offerButton.hidden = offer === "";
    setText("offer-button", offer);
    if (!this.isDragging) {
      this.slider.max = String(Math.floor(status.durationMs / 1000));
      this.slider.value = String(Math.floor(status.positionMs / 1000));
      this.showPosition(status.positionMs);
    }
    this.pollThumbsticks();
  }

  /** Returns what a headset shows, since it shows no timeline; empty while the viewer is live. */
  describeForHeadset(): string {
    if (!this.status) return "";
    const { isLive, state, positionMs, durationMs } = this.status;
    const offer = this.getOffer();
    if (offer) return `Grip: ${offer.toLowerCase()}`;
    if (isLive || (!this.hasLiveShow && state === "playing")) return "";
    const position = `${formatTime(positionMs)} / ${formatTime(durationMs)}`;
    return `${state === "paused" ? "Paused" : "Not live"} ${position}`;
  }

  private getOffer(): string {
    if (!this.status) return "";
    const { state, isDelayOffered, durationMs } = this.status;
    if (isDelayOffered) return `Watch ${OFFERED_DELAY_S} s behind live`;
    return state === "ended" && durationMs > 0 ? "Watch from the start" : "";
  }

  private acceptOffer(): void {
    if (this.status?.isDelayOffered) this.player.rewind(OFFERED_DELAY_S);
    else this.player.seek(0);
  }

  private canPause(): boolean {
    const states = ["playing", "paused", "buffering", "interrupted"];
    return this.status !== undefined && this.status.canRewind && states.includes(this.status.state);
  }

  private togglePause(): void {
    if (!this.canPause()) return;
    if (this.status?.state === "paused") this.player.play();
    else this.player.pause();
  }

  private skip(direction: number): void {
    if (!this.status || this.bar.hidden) return;
    const { isLive, positionMs, durationMs, stageState } = this.status;
    if (isLive) return direction < 0 ? this.player.rewind(SKIP_S) : undefined;
    const positionS = positionMs / 1000 + direction * SKIP_S;
    if (1000 * positionS >= durationMs && this.hasLiveShow && stageState === "live")
      return this.player.goLive();
    this.player.seek(Math.max(Math.min(positionS, durationMs / 1000), 0));
  }

  private showPosition(positionMs: number): void {
    const duration = formatTime(this.status?.durationMs ?? 0);
    const text = `${formatTime(positionMs)} / ${duration}`;
    setText("position-text", text);
    this.slider.ariaValueText = text;
  }

  private handleKey(event: KeyboardEvent): void {
    const { target, key, ctrlKey, metaKey, altKey } = event;
    if (ctrlKey || metaKey || altKey || this.bar.hidden || target instanceof HTMLSelectElement)
      return;
    // A button keeps the space bar, and a slider keeps Home and End.
    if (target instanceof HTMLButtonElement && key === " ") return;
    if (target instanceof HTMLInputElement && key.length > 1) return;
    const actions: Record<string, (() => void) | undefined> = {
      " ": () => this.togglePause(),
      k: () => this.togglePause(),
      j: () => this.skip(-1),
      l: () => this.skip(1),
      home: () => this.player.seek(0),
      end: () => this.player.goLive(),
    };
    const action = actions[key.toLowerCase()];
    if (!action) return;
    event.preventDefault();
    if (!event.repeat || "jl".includes(key.toLowerCase())) action();
  }

  private pollThumbsticks(): void {
    let direction = 0;
    for (const source of this.session?.inputSources ?? []) {
      const deflection = source.gamepad?.axes[2] ?? 0; // In the xr-standard mapping.
      if (Math.abs(deflection) > THUMBSTICK_THRESHOLD) direction = Math.sign(deflection);
    }
    if (direction !== 0 && direction !== this.thumbstickDirection) this.skip(direction);
    this.thumbstickDirection = direction;
  }
}
