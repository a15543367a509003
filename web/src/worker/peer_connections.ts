import type { PeerEvent, PeerRequest } from "../messages";
import {
  classifyHost,
  findAudioPayloadType,
  type HostKind,
  writeAnswer,
  type RelayDescription,
} from "./session_description";

interface Peer {
  request: AbortController;
  /** One for each kind of host that has been tried, until one of them reaches the relay. */
  connections: RTCPeerConnection[];
  hasPath: boolean;
}

/** The delay between the attempts for two kinds of host (RFC 8305). */
const ATTEMPT_DELAY_MS = 250;

/** Firefox hands audio frames to a worker up to 300 ms late, so it stays on the data channel. */
function canReadSrtp(): boolean {
  return "RTCRtpScriptTransform" in self && !navigator.userAgent.includes("Firefox/");
}

/**
 * Opens WebRTC connections for the client's worker, since only a window may. Their data channels
 * and frames go to the worker, so no message passes through this thread.
 */
export class PeerConnections {
  /** The worker sends each PeerRequest to this port. */
  readonly requestPort: MessagePort;
  private readonly servedPort: MessagePort;
  private readonly peers = new Map<number, Peer>();
  /**
   * By origin, and only while the last attempt with it succeeded. An unreachable relay therefore
   * costs a request instead of a connection, of which Chromium allows 500 until it collects them.
   */
  private readonly descriptions = new Map<string, RelayDescription>();
  /** The kind that last reached a relay. */
  private preferredKind?: HostKind;

  constructor(private readonly worker: Worker) {
    const { port1, port2 } = new MessageChannel();
    this.requestPort = port2;
    this.servedPort = port1;
    port1.onmessage = ({ data: request }: MessageEvent<PeerRequest>) => {
      if (request.type === "closePeer") return this.closePeer(request.id);
      const { id, relayOrigin, proof } = request;
      this.openPeer(id, relayOrigin, proof).catch(() => this.reportFailure(id));
    };
    // A browser discards a page's connections silently, and the relay would keep its seat for 30 s.
    addEventListener("pagehide", this.closeAllPeers);
  }

  stopServing(): void {
    this.servedPort.onmessage = null;
    removeEventListener("pagehide", this.closeAllPeers);
    this.closeAllPeers();
  }

  private readonly closeAllPeers = (): void => {
    for (const id of this.peers.keys()) this.closePeer(id);
  };

  private async openPeer(id: number, origin: string, proof: string): Promise<void> {
    const peer: Peer = { request: new AbortController(), connections: [], hasPath: false };
    this.peers.set(id, peer);
    const { retryDelayMs, ...relay } = await this.takeDescription(origin, peer.request.signal);
    if (peer.request.signal.aborted) return;
    if (retryDelayMs !== undefined && !proof)
      return this.postEvent({ type: "peerRefused", id, retryDelayMs }, []);

    // A relay identifies a session by its source address. With candidates of both address families,
    // a browser would change that address whenever it ranks the other family higher.
    const kinds = [...new Set(relay.hosts.map(classifyHost))].sort(
      (left, right) => Number(right === this.preferredKind) - Number(left === this.preferredKind),
    );
    let failureCount = 0;
    for (const [index, kind] of kinds.entries()) {
      if (index > 0) await new Promise((resolve) => setTimeout(resolve, ATTEMPT_DELAY_MS));
      if (peer.hasPath || peer.request.signal.aborted) return;
      const connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
      peer.connections.push(connection);
      connection.oniceconnectionstatechange = () => {
        if (connection.iceConnectionState !== "connected" || peer.hasPath) return;
        peer.hasPath = true;
        this.preferredKind = kind;
        for (const other of peer.connections) if (other !== connection) other.close();
      };
      connection.onconnectionstatechange = () => {
        if (connection.connectionState === "connected") this.descriptions.set(origin, relay);
        if (connection.connectionState !== "failed") return;
        if (peer.hasPath || ++failureCount === kinds.length) this.reportFailure(id);
      };
      const hosts = relay.hosts.filter((host) => classifyHost(host) === kind);
      await this.negotiateConnection(id, connection, { ...relay, hosts }, proof).catch(
        (error: unknown) => {
          // An earlier attempt that succeeded meanwhile has closed this one.
          if (!peer.hasPath) throw error;
        },
      );
    }
  }

  private async negotiateConnection(
    id: number,
    connection: RTCPeerConnection,
    relay: RelayDescription,
    proof: string,
  ): Promise<void> {
    if (canReadSrtp()) {
      // Chromium bypasses a transform that is set in a later task.
      const { receiver } = connection.addTransceiver("audio", { direction: "recvonly" });
      receiver.transform = new RTCRtpScriptTransform(this.worker, { id });
    }
    // Unused, but it raises the receive buffer of Chromium's socket from 128 KiB to 2 MiB.
    connection.addTransceiver("video", { direction: "recvonly" });
    const options = { negotiated: true, id: 0, ordered: false, maxRetransmits: 0 };
    const channel = connection.createDataChannel("", options);
    // A channel is transferable only in the task that created it.
    this.postEvent({ type: "attachChannel", id, channel }, [channel]);

    await connection.setLocalDescription();
    const offer = connection.localDescription?.sdp ?? "";
    if (canReadSrtp()) {
      this.postEvent({ type: "offerSrtp", id, payloadType: findAudioPayloadType(offer) }, []);
    }
    const sdp = writeAnswer(offer, relay, proof);
    await connection.setRemoteDescription({ type: "answer", sdp });
  }

  private async takeDescription(origin: string, signal: AbortSignal): Promise<RelayDescription> {
    const description = this.descriptions.get(origin);
    this.descriptions.delete(origin);
    return description ?? (await fetch(`${origin}/webrtc`, { signal })).json();
  }

  private closePeer(id: number): void {
    const peer = this.peers.get(id);
    this.peers.delete(id);
    peer?.request.abort();
    for (const connection of peer?.connections ?? []) connection.close();
  }

  private reportFailure(id: number): void {
    this.postEvent({ type: "peerFailed", id }, []);
  }

  private postEvent(event: PeerEvent, transfer: Transferable[]): void {
    this.worker.postMessage(event, transfer);
  }
}
