#include "delivery/sender/reference_tracker.h"

#include <bit>
#include <utility>

namespace voxcast {
namespace {

constexpr std::size_t max_tracked_frame_count = 64;

constexpr double loss_count_decay = 0.99;  // Per frame.
constexpr double max_reliable_loss_count = 3.0;
constexpr double max_loss_count = 4.0;  // Deltas resume 1 s after the last loss.

}  // namespace

void ReferenceTracker::add_frame(const DecodedUnits& units, std::uint32_t delta_layer_mask) {
  if (frames_.size() == max_tracked_frame_count) frames_.pop_front();
  frames_.push_back({units.frame_id.capture_time, delta_layer_mask});
  reference_ = units;
  recent_loss_count_ *= loss_count_decay;
}

bool ReferenceTracker::is_chain_unreliable() const {
  return recent_loss_count_ > max_reliable_loss_count;
}

void ReferenceTracker::reduce_frame(const ReducedFrame& frame) {
  auto index = frames_.get_end_index();
  while (frames_.contains(index - 1) && frames_[index - 1].capture_time > frame.capture_time)
    --index;
  if (frames_.contains(index - 1) && !std::exchange(frames_[index - 1].is_reduced, true))
    recent_loss_count_ = std::min(recent_loss_count_ + 1, max_loss_count);
  int intact_layer_count = frame.intact_layer_count;
  for (; frames_.contains(index) && intact_layer_count < max_layer_count; ++index) {
    intact_layer_count += std::countr_zero(frames_[index].delta_layer_mask >> intact_layer_count);
    frames_[index].is_reduced |= intact_layer_count < max_layer_count;
  }
  for (int layer_index = intact_layer_count; layer_index < max_layer_count; ++layer_index) {
    reference_.slices[layer_index] = 0;
  }
  // A delta form without reference slices still requires that its reference frame was decoded.
  if (intact_layer_count == 0) reference_ = {};
}

}  // namespace voxcast
