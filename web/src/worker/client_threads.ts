import type { DecoderSetup, JoinOptions, WorkerCommand } from "../messages";
import { PeerConnections } from "./peer_connections";

/**
 * The main thread's side of the client: one worker for the protocol, one for the decoder, and the
 * WebRTC connections. It does not use the document.
 */
export class ClientThreads {
  /** Takes each WorkerCommand, and posts each WorkerEvent. */
  readonly worker = new Worker(new URL("./worker.ts", import.meta.url), { type: "module" });
  private readonly decoder = new Worker(new URL("./decoder_worker.ts", import.meta.url), {
    type: "module",
  });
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
    const command: WorkerCommand = { type: "start", module, decoderPort, peerPort, ...options };
    this.worker.postMessage(command, peerPort ? [decoderPort, peerPort] : [decoderPort]);
  }

  stopClient(): void {
    this.worker.terminate();
    this.decoder.terminate();
    this.peers?.stopServing();
  }
}
