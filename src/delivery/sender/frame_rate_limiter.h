#pragma once

#include <cstdint>
#include <limits>
#include <optional>

#include "core/time.h"

namespace voxcast {

// What the base layers of one viewer cost, and may cost.
struct BaseLayerLoad {
  double base_layer_size = 0;  // Mean payload bytes.
  Duration frame_interval{};
  double rate_limit = std::numeric_limits<double>::infinity();  // Wire bytes per second.
  bool is_link_saturated = false;
  std::uint64_t sent_size = 0;  // All wire bytes sent to the viewer so far.
};

// Skips frames evenly while even the base layers exceed a relay's rate limit; otherwise its
// bottleneck would drop a packet from most frames of every viewer. It also skips frames on a
// saturated link, whose queue the base layers alone might keep full.
class FrameRateLimiter {
 public:
  // phase is in [0, 1). Viewers with different phases skip different frames.
  explicit FrameRateLimiter(double phase) : frame_credit_(phase) {}

  // Call once per frame. Returns false if the frame must be skipped.
  bool admit_frame(const BaseLayerLoad& load);

 private:
  double frame_credit_;
  std::optional<double> counted_size_;  // The wire bytes that frame_credit_ accounts for.
};

// True if load.rate_limit is below the lowest frame rate that FrameRateLimiter admits.
bool is_below_min_frame_rate(const BaseLayerLoad& load);

}  // namespace voxcast
