#include "codec/version1/unit_format.h"

#include "codec/version1/occupancy_model.h"

namespace voxcast::codec::version1 {

UnitStreams read_unit_streams(ByteReader& reader) {
  return {.segment_headers = reader.read_sized_bytes(),
          .occupancy = reader.read_sized_bytes(),
          .escapes = reader.read_sized_bytes(),
          .values = reader.read_bytes(reader.get_remaining_size())};
}

SegmentHeader read_segment_header(ByteReader& reader) {
  SegmentHeader header{.node_count = reader.read_varint<std::uint32_t>()};
  const int flags = reader.read_varint<int>(2 * occupancy_model_count - 1);
  header.occupancy_model_index = flags / 2;
  header.has_color_correction = flags % 2 != 0;
  for (std::uint8_t& code : header.gain_codes) code = reader.read<std::uint8_t>();
  return header;
}

}  // namespace voxcast::codec::version1
