#include "archive/segment_cutter.h"

#include <algorithm>

#include "archive/form_selector.h"

namespace voxcast {

void SegmentCutter::add_layer(const SharedLayer& layer) {
  const auto& [stream_id, capture_time] = layer->frame_id;
  if (OpenInterval* interval = find_or_open_interval(capture_time)) {
    interval->frames[capture_time][stream_id].at(layer->layer_index) = layer;
  }
}

void SegmentCutter::add_audio(const AudioPacket& packet) {
  if (OpenInterval* interval = find_or_open_interval(packet.capture_time)) {
    interval->audio_packets[{packet.capture_time, packet.source_id}] = packet;
  }
}

void SegmentCutter::mark_off_air(ClusterTime capture_time) {
  if (OpenInterval* interval = find_or_open_interval(capture_time)) {
    interval->off_air_times.insert(capture_time);
  }
}

std::optional<IntervalIndex> SegmentCutter::get_first_open_interval() const {
  if (open_intervals_.empty()) return std::nullopt;
  return open_intervals_.begin()->first;
}

std::vector<Segment> SegmentCutter::cut_segments(IntervalIndex last_index) {
  std::vector<Segment> segments = cut_segments_with_both_forms(last_index);
  for (Segment& segment : segments) segment = select_stored_forms(std::move(segment));
  return segments;
}

std::vector<Segment> SegmentCutter::cut_segments_with_both_forms(IntervalIndex last_index) {
  std::vector<Segment> segments;
  while (!open_intervals_.empty() && open_intervals_.begin()->first <= last_index) {
    const auto entry = open_intervals_.extract(open_intervals_.begin());
    Segment segment = make_segment(entry.key(), entry.mapped());
    if (!segment.frames.empty() || !segment.audio_packets.empty())
      segments.push_back(std::move(segment));
    first_uncut_index_ = entry.key() + 1;
  }
  return segments;
}

SegmentCutter::OpenInterval* SegmentCutter::find_or_open_interval(ClusterTime capture_time) {
  const IntervalIndex index = get_interval_index(capture_time);
  return index >= first_uncut_index_ && index < end_index_ ? &open_intervals_[index] : nullptr;
}

Segment SegmentCutter::make_segment(IntervalIndex index, const OpenInterval& interval) const {
  Segment segment{.key = {stage_, index}};
  for (const auto& [capture_time, streams] : interval.frames) {
    ArchivedFrame longest_prefix;
    for (const auto& [stream_id, slots] : streams) {
      ArchivedFrame prefix(slots.begin(), std::find(slots.begin(), slots.end(), nullptr));
      if (prefix.size() > longest_prefix.size()) longest_prefix = std::move(prefix);
    }
    if (!longest_prefix.empty()) segment.frames.push_back(std::move(longest_prefix));
  }
  for (const auto& [key, packet] : interval.audio_packets) segment.audio_packets.push_back(packet);
  segment.off_air_times.assign(interval.off_air_times.begin(), interval.off_air_times.end());
  return segment;
}

}  // namespace voxcast
