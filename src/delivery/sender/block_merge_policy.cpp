#include "delivery/sender/block_merge_policy.h"

#include "delivery/wire/media_feedback.h"
#include "delivery/wire/media_packet.h"

namespace voxcast {
namespace {

constexpr Duration merge_delay = 2s;  // After the last large frame or sign of congestion.
// With fewer packets in each frame, one burst of lost packets would be a long freeze.
constexpr double min_merged_fragment_count = 3;

}  // namespace

void BlockMergePolicy::add_frame(TimePoint now, double frame_size, bool is_congested) {
  const double fragment_count = frame_size / fragment_size;
  has_mergeable_size_ = fragment_count >= min_merged_fragment_count &&
                        (merges_large_frames || fragment_count < max_small_block_fragment_count);
  if (is_congested) congestion_end_time_ = now + merge_delay;
  if (!has_mergeable_size_ || is_congested || merge_time_ == no_timeout)
    merge_time_ = now + merge_delay;
}

}  // namespace voxcast
