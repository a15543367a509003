#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "timeshift/packed_segment.h"

namespace voxcast {

// Each stream is a non-empty prefix of its layers.
struct RecordedFrame {
  std::vector<SharedLayer> layers;
  std::vector<std::vector<SharedLayer>> tiles = {};
};

// The non-empty parts of one segment, by part index.
using PackedSegment = std::map<std::uint32_t, std::string>;

std::size_t sum_part_sizes(const PackedSegment& segment);

// frames, at most max_segment_frame_count and in increasing capture time, and audio_packets are of
// one segment. A unit with both forms is packed as a delta where its sequence has the reference.
PackedSegment pack_segment(std::span<const RecordedFrame> frames,
                           std::vector<AudioPacket> audio_packets);

}  // namespace voxcast
