import { readWallClockOffsetMs } from "../clock";
import { createScriptUrl } from "../embedded_script";
import type { DecoderSetup, JoinOptions, WorkerCommand } from "../messages";
import decoderScript from "./decoder_worker.ts?script";
import { PeerConnections } from "./peer_connections";
import workerScript from "./worker.ts?script";

const workerUrl = createScriptUrl(workerScript);
const decoderUrl = createScriptUrl(decoderScript);

/**
 * The main thread's side of the client: one worker for the protocol, one for the decoder, and the
 * WebRTC connections. It does not use the document.
 */
export class ClientThreads {
  /** Takes each WorkerCommand, and posts each WorkerEvent. */
  readonly worker = new Worker(workerUrl);
  private readonly decoder = new Worker(decoderUrl);
  private readonly peers =
    "RTCPeerConnection" in self ? new PeerConnections(this.worker) : undefined;

  constructor(handleError: (message: string) => void) {
    this.worker.onerror = this.decoder.onerror = ({ message }) => handleError(message);
  }

  /** Call once, before any other command. */
  startClient(module: WebAssembly.Module, options: JoinOptions): void {
    const { port1: port, port2: decoderPort } = new MessageChannel();
    this.decoder.postMessage({ module, port } satisfies DecoderSetup, [port]);
    const peerPort = this.peers?.requestPort;
    const command: WorkerCommand = {
      type: "start",
      module,
      decoderPort,
      peerPort,
      wallClockOffsetMs: readWallClockOffsetMs(),
      ...options,
    };
    this.worker.postMessage(command, peerPort ? [decoderPort, peerPort] : [decoderPort]);
  }

  stopClient(): void {
    this.worker.terminate();
    this.decoder.terminate();
    this.peers?.stopServing();
  }
}
