#pragma once

#include <map>
#include <set>

#include "archive/segment.h"

namespace voxcast {

// From the end of an interval to its cut: longer than any frame that a viewer could still display.
inline constexpr Duration segment_cut_delay = max_frame_age + 100ms;

// Collects one stage's media, in any order, and cuts it into segments. The result depends only on
// what arrived, so nodes that received the same media produce the same bytes.
class SegmentCutter {
 public:
  explicit SegmentCutter(StageName stage) : stage_(std::move(stage)) {}

  // These ignore media of an interval that was already cut.
  void add_layer(const SharedLayer& layer);
  void add_audio(const AudioPacket& packet);
  void mark_off_air(ClusterTime capture_time);
  void add_stamp(const StageStamp& stamp);
  void add_segment(const Segment& segment);
  // Ignores media of end_index and later intervals from now on.
  void stop_at_interval(IntervalIndex end_index) { end_index_ = end_index; }

  bool accepts_interval(IntervalIndex index) const {
    return index >= first_uncut_index_ && index < end_index_;
  }
  // Returns the frame that a cut would now give for capture_time; empty if there is none.
  ArchivedFrame get_frame(ClusterTime capture_time) const;
  // Returns the tile that a cut would now give for frame_id; empty if there is none.
  ArchivedFrame get_tile(const FrameId& frame_id) const;
  std::optional<IntervalIndex> get_first_open_interval() const;
  // Both return the segments of the intervals up to and including last_index. cut_segments() omits
  // the segments that have only tiles.
  std::vector<Segment> cut_segments(IntervalIndex last_index);
  std::vector<Segment> cut_segments_with_both_forms(IntervalIndex last_index);

 private:
  using LayerSlots = std::array<SharedLayer, max_layer_count>;
  struct OpenInterval {
    std::map<ClusterTime, std::map<StreamId, LayerSlots>> frames;
    std::map<std::pair<ClusterTime, StreamId>, LayerSlots> tiles;
    std::map<std::pair<ClusterTime, std::uint32_t>, AudioPacket> audio_packets;
    std::set<ClusterTime> off_air_times;
    std::vector<StageStamp> stamps;
  };

  OpenInterval* find_or_open_interval(ClusterTime capture_time);
  Segment make_segment(IntervalIndex index, const OpenInterval& interval) const;

  StageName stage_;
  std::map<IntervalIndex, OpenInterval> open_intervals_;
  IntervalIndex first_uncut_index_ = 0;
  IntervalIndex end_index_ = max_interval_index;
};

}  // namespace voxcast
