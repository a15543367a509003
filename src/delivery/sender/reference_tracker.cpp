#include "delivery/sender/reference_tracker.h"

#include <bit>

#include "delivery/frame_store.h"
#include "delivery/sender/link_state.h"

namespace voxcast {

void ReferenceTracker::add_frame(const DecodedUnits& units, std::uint32_t delta_layer_mask,
                                 std::optional<ClusterTime> report_time) {
  const ClusterTime capture_time = report_time.value_or(units.frame_id.capture_time);
  while (!frames_.empty() && abs(capture_time - frames_.front().capture_time) > max_backbone_age)
    frames_.pop_front();
  frames_.push_back({capture_time, delta_layer_mask});
  reference_ = units;
}

bool ReferenceTracker::has_recent_loss() const {
  return !frames_.empty() && frames_.back().capture_time < loss_time_ + link_memory;
}

void ReferenceTracker::reduce_frame(const ReducedFrame& frame) {
  auto index = frames_.get_end_index();
  while (frames_.contains(index - 1) && frames_[index - 1].capture_time > frame.capture_time)
    --index;
  if (frames_.contains(index - 1)) loss_time_ = frames_.back().capture_time;
  int intact_layer_count = frame.intact_layer_count;
  for (; frames_.contains(index) && intact_layer_count < max_layer_count; ++index) {
    intact_layer_count += std::countr_zero(frames_[index].delta_layer_mask >> intact_layer_count);
  }
  for (int layer_index = intact_layer_count; layer_index < max_layer_count; ++layer_index) {
    reference_.slices[layer_index] = 0;
  }
  // A delta form without reference slices still requires that its reference frame was decoded.
  if (intact_layer_count == 0) reference_ = {};
}

}  // namespace voxcast
