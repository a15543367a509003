#pragma once

#include "archive/segment.h"

namespace voxcast {

// Two encoders stamp one capture this far apart if they received different rigs.
constexpr Duration get_capture_time_tolerance(Duration frame_interval) {
  return frame_interval / 2;
}

// What one recording of an interval holds, for comparing it with others without transferring it.
struct SegmentSummary {
  SegmentRecord record;           // Without hashes or size for a recording in a spool.
  std::uint64_t audio_slots = 0;  // Bit N: it has the interval's audio packet N, from any source.
  bool is_committed = false;
  std::vector<TileRecord> tiles{};  // As in Segment. The summary of a commit record has none.
  static auto get_fields(auto& self) {
    return std::tie(self.record, self.audio_slots, self.is_committed, self.tiles);
  }

  bool has_base_media() const { return !record.frames.empty() || audio_slots != 0; }
  // No frame is missing, nor an audio packet unless all are.
  bool is_continuous(Duration frame_interval) const;
  // It is continuous and has every layer, so no recording can hold more.
  bool is_complete(Duration frame_interval) const;
  // True if this recording has each audio packet and frame of other, with at least as many of the
  // first layer_limit layers. The same applies to each tile, unless this recording's frame of that
  // capture is complete.
  bool contains_recording(const SegmentSummary& other, Duration frame_interval,
                          int layer_limit = max_layer_count) const;
  // Makes this the summary of both recordings merged, apart from their tiles.
  void add_recording(const SegmentSummary& other, Duration frame_interval);
};

SegmentSummary summarize_segment(const Segment& segment);
SegmentSummary summarize_segment(const SerializedSegment& segment);

}  // namespace voxcast
