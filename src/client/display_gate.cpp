#include "client/display_gate.h"

#include <algorithm>
#include <span>

#include "codec/frame_units.h"

namespace voxcast {
namespace {

// An encoder stamps a frame with the earliest of the rig images that it received in time, so two
// encoders may stamp one capture differently. This is 3/4 of a frame interval at 30 fps.
constexpr Duration max_stream_timestamp_skew = 25ms;

bool is_later_capture(const FrameId& frame, const FrameId& previous) {
  const Duration skew = frame.stream_id == previous.stream_id ? 0us : max_stream_timestamp_skew;
  return frame.capture_time > previous.capture_time + skew;
}

// Returns the latest time at which frame may be selected.
TimePoint get_deadline(const ScheduledFrame& frame, Duration display_lead = {}) {
  if (!frame.is_live) return no_timeout;
  const TimePoint earliest_capture_time = frame.local_capture_time - frame.clock_error;
  return earliest_capture_time + max_frame_age - rig_clock_margin -
         std::max(display_lead, min_display_lead);
}

// Accepting one such frame would block every frame captured before its timestamp.
bool is_from_future(const ScheduledFrame& frame, TimePoint now) {
  return frame.is_live && frame.local_capture_time - frame.clock_error > now + display_margin;
}

ScheduledFrame describe_stream(const FrameUnits& stream) {
  ScheduledFrame frame{.frame_id = stream.frame_id, .reference_time = stream.reference_time};
  for (const FrameUnit& unit : stream.units) {
    frame.layer_count = static_cast<std::uint8_t>(unit.layer_index + 1);
    frame.decoded_slices[unit.layer_index] |= get_slice_bit(unit.slice_index);
    if (unit.form == Form::Delta) frame.reference_slices[unit.layer_index] |= unit.reference_slices;
  }
  frame.complete_layer_count =
      frame.layer_count - std::ranges::any_of(frame.decoded_slices, [&](SliceMask slices) {
        return slices != 0 && (slices & ~frame.decoded_slices[frame.layer_count - 1]) != 0;
      });
  return frame;
}

}  // namespace

ScheduledFrame describe_frame(const FrameUnits& frame) {
  ScheduledFrame description = describe_stream(frame);
  description.point_count = static_cast<std::uint32_t>(get_max_point_count(frame));
  description.upsampling_depths = frame.upsampling_depths;
  if (frame.tiles.empty()) return description;
  int min_layer_count = max_layer_count;
  for (const FrameUnits& tile : frame.tiles) {
    const ScheduledFrame stream = describe_stream(tile);
    description.layer_count = std::max(description.layer_count, stream.layer_count);
    min_layer_count = std::min<int>(min_layer_count, stream.complete_layer_count);
  }
  description.complete_layer_count =
      description.layer_count - (min_layer_count < description.layer_count);
  return description;
}

bool DisplayGate::add_frame(TimePoint now, const ScheduledFrame& frame) {
  if (!reference_chain_.extend_chain(frame) || !frame.has_tile_references) return false;
  if (frame.seek_count != seek_count_) {
    seek_count_ = frame.seek_count;
    pending_count_ = 0;
    newest_id_ = {.capture_time = ClusterTime::min()};
  }
  if (!is_later_capture(frame.frame_id, newest_id_)) return false;
  if (frame.playout_time > frame.local_capture_time + max_frame_age) return false;  // Hidden.
  if (is_from_future(frame, now) || now > get_deadline(frame)) return false;
  if (pending_count_ == capacity) {
    if (get_next_playout_time() > now) return false;
    remove_oldest_frames(1);  // The display is slow or has stopped.
  }
  ScheduledFrame& pending = pending_[pending_count_++];
  pending = frame;
  pending.playout_time = std::min(frame.playout_time, get_deadline(frame) - max_refresh_wait);
  newest_id_ = frame.frame_id;
  return true;
}

std::optional<ScheduledFrame> DisplayGate::select_frame(TimePoint now, Duration display_lead) {
  const TimePoint display_time = now + display_lead;
  std::size_t due_count = 0;
  while (due_count < pending_count_ && pending_[due_count].playout_time <= display_time) {
    ++due_count;
  }
  if (due_count == 0) return std::nullopt;
  const ScheduledFrame frame = pending_[due_count - 1];
  remove_oldest_frames(due_count);
  if (now > get_deadline(frame, display_lead)) return std::nullopt;
  return frame;
}

bool DisplayGate::is_pending(ClusterTime capture_time) const {
  return std::ranges::any_of(std::span(pending_).first(pending_count_), [&](const auto& frame) {
    return frame.frame_id.capture_time == capture_time;
  });
}

TimePoint DisplayGate::get_next_playout_time() const {
  return pending_count_ == 0 ? no_timeout : pending_.front().playout_time;
}

void DisplayGate::remove_oldest_frames(std::size_t count) {
  std::copy(pending_.begin() + count, pending_.begin() + pending_count_, pending_.begin());
  pending_count_ -= count;
}

// A frame with a missing reference is no reference itself, so the whole chain is checked.
bool ReferenceChain::extend_chain(const ScheduledFrame& frame) {
  const bool has_reference_frame =
      frame_id == FrameId{frame.frame_id.stream_id, frame.reference_time};
  bool is_complete = frame.decoded_slices[0] != 0;
  for (int layer_index = 0; layer_index < max_layer_count; ++layer_index) {
    const SliceMask available = has_reference_frame ? slices[layer_index] : 0;
    if ((frame.reference_slices[layer_index] & ~available) != 0) is_complete = false;
  }
  frame_id = frame.frame_id;
  slices = is_complete ? frame.decoded_slices : DecodedSlices{};
  return is_complete;
}

// A decoder keeps only the tiles of its last frame.
bool TileReferenceChain::extend_chains(const FrameUnits& frame) {
  bool is_complete = true;
  next_chains_.clear();
  for (const FrameUnits& tile : frame.tiles) {
    const auto match =
        std::ranges::find(chains_, tile.frame_id.stream_id,
                          [](const ReferenceChain& chain) { return chain.frame_id.stream_id; });
    next_chains_.push_back(match != chains_.end() ? *match : ReferenceChain());
    is_complete &= next_chains_.back().extend_chain(describe_stream(tile));
  }
  chains_.swap(next_chains_);
  return is_complete;
}

}  // namespace voxcast
