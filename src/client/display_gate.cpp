#include "client/display_gate.h"

#include <algorithm>
#include <span>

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
  const TimePoint earliest_capture_time = frame.local_capture_time - frame.clock_error;
  return earliest_capture_time + max_frame_age - rig_clock_margin -
         std::max(display_lead, min_display_lead);
}

// Accepting one such frame would block every frame captured before its timestamp.
bool is_from_future(const ScheduledFrame& frame, TimePoint now) {
  return frame.local_capture_time - frame.clock_error > now + display_margin;
}

}  // namespace

bool DisplayGate::add_frame(TimePoint now, const ScheduledFrame& frame) {
  if (!extend_reference_chain(frame)) return false;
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
bool DisplayGate::extend_reference_chain(const ScheduledFrame& frame) {
  const bool has_reference_frame =
      reference_id_ == FrameId{frame.frame_id.stream_id, frame.reference_time};
  bool is_complete = frame.decoded_slices[0] != 0;
  for (int layer_index = 0; layer_index < max_layer_count; ++layer_index) {
    const SliceMask available = has_reference_frame ? reference_slices_[layer_index] : 0;
    if ((frame.reference_slices[layer_index] & ~available) != 0) is_complete = false;
  }
  reference_id_ = frame.frame_id;
  reference_slices_ = is_complete ? frame.decoded_slices : DecodedSlices{};
  return is_complete;
}

}  // namespace voxcast
