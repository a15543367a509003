#pragma once

#include <optional>

#include "core/bytes.h"

// The framing of SCTP packets (RFC 9260, section 3).
namespace voxcast {

inline constexpr std::uint16_t sctp_port = 5000;
inline constexpr std::size_t sctp_header_size = 12;
inline constexpr std::size_t sctp_chunk_header_size = 4;

enum class SctpChunkType : std::uint8_t {
  Data = 0,
  Init = 1,
  InitAck = 2,
  Sack = 3,
  Heartbeat = 4,
  HeartbeatAck = 5,
  Abort = 6,
  Shutdown = 7,
  CookieEcho = 10,
  CookieAck = 11,
  ForwardTsn = 192,  // RFC 3758.
};

// The flags of a DATA chunk.
inline constexpr std::uint8_t sctp_last_fragment_flag = 1;
inline constexpr std::uint8_t sctp_first_fragment_flag = 2;
inline constexpr std::uint8_t sctp_unordered_flag = 4;
// Its payload protocol identifiers (RFC 8831).
inline constexpr std::uint32_t sctp_text_protocol = 51;
inline constexpr std::uint32_t sctp_binary_protocol = 53;

struct SctpChunk {
  SctpChunkType type;
  std::uint8_t flags;
  ByteSpan value;
};

// Removes the first chunk from chunks, the part of a packet after its header. Returns nothing at
// the end, or if the chunk is truncated.
std::optional<SctpChunk> pop_sctp_chunk(ByteSpan& chunks);

// Replaces packet with the start of a packet of one chunk. The caller appends the chunk's value,
// then calls finish_sctp_packet() for the length, the padding and the checksum.
void start_sctp_packet(Bytes& packet, std::uint32_t verification_tag, SctpChunkType type,
                       std::uint8_t flags = 0);
void finish_sctp_packet(Bytes& packet);

}  // namespace voxcast
