#include "delivery/sender/frame_rate_limiter.h"

#include <algorithm>
#include <utility>

#include "delivery/sender/wire_rate.h"

namespace voxcast {
namespace {

constexpr double saturated_frame_fraction = 2.0 / 3;  // Also at a rate limit of 0.
constexpr double min_frame_fraction = 0.57;           // 17 of 30 frames; P5 is checked at 15.

}  // namespace

bool FrameRateLimiter::admit_frame(const BaseLayerLoad& load) {
  const double base_size = std::max(load.base_layer_size / payload_fraction, 1.0);
  const double interval_seconds = to_seconds(load.frame_interval);
  double fraction = load.rate_limit == 0 || load.is_link_saturated ? saturated_frame_fraction : 1;
  if (load.rate_limit > 0 &&
      (load.rate_limit - fixed_overhead_rate) * interval_seconds < base_size) {
    // Audio, headers and repairs count too. Repairs beyond the limit would sustain their own cause.
    const auto sent_size = static_cast<double>(load.sent_size);
    const double other_size =
        sent_size - std::exchange(counted_size_, sent_size).value_or(sent_size);
    fraction = std::clamp((load.rate_limit * interval_seconds - other_size) / base_size,
                          min_frame_fraction, fraction);
  } else {
    counted_size_.reset();
  }
  frame_credit_ += fraction;
  if (frame_credit_ < 1) return false;
  --frame_credit_;
  if (counted_size_) *counted_size_ += base_size;
  return true;
}

bool is_below_min_frame_rate(const BaseLayerLoad& load) {
  return load.rate_limit <
         to_wire_rate(min_frame_fraction * load.base_layer_size, load.frame_interval);
}

}  // namespace voxcast
