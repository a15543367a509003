#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "core/bytes.h"
#include "transport/transport.h"

// A MessageType::Media message: one fragment of a block (block_header.h). See docs/delivery.md.
namespace voxcast {

// Distinguishes the subscriptions of one connection, concurrent or successive.
using MediaChannel = std::uint8_t;

inline constexpr std::size_t media_header_size = 12;
// Every fragment of a block but the last has this size, so that a burst is one GSO batch.
inline constexpr std::size_t fragment_size = max_downlink_message_size - media_header_size;
// Holds both forms of the largest layer of a 1,000,000-point frame several times over.
inline constexpr std::size_t max_fragment_count = 8704;
// A stream of blocks up to this size, 2.9 Mbit/s at 30 fps, fits any supported link and buffer.
inline constexpr std::size_t max_small_block_fragment_count = 10;

// A block's fragments are dealt to parity groups in turn, and so are the parity fragments that
// follow them (erasure_code.h). These limits are for one group.
inline constexpr std::size_t max_parity_column_count = 128;
inline constexpr std::size_t max_parity_row_count = 32;

constexpr std::size_t count_parity_groups(std::size_t fragment_count) {
  return (fragment_count + max_parity_column_count - 1) / max_parity_column_count;
}

struct ParityPosition {
  std::size_t group_index = 0;
  std::size_t row_index = 0;
};

// Requires fragment_index >= fragment_count > 0.
constexpr ParityPosition locate_parity(std::size_t fragment_index, std::size_t fragment_count) {
  const std::size_t parity_index = fragment_index - fragment_count;
  const std::size_t group_count = count_parity_groups(fragment_count);
  return {parity_index % group_count, parity_index / group_count};
}

// SRTP, UDP and IPv4 bytes around each message. Every rate in this module includes them.
inline constexpr std::size_t wire_overhead_size = datagram_overhead_size + 28;
inline constexpr std::size_t packet_overhead_size = wire_overhead_size + media_header_size;
inline constexpr std::size_t full_packet_size = packet_overhead_size + fragment_size;

// A channel's counters start just below their maximum, so every session exercises the wraparound.
inline constexpr std::uint32_t initial_sequence_number = 0xffff'fc00;
inline constexpr std::uint16_t initial_block_id = 0xffe0;

struct MediaPacket {
  MediaChannel channel = 0;
  std::uint32_t sequence_number = 0;  // Wraps. A retransmission has a new one.
  std::uint16_t block_id = 0;         // Wraps.
  std::uint16_t fragment_index = 0;   // Parity from fragment_count on.
  std::uint16_t fragment_count = 0;   // Without parity.
  ByteSpan fragment;
};

// Returns the bytes that precede packet.fragment.
std::array<std::uint8_t, media_header_size> serialize_media_header(const MediaPacket& packet);
// Returns nothing for another message type or a malformed message. The result points into message.
std::optional<MediaPacket> parse_media_packet(ByteSpan message);

}  // namespace voxcast
