#include "archive/segment_cutter.h"

#include <algorithm>
#include <functional>
#include <span>

#include "archive/form_selector.h"

namespace voxcast {
namespace {

bool has_every_form(const EncodedLayer& layer, const EncodedLayer& other) {
  return std::ranges::equal(
      layer.slices, other.slices, [](const EncodedSlice& slice, const EncodedSlice& other_slice) {
        return (!slice.key_payload.empty() || other_slice.key_payload.empty()) &&
               (!slice.delta_payload.empty() || other_slice.delta_payload.empty());
      });
}

// Returns a layer with the forms of both copies. stored may be null.
SharedLayer combine_forms(const SharedLayer& stored, const SharedLayer& added) {
  if (!stored || stored->slices.size() != added->slices.size() || has_every_form(*added, *stored))
    return added;
  if (has_every_form(*stored, *added)) return stored;
  auto layer = std::make_shared<EncodedLayer>(*stored);
  for (std::size_t index = 0; index < layer->slices.size(); ++index) {
    EncodedSlice& slice = layer->slices[index];
    for (const Form form : {Form::Key, Form::Delta}) {
      if (slice.get_payload(form).empty())
        slice.get_payload(form) = added->slices[index].get_payload(form);
    }
    slice.reference_slices |= added->slices[index].reference_slices;
  }
  return layer;
}

ArchivedFrame get_prefix(std::span<const SharedLayer> slots) {
  return {slots.begin(), std::ranges::find(slots, nullptr)};
}

}  // namespace

void SegmentCutter::add_layer(const SharedLayer& layer) {
  const auto& [stream_id, capture_time] = layer->frame_id;
  OpenInterval* interval = find_or_open_interval(capture_time);
  if (interval == nullptr) return;
  if (layer->tile_id == 0) {
    interval->frames[capture_time][stream_id].at(layer->layer_index) = layer;
  } else {
    SharedLayer& slot = interval->tiles[{capture_time, stream_id}].at(layer->layer_index);
    slot = combine_forms(slot, layer);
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
  for (const auto* frames : {&segment.frames, &segment.tiles}) {
    for (const ArchivedFrame& frame : *frames) {
      for (const SharedLayer& layer : frame) add_layer(layer);
    }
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
    ArchivedFrame prefix = get_prefix(slots);
    if (prefix.size() > longest_prefix.size()) longest_prefix = std::move(prefix);
  }
  return longest_prefix;
}

ArchivedFrame SegmentCutter::get_tile(const FrameId& frame_id) const {
  const auto interval = open_intervals_.find(get_interval_index(frame_id.capture_time));
  if (interval == open_intervals_.end()) return {};
  const auto tile = interval->second.tiles.find({frame_id.capture_time, frame_id.stream_id});
  // A tile without layer 1 is never displayed.
  if (tile == interval->second.tiles.end() || !tile->second[1]) return {};
  return get_prefix(tile->second);
}

std::optional<IntervalIndex> SegmentCutter::get_first_open_interval() const {
  if (open_intervals_.empty()) return std::nullopt;
  return open_intervals_.begin()->first;
}

std::vector<Segment> SegmentCutter::cut_segments(IntervalIndex last_index) {
  std::vector<Segment> segments = cut_segments_with_both_forms(last_index);
  std::erase_if(segments, std::not_fn(&Segment::has_base_media));
  for (Segment& segment : segments) segment = select_stored_forms(std::move(segment));
  return segments;
}

std::vector<Segment> SegmentCutter::cut_segments_with_both_forms(IntervalIndex last_index) {
  std::vector<Segment> segments;
  while (!open_intervals_.empty() && open_intervals_.begin()->first <= last_index) {
    const auto& [index, interval] = *open_intervals_.begin();
    Segment segment = make_segment(index, interval);
    if (segment.has_base_media() || !segment.tiles.empty()) segments.push_back(std::move(segment));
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
  for (const auto& [key, slots] : interval.tiles) {
    ArchivedFrame tile = get_tile({key.second, key.first});
    if (!tile.empty()) segment.tiles.push_back(std::move(tile));
  }
  for (const auto& [key, packet] : interval.audio_packets) segment.audio_packets.push_back(packet);
  segment.off_air_times.assign(interval.off_air_times.begin(), interval.off_air_times.end());
  return segment;
}

}  // namespace voxcast
