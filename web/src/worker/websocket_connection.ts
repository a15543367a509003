import { readClockMs } from "../clock";
import type { Connection, ConnectionEvents } from "./connection";

/** TransportKind::WebSocket. It uses TLS if relayOrigin does. */
export class WebSocketConnection implements Connection {
  private socket?: WebSocket;
  private isClosed = false;

  constructor(relayOrigin: string, pendingProof: Promise<string>, events: ConnectionEvents) {
    const url = `${relayOrigin.replace("http", "ws")}/connect`;
    pendingProof
      .then((proof) => this.openSocket(`${url}?voxcast-proof=${proof}`, events))
      // One relay's malformed web_url must not stop the viewer.
      .catch(() => events.handleClosed());
  }

  private openSocket(url: string, events: ConnectionEvents): void {
    if (this.isClosed) return;
    this.socket = new WebSocket(url);
    this.socket.binaryType = "arraybuffer";
    this.socket.onopen = () => events.handleConnected();
    this.socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) =>
      events.handleMessage(new Uint8Array(data), readClockMs());
    this.socket.onclose = () => events.handleClosed();
  }

  sendMessage(message: Uint8Array): void {
    if (this.socket?.readyState === WebSocket.OPEN) this.socket.send(message);
  }

  closeConnection(): void {
    this.isClosed = true;
    if (!this.socket) return;
    this.socket.onopen = this.socket.onmessage = this.socket.onclose = null;
    this.socket.close();
  }

  getQueuedSize(): number {
    return this.socket?.bufferedAmount ?? 0;
  }
}
