#pragma once

#include "codec/bitstream/unit_checksum.h"

namespace voxcast::codec::version1 {

// The body of a unit that refines a subtree; empty if the unit refines no node.
struct UnitStreams {
  ByteSpan segment_headers, occupancy, escapes, values;
};

UnitStreams read_unit_streams(ByteReader& reader);

// A segment refines the next nodes of one level.
struct SegmentHeader {
  std::uint32_t node_count = 0;
  int occupancy_model_index = 0;
  bool has_color_correction = false;
  std::array<std::uint8_t, 2> gain_codes{};  // By context group.
};

SegmentHeader read_segment_header(ByteReader& reader);

}  // namespace voxcast::codec::version1
