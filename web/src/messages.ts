/** Messages between the page, its workers and its audio worklet. Times are those of clock.ts. */

/** Bytes per point: float x, y and z, then red, green, blue and log2 of the edge in voxels. */
export const POINT_SIZE = 16;

export type Vector3 = [x: number, y: number, z: number];
export type StageState = "rehearsal" | "live" | "hold" | "ended";
export type ViewerState =
  | "connecting"
  | "playing"
  | "full"
  | "interrupted"
  | "off_air"
  | "ended"
  | "denied"
  | "too_far"
  | "paused"
  | "buffering"
  | "no_recording";

export interface HeadPose {
  position: Vector3;
  forward: Vector3;
  /** Full angle of a cone that contains the view. */
  fieldOfViewRad: number;
  pixelsPerRadian: number;
}

export interface DecodedPoints {
  buffer: ArrayBuffer;
  pointCount: number;
  voxelSize: number;
  /** The decoder upsampled only as far as this many points allow. */
  pointBudget?: number;
}

/** A subtitle, a lighting command or other text that belongs to a capture time. */
export interface Cue {
  channel: string;
  /** Never interpret it as markup. */
  text: string;
  captureTimeMs: number;
  /** It is in effect until this capture time, unless the next cue of its channel comes first. */
  endTimeMs: number;
  /** It arrives with or after a later cue of its channel, as after a freeze. */
  isReplaced: boolean;
}

export interface DecodedFrame extends DecodedPoints {
  /** The C++ ScheduledFrame, which only the display gate reads. */
  description: Uint8Array;
  /** On the cluster timebase. */
  captureTimeMs: number;
  localCaptureTimeMs: number;
  layerCount: number;
  /** The "switchStage" commands before this frame was received. */
  stageSwitchCount: number;
  /** Increases with each seek and stage switch. */
  playbackEpoch: number;
  /** Those that no earlier frame of the epoch had. */
  cues: Cue[];
}

export interface ClientStatus {
  state: ViewerState;
  stage: string;
  stageState: StageState;
  stages: { name: string; state: StageState }[];
  relay: string;
  transport: "WebRTC" | "WebSocket";
  lastError: string;
  /** Identifies the refusal that lastError describes; otherwise empty. */
  refusalCause: string;
  resumeToken: string;
  /** 1 while frames arrive too old to be displayed, which lastError then describes. */
  isLate: number;
  /** False from a pause or a seek until the return to live, and for a static export. */
  isLive: boolean;
  /** The stage allows pausing and seeking. */
  canRewind: boolean;
  /** The viewer is too far away or often interrupted, and could play a few seconds behind. */
  isDelayOffered: boolean;
  /** From the start of the show. While live, it equals durationMs. */
  positionMs: number;
  /** Of the recording. While live, it is updated every 10 s. */
  durationMs: number;
  receivedSize: number;
  fullLayerCount: number;
  standbyCount: number;
  decodeMs: number;
  roundTripMs: number;
  /** The capture time that is due, minus the local time. Absent while nothing plays. */
  playoutOffsetMs?: number;
}

export interface JoinOptions {
  /** Of the first relay, such as "https://relay-1.example.com". */
  origin: string;
  /** Tried after origin. */
  relayOrigins: string[];
  ticket: string;
  stage: string;
  /** From the ClientStatus of an earlier run with this ticket. */
  resumeToken?: string;
  /** The directory of a static export, which is then played instead of a relay's show. */
  recordingUrl?: string;
}

export interface StartCommand extends JoinOptions {
  type: "start";
  module: WebAssembly.Module;
  /** One for each part of a frame. */
  decoderPorts: MessagePort[];
  /** The page's readWallClockOffsetMs(). */
  wallClockOffsetMs: number;
  /** Takes each PeerRequest. Absent in a browser without WebRTC. */
  peerPort?: MessagePort;
}

export type PeerRequest =
  | { type: "openPeer"; id: number; relayOrigin: string; proof: string }
  | { type: "closePeer"; id: number };

export type PeerEvent =
  | { type: "attachChannel"; id: number; channel: RTCDataChannel }
  | { type: "offerSrtp"; id: number; payloadType: number }
  | { type: "peerRefused"; id: number; retryDelayMs: number }
  | { type: "peerFailed"; id: number };

/** A decoder's worker answers each DecodeRequest on port with a DecodeResult. */
export interface DecoderSetup {
  module: WebAssembly.Module;
  port: MessagePort;
  partIndex: number;
  partCount: number;
}

export interface DecodeRequest {
  job: Uint8Array;
  /** For the points. The decoder replaces it if it is too small. */
  buffer: ArrayBuffer;
}

export interface DecodeResult {
  hasSucceeded: boolean;
  /** The C++ PointRuns that describe points. */
  runs: Uint8Array;
  points: DecodedPoints;
}

export type WorkerCommand =
  | StartCommand
  | PeerEvent
  | { type: "switchStage"; stage: string }
  | { type: "seek"; isBeforeLive: boolean; offsetMs: number }
  | { type: "setPaused"; isPaused: boolean }
  | { type: "goLive" }
  | { type: "setBandwidthLimit"; megabitsPerSecond: number }
  | { type: "setMaxPointCount"; pointCount: number }
  | { type: "recordDisplay"; captureTimeMs: number; ageMs: number }
  | { type: "setHeadPose"; pose: HeadPose }
  | { type: "attachAudio"; port: MessagePort }
  | { type: "setAudioOutputDelay"; delayMs: number }
  | { type: "recycleBuffer"; buffer: ArrayBuffer };

export type WorkerEvent =
  | { type: "frame"; frame: DecodedFrame }
  | { type: "status"; status: ClientStatus; wallClockOffsetMs: number };

export type AudioCommand =
  | { type: "attachWorker"; port: MessagePort }
  | { type: "addPacket"; sourceId: number; captureTimeMs: number; payload: Uint8Array }
  | { type: "clearPackets" }
  /** Also drops the playout offset. */
  | { type: "restartPlayout" }
  /** offsetMs is the capture time to play, minus the AudioContext's time. */
  | { type: "setPlayoutOffset"; offsetMs: number };
