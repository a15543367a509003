#include "archive/segment_summary.h"

#include <algorithm>
#include <bit>

#include "archive/tiled_frame.h"

namespace voxcast {
namespace {

// Returns the index of the frame of the same capture, or frames.size().
std::size_t find_frame_index(const std::vector<FrameRecord>& frames, ClusterTime capture_time,
                             Duration frame_interval) {
  const auto get_distance = [&](const FrameRecord& frame) {
    return std::chrono::abs(frame.capture_time - capture_time);
  };
  const auto nearest = std::ranges::min_element(frames, {}, get_distance);
  if (nearest == frames.end() ||
      get_distance(*nearest) > get_capture_time_tolerance(frame_interval))
    return frames.size();
  return nearest - frames.begin();
}

}  // namespace

bool SegmentSummary::is_continuous(Duration frame_interval) const {
  // Each end of the interval is at most one frame interval from a frame, plus a tenth for jitter.
  const Duration max_distance = frame_interval * 3 / 2;
  const Duration end_offset = max_distance - frame_interval * 11 / 10;
  ClusterTime previous_time = get_interval_start(record.key.interval_index) - end_offset;
  for (const FrameRecord& frame : record.frames) {
    if (frame.capture_time - previous_time > max_distance) return false;
    previous_time = frame.capture_time;
  }
  const ClusterTime end_time = get_interval_start(record.key.interval_index + 1) + end_offset;
  // The margin covers the rounding of frame_interval to microseconds.
  const auto min_frame_count = (segment_duration + 1ms) / frame_interval;
  return end_time - previous_time <= max_distance && std::ssize(record.frames) >= min_frame_count &&
         (audio_slots == 0 || std::popcount(audio_slots) == audio_slots_per_segment);
}

bool SegmentSummary::is_complete(Duration frame_interval) const {
  return is_continuous(frame_interval) &&
         std::ranges::all_of(record.frames, [](const FrameRecord& frame) {
           return frame.layer_count == frame.full_layer_count;
         });
}

bool SegmentSummary::contains_recording(const SegmentSummary& other, Duration frame_interval,
                                        int layer_limit) const {
  const auto contains_frame = [&](const FrameRecord& frame) {
    const std::size_t index = find_frame_index(record.frames, frame.capture_time, frame_interval);
    return index < record.frames.size() &&
           record.frames[index].layer_count >= std::min<int>(frame.layer_count, layer_limit);
  };
  const auto contains_tile = [&](const TileRecord& tile) {
    const auto own = std::ranges::lower_bound(tiles, tile.get_key(), {}, &TileRecord::get_key);
    if (own != tiles.end() && own->get_key() == tile.get_key() &&
        own->layer_count >= std::min<int>(tile.layer_count, layer_limit))
      return true;
    const std::size_t index = find_frame_index(record.frames, tile.capture_time, frame_interval);
    return index < record.frames.size() && record.frames[index].layer_count > 1 &&
           record.frames[index].layer_count == record.frames[index].full_layer_count;
  };
  return (other.audio_slots & ~audio_slots) == 0 &&
         std::ranges::all_of(other.record.frames, contains_frame) &&
         std::ranges::all_of(other.tiles, contains_tile);
}

void SegmentSummary::add_recording(const SegmentSummary& other, Duration frame_interval) {
  audio_slots |= other.audio_slots;
  for (const FrameRecord& frame : other.record.frames) {
    const std::size_t index = find_frame_index(record.frames, frame.capture_time, frame_interval);
    if (index == record.frames.size()) record.frames.push_back(frame);
    if (record.frames[index].layer_count < frame.layer_count) record.frames[index] = frame;
  }
  std::ranges::sort(record.frames, {}, &FrameRecord::capture_time);
}

SegmentSummary summarize_segment(const Segment& segment) {
  SegmentSummary summary{
      {.key = segment.key}, segment.compute_audio_slots(), false, make_tile_records(segment)};
  std::ranges::transform(join_tiles(segment), std::back_inserter(summary.record.frames),
                         describe_frame);
  return summary;
}

SegmentSummary summarize_segment(const SerializedSegment& segment) {
  return {segment.record, segment.audio_slots, false, segment.tiles};
}

}  // namespace voxcast
