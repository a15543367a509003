import type { PeerEvent } from "../messages";
import type { Connection } from "./connection";
import { makeProof, type HandshakeClaim } from "./handshake_proof";
import { WebRtcConnection } from "./webrtc_connection";
import { WebSocketConnection } from "./websocket_connection";

export interface ConnectionHandler {
  handleConnected(id: number): void;
  handleMessage(id: number, message: Uint8Array, arrivalTimeMs: number): void;
  handleClosed(id: number): void;
  handleRefused(id: number, retryDelayMs: number): void;
}

interface RtcTransformEvent extends Event {
  transformer: {
    options: { id: number };
    readable: ReadableStream<RTCEncodedAudioFrame>;
  };
}

/** The connections behind the C++ Transport interface, by ConnectionId. */
export class ConnectionSet {
  private readonly connections = new Map<number, Connection>();

  /** protocol is "http:" or "https:". peerPort leads to the page's PeerConnections. */
  constructor(
    private readonly handler: ConnectionHandler,
    private readonly protocol: string,
    private readonly peerPort?: MessagePort,
  ) {
    addEventListener("rtctransform", (event) => {
      const { options, readable } = (event as RtcTransformEvent).transformer;
      void this.findWebRtcConnection(options.id)?.readSrtpFrames(readable);
    });
  }

  openConnection(id: number, address: string, isDatagram: boolean, claim: HandshakeClaim): void {
    const proof = makeProof(claim);
    const origin = `${this.protocol}//${address}`;
    const events = {
      handleConnected: () => this.handler.handleConnected(id),
      handleMessage: this.handler.handleMessage.bind(this.handler, id),
      handleClosed: () => {
        if (this.closeConnection(id)) this.handler.handleClosed(id);
      },
      handleRefused: (retryDelayMs: number) => {
        if (this.closeConnection(id)) this.handler.handleRefused(id, retryDelayMs);
      },
    };
    this.connections.set(
      id,
      isDatagram && this.peerPort
        ? new WebRtcConnection(id, origin, proof, this.peerPort, events)
        : new WebSocketConnection(origin, proof, events),
    );
  }

  findConnection(id: number): Connection | undefined {
    return this.connections.get(id);
  }

  /** Returns false if it was closed already. */
  closeConnection(id: number): boolean {
    this.connections.get(id)?.closeConnection();
    return this.connections.delete(id);
  }

  handlePeerEvent(event: PeerEvent): void {
    this.findWebRtcConnection(event.id)?.handlePeerEvent(event);
  }

  private findWebRtcConnection(id: number): WebRtcConnection | undefined {
    const connection = this.connections.get(id);
    return connection instanceof WebRtcConnection ? connection : undefined;
  }
}
