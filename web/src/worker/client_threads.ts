import { readWallClockOffsetMs } from "../clock";
import { createScriptUrl } from "../embedded_script";
import type { DecoderSetup, JoinOptions, WorkerCommand } from "../messages";
import decoderScript from "./decoder_worker.ts?script";
import { PeerConnections } from "./peer_connections";
import workerScript from "./worker.ts?script";

const workerUrl = createScriptUrl(workerScript);
const decoderUrl = createScriptUrl(decoderScript);

/** max_decode_thread_count of the C++ FrameDecoder. */
const MAX_DECODE_THREAD_COUNT = 6;

/** Half of the cores, so that rendering keeps the others, and at most a headset's three. */
function getDefaultDecodeThreadCount(): number {
  return Math.max(1, Math.min(Math.floor(navigator.hardwareConcurrency / 2), 3));
}

/**
 * The main thread's side of the client: one worker for the protocol, those of the decoder, and the
 * WebRTC connections. It does not use the document.
 */
export class ClientThreads {
  /** Takes each WorkerCommand, and posts each WorkerEvent. */
  readonly worker: Worker;
  private readonly decoders: Worker[];
  private readonly peers?: PeerConnections;

  constructor(
    handleError: (message: string) => void,
    decodeThreadCount = getDefaultDecodeThreadCount(),
  ) {
    if (!Number.isInteger(decodeThreadCount) || decodeThreadCount < 1)
      throw new TypeError(`decodeThreadCount ${decodeThreadCount} is not a positive integer`);
    const length = Math.min(decodeThreadCount, MAX_DECODE_THREAD_COUNT);
    this.worker = new Worker(workerUrl);
    this.decoders = Array.from({ length }, () => new Worker(decoderUrl));
    if ("RTCPeerConnection" in self) this.peers = new PeerConnections(this.worker);
    for (const worker of [this.worker, ...this.decoders])
      worker.onerror = ({ message }) => handleError(message);
  }

  /** Call once, before any other command. */
  startClient(module: WebAssembly.Module, options: JoinOptions): void {
    const partCount = this.decoders.length;
    const decoderPorts = this.decoders.map((decoder, partIndex) => {
      const { port1: port, port2: decoderPort } = new MessageChannel();
      decoder.postMessage({ module, port, partIndex, partCount } satisfies DecoderSetup, [port]);
      return decoderPort;
    });
    const peerPort = this.peers?.requestPort;
    const command: WorkerCommand = {
      type: "start",
      module,
      decoderPorts,
      peerPort,
      wallClockOffsetMs: readWallClockOffsetMs(),
      ...options,
    };
    this.worker.postMessage(command, peerPort ? [...decoderPorts, peerPort] : decoderPorts);
  }

  stopClient(): void {
    for (const worker of [this.worker, ...this.decoders]) worker.terminate();
    this.peers?.stopServing();
  }
}
