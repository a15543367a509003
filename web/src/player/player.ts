import * as THREE from "three";
import { AudioOutput } from "../audio/audio_output";
import type { CoreModule } from "../core_module";
import { FrameQueue } from "../frame_queue";
import type { ClientStatus, Cue, DecodedFrame, WorkerCommand, WorkerEvent } from "../messages";
import { PointBudget } from "../render/point_budget";
import { PointSplats } from "../render/point_splats";
import type { ClientThreads } from "../worker/client_threads";
import { CueQueue } from "./cue_queue";
import { computeHeadPose } from "./head_pose";
import { PlayerError } from "./player_error";

/** Leaves only the base layer and audio, which flow under any limit. */
const HIDDEN_PAGE_LIMIT_MBPS = 0.001;
/** SeekTarget::max_offset_s of the C++ client. */
const MAX_SEEK_OFFSET_S = 1e9;

export type PlayerStatus = Omit<ClientStatus, "resumeToken" | "playoutOffsetMs">;

export interface FrameReport {
  captureTimeMs: number;
  ageMs: number;
  layerCount: number;
  pointCount: number;
}

export interface PlayerEvents extends THREE.Object3DEventMap {
  /** state, stage, stageState, stages, lastError or a flag of the status has changed. */
  statechange: { status: PlayerStatus };
  /** Ten times a second. */
  status: { status: PlayerStatus };
  /** update() has taken a new frame. */
  frame: { frame: FrameReport };
  /** Just before the "frame" event of the frame that it belongs to, or of the next one shown. */
  cue: { cue: Cue };
  error: { error: PlayerError };
}

function serializeState(status: PlayerStatus): string {
  const { state, stage, stageState, stages, lastError, isLate } = status;
  const playback = [status.isLive, status.canRewind, status.isDelayOffered];
  return JSON.stringify([state, stage, stageState, stages, lastError, isLate, playback]);
}

function convertSeekOffset(seconds: number): number {
  if (seconds >= 0 && seconds <= MAX_SEEK_OFFSET_S) return 1000 * seconds;
  throw new RangeError(`seconds ${seconds} is not from 0 to ${MAX_SEEK_OFFSET_S}`);
}

/**
 * The performers, in meters with y up and the audience at +z; the origin is the center of the
 * stage's floor. Add it to a scene, and move, rotate or uniformly scale it like any other object.
 */
export class Player extends THREE.Object3D<PlayerEvents> {
  /** Absent until the first "status" event. */
  status?: PlayerStatus;
  private readonly splats: PointSplats;
  private readonly frames: FrameQueue;
  private readonly cues = new CueQueue();
  private audio?: AudioOutput;
  private renderer?: THREE.WebGLRenderer;
  private bandwidthLimitMbps = 0;
  private sentLimitMbps?: number;
  private pointBudget?: PointBudget;
  private pointCount = 0;
  private stageSwitchCount = 0;
  /** Frames with a lower stageSwitchCount belong to a previous stage. */
  private minStageSwitchCount = 0;
  private needsHeadPose = true;
  private wasCleared = false;
  private isDisposed = false;

  /** @internal */
  constructor(
    private readonly threads: ClientThreads,
    private readonly module: WebAssembly.Module,
    core: CoreModule,
    hasReflection: boolean,
  ) {
    super();
    this.splats = new PointSplats(hasReflection);
    this.add(this.splats);
    this.frames = new FrameQueue(core, (buffer) =>
      this.postCommand({ type: "recycleBuffer", buffer }, [buffer]),
    );
    document.addEventListener("visibilitychange", this.sendBandwidthLimit);
    this.sendBandwidthLimit();
    this.setMaxPointCount("auto");
  }

  /** Call in each animation frame, before rendering. Returns whether the picture has changed. */
  update(renderer: THREE.WebGLRenderer, camera: THREE.PerspectiveCamera): boolean {
    let hasChanged = this.wasCleared;
    this.wasCleared = false;
    if (this.isDisposed) return hasChanged;
    this.renderer = renderer;
    this.frames.presentDueFrame((frame, ageMs) => {
      if (frame.stageSwitchCount < this.minStageSwitchCount) return;
      hasChanged = true;
      this.needsHeadPose = true;
      this.showFrame(frame, ageMs);
      this.postCommand({ type: "recordDisplay", captureTimeMs: frame.captureTimeMs, ageMs });
    });
    const drawnPointCount = this.visible && this.splats.visible ? this.pointCount : 0;
    const session = renderer.xr.getSession();
    // A headset throttles the refreshes behind its own menu, however few the points are.
    if (session?.visibilityState === "visible-blurred") this.pointBudget?.restartMeasurement();
    else this.pointBudget?.addRefresh(performance.now(), drawnPointCount, session?.frameRate);
    const pose = computeHeadPose(renderer, camera, this);
    this.splats.setHeadPose(pose);
    if (this.needsHeadPose) this.postCommand({ type: "setHeadPose", pose });
    this.needsHeadPose = false;
    return hasChanged;
  }

  /**
   * level runs from 0 to 1. The first call starts the sound, which needs a user gesture and a
   * secure context.
   */
  setVolume(level: number): void {
    if (this.isDisposed || !isSecureContext) return;
    if (!this.audio) {
      this.audio = new AudioOutput();
      this.audio.startPlayout(this.module).then(
        (port) => this.postCommand({ type: "attachAudio", port }, [port]),
        (reason: unknown) => {
          if (this.isDisposed) return; // Closing the context has aborted the start.
          this.stopAudio(); // The next call tries again.
          reportError(reason);
        },
      );
    }
    this.audio.setVolume(THREE.MathUtils.clamp(level, 0, 1));
  }

  /** If the relay refuses stage, the current one continues and status.lastError says why. */
  switchStage(stage: string): void {
    this.postCommand({ type: "switchStage", stage });
    ++this.stageSwitchCount;
    if (stage === this.status?.stage) return;
    this.minStageSwitchCount = this.stageSwitchCount;
    this.clearMedia();
  }

  /** Leaves the live show, and plays its recording from this long after its start. */
  seek(seconds: number): void {
    this.postCommand({ type: "seek", isBeforeLive: false, offsetMs: convertSeekOffset(seconds) });
  }

  /** The same from this long ago, or this long before the end of a show that has ended. */
  rewind(seconds: number): void {
    this.postCommand({ type: "seek", isBeforeLive: true, offsetMs: convertSeekOffset(seconds) });
  }

  /** A live viewer leaves the live show, and play() continues from the recording. */
  pause(): void {
    this.postCommand({ type: "setPaused", isPaused: true });
  }

  play(): void {
    this.postCommand({ type: "setPaused", isPaused: false });
  }

  /** Ends a pause too. It does nothing in a static export. */
  goLive(): void {
    this.postCommand({ type: "goLive" });
  }

  /** 0 removes the limit. */
  setBandwidthLimit(megabitsPerSecond: number): void {
    this.bandwidthLimitMbps = megabitsPerSecond;
    this.sendBandwidthLimit();
  }

  /** 0 removes the limit. With "auto", the default, it falls while display refreshes are missed. */
  setMaxPointCount(limit: number | "auto"): void {
    const sendLimit = (count: number): void =>
      this.postCommand({ type: "setMaxPointCount", pointCount: Math.min(count, 2 ** 31) });
    this.pointBudget = limit === "auto" ? new PointBudget(sendLimit) : undefined;
    sendLimit(limit === "auto" ? 0 : limit);
  }

  /** Returns the cue of channel that is in effect for the displayed frame. */
  getCue(channel: string): Cue | undefined {
    return this.cues.getCue(channel);
  }

  /** Returns the bounds of the displayed points, in this object's coordinates. */
  computeBounds(): THREE.Box3 {
    return this.splats.computeBounds();
  }

  /** Leaves the show, and releases the workers, the sound and the GPU's buffers. */
  dispose(): void {
    this.isDisposed = true;
    document.removeEventListener("visibilitychange", this.sendBandwidthLimit);
    this.threads.stopClient();
    this.stopAudio();
    this.clearMedia();
    this.splats.dispose();
    this.removeFromParent();
  }

  /** @internal */
  handleClientEvent(event: WorkerEvent | PlayerError): void {
    if (this.isDisposed) return;
    if (event instanceof PlayerError) {
      this.dispose();
      this.dispatchEvent({ type: "error", error: event });
    } else if (event.type === "frame") {
      this.cues.addFrame(event.frame);
      this.frames.addFrame(event.frame);
    } else {
      this.updateStatus(event.status);
    }
  }

  private showFrame(frame: DecodedFrame, ageMs: number): void {
    this.splats.setPoints(frame);
    const { captureTimeMs, layerCount, pointCount } = frame;
    this.pointCount = pointCount;
    for (const cue of this.cues.takeCues(frame)) this.dispatchEvent({ type: "cue", cue });
    this.dispatchEvent({ type: "frame", frame: { captureTimeMs, ageMs, layerCount, pointCount } });
  }

  private updateStatus(status: ClientStatus): void {
    if (this.audio) {
      if (status.playoutOffsetMs !== undefined) this.audio.setPlayoutOffset(status.playoutOffsetMs);
      this.postCommand({ type: "setAudioOutputDelay", delayMs: this.audio.getOutputDelayMs() });
    }
    if (["off_air", "ended", "denied", "no_recording"].includes(status.state)) this.clearMedia();
    this.needsHeadPose = true;
    // Polled, since the events of a WebXR session and of the document come in any order.
    this.sendBandwidthLimit();
    const hasChanged = !this.status || serializeState(this.status) !== serializeState(status);
    // Applications log statuses, and the token is a credential.
    Reflect.deleteProperty(status, "resumeToken");
    this.status = status;
    if (hasChanged) this.dispatchEvent({ type: "statechange", status });
    this.dispatchEvent({ type: "status", status });
  }

  private clearMedia(): void {
    this.wasCleared ||= this.splats.visible;
    this.splats.visible = false;
    this.cues.endCues();
    this.audio?.clearPackets();
  }

  private stopAudio(): void {
    this.audio?.closeOutput();
    this.audio = undefined;
  }

  private readonly sendBandwidthLimit = (): void => {
    const session = this.renderer?.xr.getSession();
    const isVisible = session ? session.visibilityState !== "hidden" : !document.hidden;
    const megabitsPerSecond = isVisible ? this.bandwidthLimitMbps : HIDDEN_PAGE_LIMIT_MBPS;
    if (megabitsPerSecond === this.sentLimitMbps) return;
    this.sentLimitMbps = megabitsPerSecond;
    this.postCommand({ type: "setBandwidthLimit", megabitsPerSecond });
  };

  private postCommand(command: WorkerCommand, transfer: Transferable[] = []): void {
    this.threads.worker.postMessage(command, transfer);
  }
}
