/** What a relay serves at /webrtc. */
export interface RelayDescription {
  /** In order of preference. */
  hosts: string[];
  port: number;
  fingerprint: string;
  iceUsernameFragment: string;
  icePassword: string;
  ssrc: number;
  /** Present while the relay refuses handshakes without a proof. */
  retryDelayMs?: number;
}

const AUDIO_CODEC = "opus/48000/2";
const VIDEO_CODEC = "VP8/90000";
const MAX_HOST_PRIORITY = 2130706431;

/** A name may resolve to either address family, or to a NAT64 gateway. */
export type HostKind = "ipv4" | "ipv6" | "name";

export function classifyHost(host: string): HostKind {
  if (host.includes(":")) return "ipv6";
  return /^[\d.]+$/.test(host) ? "ipv4" : "name";
}

function findPayloadType(offer: string, codec: string): number {
  const match = offer.match(new RegExp(`^a=rtpmap:(\\d+) ${codec}`, "im"));
  if (!match) throw new Error(`the WebRTC offer lacks codec ${codec}`);
  return Number(match[1]);
}

export function findAudioPayloadType(offer: string): number {
  return findPayloadType(offer, AUDIO_CODEC);
}

/** Returns a section's media line, then the attributes that are particular to its kind. */
function describeMedia(section: string, relay: RelayDescription): [string, ...string[]] {
  if (section.startsWith("application")) {
    return ["m=application 9 UDP/DTLS/SCTP webrtc-datachannel", "a=sctp-port:5000"];
  }
  const isAudio = section.startsWith("audio");
  const codec = isAudio ? AUDIO_CODEC : VIDEO_CODEC;
  const payloadType = findPayloadType(section, codec);
  return [
    `m=${isAudio ? "audio" : "video"} 9 UDP/TLS/RTP/SAVPF ${payloadType}`,
    "a=rtcp-mux",
    `a=rtpmap:${payloadType} ${codec}`,
    ...(isAudio ? ["a=sendonly", `a=ssrc:${relay.ssrc} cname:voxcast`] : ["a=inactive"]),
  ];
}

/**
 * Writes the SDP with which the relay would answer offer, so that no signaling is needed. The
 * browser sends proof, which may be empty, in the username of its STUN requests.
 */
export function writeAnswer(offer: string, relay: RelayDescription, proof: string): string {
  const sections = offer.split(/^m=/m).slice(1);
  const mediaIds = sections.map((section) => section.match(/^a=mid:(\S+)/m)?.[1]);
  const candidates = relay.hosts.map(
    (host, index) =>
      `a=candidate:${index} 1 udp ${MAX_HOST_PRIORITY - 256 * index} ${host} ${relay.port} typ host`,
  );
  const lines = ["v=0", "o=- 1 1 IN IP4 0.0.0.0", "s=-", "t=0 0", "a=ice-lite"];
  lines.push(`a=group:BUNDLE ${mediaIds.join(" ")}`);
  sections.forEach((section, index) => {
    const [mediaLine, ...attributes] = describeMedia(section, relay);
    lines.push(
      mediaLine,
      "c=IN IP4 0.0.0.0",
      `a=mid:${mediaIds[index]}`,
      `a=ice-ufrag:${relay.iceUsernameFragment}${proof ? `+${proof}` : ""}`,
      `a=ice-pwd:${relay.icePassword}`,
      `a=fingerprint:${relay.fingerprint}`,
      "a=setup:passive",
      ...attributes,
      ...(index === 0 ? candidates : []),
    );
  });
  return `${lines.join("\r\n")}\r\n`;
}
