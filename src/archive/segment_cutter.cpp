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

void SegmentCutter::add_stamp(const StageStamp& stamp) {
  if (OpenInterval* interval = find_or_open_interval(stamp.time))
    voxcast::add_stamp(interval->stamps, stamp);
}

void SegmentCutter::add_segment(const Segment& segment) {
  for (const ArchivedFrame& frame : segment.frames) {
    for (const SharedLayer& layer : frame) add_layer(layer);
  }
  for (const AudioPacket& packet : segment.audio_packets) add_audio(packet);
  for (const ClusterTime time : segment.off_air_times) mark_off_air(time);
  for (const StageStamp& stamp : segment.stamps) add_stamp(stamp);
}

ArchivedFrame SegmentCutter::get_frame(ClusterTime capture_time) const {
  const auto interval = open_intervals_.find(get_interval_index(capture_time));
  if (interval == open_intervals_.end() || !interval->second.frames.contains(capture_time))
    return {};
  ArchivedFrame longest_prefix;
  for (const auto& [stream_id, slots] : interval->second.frames.at(capture_time)) {
    ArchivedFrame prefix(slots.begin(), std::find(slots.begin(), slots.end(), nullptr));
    if (prefix.size() > longest_prefix.size()) longest_prefix = std::move(prefix);
  }
  return longest_prefix;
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
    const auto& [index, interval] = *open_intervals_.begin();
    Segment segment = make_segment(index, interval);
    if (!segment.frames.empty() || !segment.audio_packets.empty())
      segments.push_back(std::move(segment));
    first_uncut_index_ = index + 1;
    open_intervals_.erase(open_intervals_.begin());
  }
  return segments;
}

SegmentCutter::OpenInterval* SegmentCutter::find_or_open_interval(ClusterTime capture_time) {
  const IntervalIndex index = get_interval_index(capture_time);
  return accepts_interval(index) ? &open_intervals_[index] : nullptr;
}

Segment SegmentCutter::make_segment(IntervalIndex index, const OpenInterval& interval) const {
  Segment segment{.key = {stage_, index}, .stamps = interval.stamps};
  for (const auto& [capture_time, streams] : interval.frames) {
    ArchivedFrame frame = get_frame(capture_time);
    if (!frame.empty()) segment.frames.push_back(std::move(frame));
  }
  for (const auto& [key, packet] : interval.audio_packets) segment.audio_packets.push_back(packet);
  segment.off_air_times.assign(interval.off_air_times.begin(), interval.off_air_times.end());
  return segment;
}

}  // namespace voxcast
