import { alignClock, DISPLAY_LEAD_MS, readClockMs, readWallClockOffsetMs } from "../clock";
import { CoreModule } from "../core_module";
import type {
  AudioCommand,
  ClientStatus,
  Cue,
  DecodedPoints,
  StageState,
  StartCommand,
  WorkerCommand,
  WorkerEvent,
} from "../messages";
import { ConnectionSet, type ConnectionHandler } from "./connection_set";
import { DecoderPool } from "./decoder_pool";
import { PartFetcher, type ReadResult } from "./part_fetcher";

const STATUS_INTERVAL_MS = 100;
/** Exceeds the display gate's capacity. A page that stops running gets no further frames. */
const MAX_LENT_BUFFER_COUNT = 16;

/** Runs the C++ ViewerClient on the browser's connections and timers. Other workers decode. */
export class ClientDriver implements ConnectionHandler {
  private core!: CoreModule;
  private connections!: ConnectionSet;
  private decoders!: DecoderPool;
  /** The result of the last decode, until it is published. */
  private decodedPoints?: DecodedPoints;
  private decodedCues: Cue[] = [];
  private lentBufferCount = 0;
  private audioPort?: MessagePort;
  private status: Partial<ClientStatus> = {};
  private timer?: { handle: number; timeMs: number };

  constructor(private readonly postEvent: (event: WorkerEvent, transfer: Transferable[]) => void) {}

  /** The first command must be "start", and must finish before the next. */
  async handleCommand(command: WorkerCommand): Promise<void> {
    switch (command.type) {
      case "start":
        await this.startClient(command);
        break;
      case "attachChannel":
      case "offerSrtp":
      case "peerRefused":
      case "peerFailed":
        this.connections.handlePeerEvent(command);
        break;
      case "switchStage":
        this.core.exports.switchStage(...this.core.writeTexts(command.stage));
        this.postAudio({ type: "clearPackets" });
        break;
      case "seek":
        this.core.exports.seek(command.isBeforeLive, command.offsetMs);
        break;
      case "setPaused":
        this.core.exports.setPaused(command.isPaused);
        queueMicrotask(() => this.publishStatus());
        break;
      case "goLive":
        this.core.exports.goLive();
        break;
      case "setBandwidthLimit":
        this.core.exports.setBandwidthLimit(command.megabitsPerSecond);
        break;
      case "setMaxPointCount":
        this.core.exports.setMaxPointCount(command.pointCount);
        break;
      case "setHeadPose": {
        const { position, forward, fieldOfViewRad, pixelsPerRadian } = command.pose;
        this.core.exports.setHeadPose(...position, ...forward, fieldOfViewRad, pixelsPerRadian);
        break;
      }
      case "recordDisplay":
        this.core.exports.recordDisplay(command.captureTimeMs, command.ageMs);
        return;
      case "attachAudio":
        this.audioPort = command.port;
        break;
      case "setAudioOutputDelay":
        this.core.exports.setAudioOutputDelay(command.delayMs);
        break;
      case "recycleBuffer":
        this.decoders.recycleBuffer(command.buffer);
        --this.lentBufferCount;
        break;
    }
    this.publishMedia();
  }

  handleConnected(id: number): void {
    this.core.exports.handleConnected(id);
    this.publishMedia();
  }

  handleMessage(id: number, message: Uint8Array, arrivalTimeMs: number): void {
    this.core.exports.handleMessage(
      id,
      this.core.writeBytes(message),
      message.length,
      arrivalTimeMs,
    );
    this.publishMedia();
  }

  handleClosed(id: number): void {
    this.core.exports.handleClosed(id);
    this.publishMedia();
  }

  handleRefused(id: number, retryDelayMs: number): void {
    this.core.exports.handleRefused(id, retryDelayMs);
    this.publishMedia();
  }

  private async startClient(command: StartCommand): Promise<void> {
    const { module, origin, ticket, stage, peerPort } = command;
    alignClock(command.wallClockOffsetMs);
    const readText = (pointer: number): string => this.core.readText(pointer);
    this.connections = new ConnectionSet(this, new URL(origin).protocol, peerPort);
    this.decoders = await DecoderPool.create(module, command.decoderPorts);
    const { recordingUrl } = command;
    const parts = new PartFetcher(recordingUrl ?? origin, readClockMs, (result) =>
      this.handleReadResult(result),
    );
    this.core = await CoreModule.instantiate(module, {
      readClock: readClockMs,
      openConnection: (id, address, isDatagram, claim, claimSize, key, keySize) =>
        this.connections.openConnection(id, readText(address), isDatagram === 1, {
          text: this.core.viewBytes(claim, claimSize).slice(),
          key: this.core.viewBytes(key, keySize).slice(),
        }),
      sendMessage: (id, message, size) =>
        this.connections.findConnection(id)?.sendMessage(this.core.viewBytes(message, size)),
      closeConnection: (id) => this.connections.closeConnection(id),
      getQueuedSize: (id) => this.connections.findConnection(id)?.getQueuedSize() ?? 0,
      startDecode: (job, size) =>
        this.decodeFrame(this.core.viewBytes(job, size)).catch(reportError),
      addCue: (channel, text, captureTimeMs, endTimeMs, isReplaced) =>
        this.decodedCues.push({
          channel: readText(channel),
          text: readText(text),
          captureTimeMs,
          endTimeMs,
          isReplaced: isReplaced === 1,
        }),
      publishFrame: this.publishFrame.bind(this),
      publishAudio: (sourceId, captureTimeMs, pointer, size) => {
        const payload = this.core.viewBytes(pointer, size).slice();
        this.postAudio({ type: "addPacket", sourceId, captureTimeMs, payload });
      },
      startRead: (id, path, offset, size) => parts.startRead(id, readText(path), offset, size),
      cancelRead: (id) => parts.cancelRead(id),
      restartAudio: () => {
        this.postAudio({ type: "restartPlayout" });
        queueMicrotask(() => this.publishStatus());
      },
      setStatusBoolean: (key, value) => Reflect.set(this.status, readText(key), value === 1),
      setStatusNumber: (key, value) => Reflect.set(this.status, readText(key), value),
      setStatusText: (key, value) => Reflect.set(this.status, readText(key), readText(value)),
      addStatusStage: (name, state) =>
        this.status.stages?.push({ name: readText(name), state: readText(state) as StageState }),
    });
    const origins = [origin, ...command.relayOrigins].join(" ");
    const texts = this.core.writeTexts(origins, ticket, stage, command.resumeToken ?? "");
    if (recordingUrl !== undefined) {
      this.core.exports.startRecording();
    } else if (
      !this.core.exports.startClient(...texts, Math.random() * 2 ** 53, peerPort !== undefined)
    ) {
      throw new Error(`origin ${origin} is not an HTTP or HTTPS origin`);
    }
    this.core.exports.setDisplayLead(DISPLAY_LEAD_MS);
    setInterval(() => this.publishStatus(), STATUS_INTERVAL_MS);
  }

  private handleReadResult({ id, outcome, bytes, firstByteTimeMs }: ReadResult): void {
    const pointer = this.core.writeBytes(bytes);
    this.core.exports.handleReadResult(id, outcome, pointer, bytes.length, firstByteTimeMs);
    this.publishMedia();
  }

  private publishMedia(): void {
    const timeMs = this.core.exports.publishMedia(this.lentBufferCount < MAX_LENT_BUFFER_COUNT);
    if (timeMs >= (this.timer?.timeMs ?? Infinity)) return;
    clearTimeout(this.timer?.handle);
    const nowMs = readClockMs();
    // setTimeout truncates to 32 bits, which would make the core's minimum time a long delay.
    const delayMs = Math.min(Math.max(Math.ceil(timeMs - nowMs), 0), STATUS_INTERVAL_MS);
    const handle = self.setTimeout(() => {
      this.timer = undefined;
      this.core.exports.handleTimeout();
      this.publishMedia();
    }, delayMs);
    this.timer = { handle, timeMs: Math.min(timeMs, nowMs + delayMs) };
  }

  private async decodeFrame(job: Uint8Array): Promise<void> {
    const startTimeMs = performance.now();
    this.decodedPoints = await this.decoders.decodeFrame(job);
    // Includes both thread switches, which delay the frame as much as the decode itself.
    const durationMs = performance.now() - startTimeMs;
    this.core.exports.handleDecodeResult(this.decodedPoints !== undefined, durationMs);
    if (this.decodedPoints) this.decoders.recycleBuffer(this.decodedPoints.buffer);
    this.publishMedia();
  }

  private publishFrame(
    descriptionPointer: number,
    descriptionSize: number,
    captureTimeMs: number,
    localCaptureTimeMs: number,
    layerCount: number,
    stageSwitchCount: number,
    playbackEpoch: number,
  ): void {
    const points = this.decodedPoints as DecodedPoints;
    this.decodedPoints = undefined;
    ++this.lentBufferCount;
    const description = this.core.viewBytes(descriptionPointer, descriptionSize).slice();
    const frame = {
      ...points,
      description,
      captureTimeMs,
      localCaptureTimeMs,
      layerCount,
      stageSwitchCount,
      playbackEpoch,
      cues: this.decodedCues,
    };
    this.decodedCues = [];
    this.postEvent({ type: "frame", frame }, [points.buffer]);
    if (this.status.state !== "playing") queueMicrotask(() => this.publishStatus());
  }

  private publishStatus(): void {
    const previousState = this.status.state;
    this.status = { stages: [] };
    this.core.exports.reportStatus();
    const { state } = this.status;
    if (state !== previousState && (state === "off_air" || state === "ended"))
      this.postAudio({ type: "clearPackets" });
    const status = this.status as ClientStatus;
    this.postEvent({ type: "status", status, wallClockOffsetMs: readWallClockOffsetMs() }, []);
  }

  private postAudio(command: AudioCommand): void {
    this.audioPort?.postMessage(command);
  }
}
