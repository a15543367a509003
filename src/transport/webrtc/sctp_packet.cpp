#include "transport/webrtc/sctp_packet.h"

#include <algorithm>

#include "transport/webrtc/big_endian.h"
#include "transport/webrtc/crc32c.h"

namespace voxcast {

std::optional<SctpChunk> pop_sctp_chunk(ByteSpan& chunks) {
  ByteReader reader(chunks);
  const auto type = static_cast<SctpChunkType>(reader.read<std::uint8_t>());
  const auto flags = reader.read<std::uint8_t>();
  const std::size_t size = read_big_endian<std::uint16_t>(reader);
  if (size < sctp_chunk_header_size || size > chunks.size()) return std::nullopt;
  chunks = chunks.subspan(std::min(chunks.size(), size + get_padding_size(size)));
  return SctpChunk{type, flags, reader.read_bytes(size - sctp_chunk_header_size)};
}

void start_sctp_packet(Bytes& packet, std::uint32_t verification_tag, SctpChunkType type,
                       std::uint8_t flags) {
  packet.assign(sctp_header_size + sctp_chunk_header_size, 0);
  boost::endian::store_big_u16(&packet[0], sctp_port);
  boost::endian::store_big_u16(&packet[2], sctp_port);
  boost::endian::store_big_u32(&packet[4], verification_tag);
  packet[sctp_header_size] = static_cast<std::uint8_t>(type);
  packet[sctp_header_size + 1] = flags;
}

void finish_sctp_packet(Bytes& packet) {
  boost::endian::store_big_u16(&packet[sctp_header_size + 2], packet.size() - sctp_header_size);
  packet.resize(packet.size() + get_padding_size(packet.size()));
  boost::endian::store_little_u32(&packet[8], compute_crc32c(packet));
}

}  // namespace voxcast
