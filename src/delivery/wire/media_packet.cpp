#include "delivery/wire/media_packet.h"

#include <cstring>

#include "protocol/message_type.h"

namespace voxcast {
namespace {

// The wire layout, little-endian like every supported machine.
struct WireHeader {
  MessageType type;
  MediaChannel channel;
  std::uint16_t block_id;
  std::uint32_t sequence_number;
  std::uint16_t fragment_index;
  std::uint16_t fragment_count;
};
static_assert(sizeof(WireHeader) == media_header_size);

}  // namespace

std::array<std::uint8_t, media_header_size> serialize_media_header(const MediaPacket& packet) {
  const WireHeader header{MessageType::Media,     packet.channel,        packet.block_id,
                          packet.sequence_number, packet.fragment_index, packet.fragment_count};
  std::array<std::uint8_t, media_header_size> bytes;
  std::memcpy(bytes.data(), &header, sizeof(header));
  return bytes;
}

std::optional<MediaPacket> parse_media_packet(ByteSpan message) {
  if (message.size() <= media_header_size || message.size() > max_downlink_message_size) {
    return std::nullopt;
  }
  WireHeader header;
  std::memcpy(&header, message.data(), sizeof(header));
  const ByteSpan fragment = message.subspan(media_header_size);
  const std::size_t index = header.fragment_index;
  const std::size_t count = header.fragment_count;
  if (header.type != MessageType::Media || count == 0 || count > max_fragment_count ||
      (index >= count && locate_parity(index, count).row_index >= max_parity_row_count) ||
      (fragment.size() != fragment_size && index + 1 != count && count > 1)) {
    return std::nullopt;
  }
  return MediaPacket{header.channel,        header.sequence_number, header.block_id,
                     header.fragment_index, header.fragment_count,  fragment};
}

}  // namespace voxcast
