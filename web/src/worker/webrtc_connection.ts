import { readClockMs, toClockMs } from "../clock";
import type { PeerEvent, PeerRequest } from "../messages";
import type { Connection, ConnectionEvents } from "./connection";

/** Between two copies of a command, which may be lost. */
const COMMAND_INTERVAL_MS = 100;
const MAX_PROBE_COUNT = 20;
/** The browser queues messages while the link is down. More than a few would arrive stale. */
const MAX_BUFFERED_SIZE = 2048;

/**
 * TransportKind::Datagram: the worker's half of a connection that PeerConnections has opened.
 * Messages travel on an unreliable data channel. Those from the relay move to SRTP, as the payloads
 * of an audio stream, once a probe has arrived that way with the network thread's arrival time.
 * The commands are those of src/transport/webrtc/webrtc_session.h.
 */
export class WebRtcConnection implements Connection {
  /** One for each attempt to reach the relay. At most one of them opens, and becomes channel. */
  private readonly attemptChannels = new Set<RTCDataChannel>();
  private channel?: RTCDataChannel;
  private payloadType?: number;
  private hasReceivedProbe = false;
  private probeCount = 0;
  private nextCommandTimeMs = 0;
  private isClosed = false;

  constructor(
    private readonly id: number,
    relayOrigin: string,
    pendingProof: Promise<string>,
    private readonly peerPort: MessagePort,
    private readonly events: ConnectionEvents,
  ) {
    void pendingProof.then((proof) => {
      if (this.isClosed) return;
      peerPort.postMessage({ type: "openPeer", id, relayOrigin, proof } satisfies PeerRequest);
    });
  }

  handlePeerEvent(event: PeerEvent): void {
    if (event.type === "attachChannel") this.attachChannel(event.channel);
    else if (event.type === "offerSrtp") this.payloadType = event.payloadType;
    else if (event.type === "peerRefused") this.events.handleRefused(event.retryDelayMs);
    else this.events.handleClosed();
  }

  async readSrtpFrames(frames: ReadableStream<RTCEncodedAudioFrame>): Promise<void> {
    const reader = frames.getReader();
    while (true) {
      const { value: frame } = await reader.read();
      if (!frame || this.isClosed) return;
      const { receiveTime } = frame.getMetadata() as { receiveTime?: number };
      if (receiveTime === undefined) continue;
      this.hasReceivedProbe = true;
      const message = new Uint8Array(frame.data);
      const isProbe = message.length === 1 && message[0] === 0;
      if (!isProbe) this.events.handleMessage(message, toClockMs(receiveTime));
    }
  }

  sendMessage(message: Uint8Array): void {
    if (this.channel?.readyState === "open" && this.channel.bufferedAmount < MAX_BUFFERED_SIZE)
      this.channel.send(message);
  }

  closeConnection(): void {
    this.isClosed = true;
    for (const channel of this.attemptChannels)
      channel.onopen = channel.onmessage = channel.onclose = null;
    this.peerPort.postMessage({ type: "closePeer", id: this.id } satisfies PeerRequest);
  }

  getQueuedSize(): number {
    return 0;
  }

  private attachChannel(channel: RTCDataChannel): void {
    this.attemptChannels.add(channel);
    channel.binaryType = "arraybuffer";
    channel.onopen = () => {
      this.channel = channel;
      this.sendDueCommand(readClockMs());
      this.events.handleConnected();
    };
    channel.onmessage = ({ data }: MessageEvent<ArrayBuffer>) => {
      const nowMs = readClockMs();
      this.sendDueCommand(nowMs);
      this.events.handleMessage(new Uint8Array(data), nowMs);
    };
    channel.onclose = () => {
      this.attemptChannels.delete(channel);
      if (channel === this.channel || this.attemptChannels.size === 0) this.events.handleClosed();
    };
  }

  /** Any message on the data channel shows that the relay has not moved to SRTP yet. */
  private sendDueCommand(nowMs: number): void {
    if (this.payloadType === undefined || nowMs < this.nextCommandTimeMs) return;
    if (this.channel?.readyState !== "open") return;
    this.nextCommandTimeMs = nowMs + COMMAND_INTERVAL_MS;
    if (this.hasReceivedProbe) this.channel.send(`srtp ${this.payloadType}`);
    else if (this.probeCount++ < MAX_PROBE_COUNT) this.channel.send(`probe ${this.payloadType}`);
  }
}
