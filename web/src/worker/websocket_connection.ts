import { readClockMs } from "../clock";
import type { Connection, ConnectionEvents } from "./connection";

/** TransportKind::WebSocket. It uses TLS if relayOrigin does. */
export class WebSocketConnection implements Connection {
  private readonly socket?: WebSocket;

  constructor(relayOrigin: string, events: ConnectionEvents) {
    try {
      this.socket = new WebSocket(`${relayOrigin.replace("http", "ws")}/connect`);
    } catch {
      // One relay's malformed web_url must not stop the viewer.
      queueMicrotask(() => events.handleClosed());
      return;
    }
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
    if (!this.socket) return;
    this.socket.onopen = this.socket.onmessage = this.socket.onclose = null;
    this.socket.close();
  }

  getQueuedSize(): number {
    return this.socket?.bufferedAmount ?? 0;
  }
}
