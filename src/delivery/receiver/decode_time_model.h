#pragma once

#include <cstdint>

#include "core/time.h"

namespace voxcast {

// Learns how fast this viewer decodes, in cost (get_decode_cost) per unit of time. One outlier,
// as after a preemption, hardly moves the estimate; two in a row replace it.
class DecodeTimeModel {
 public:
  void add_sample(double cost, Duration duration);

  // Returns zero before the first sample.
  Duration predict_duration(double cost) const;
  // Returns the cost that decodes within duration; infinity before the first sample.
  double get_max_cost(Duration duration) const;
  // The same if the last frame was a slow outlier, and the next one is as slow.
  double get_safe_cost(Duration duration) const;
  // Returns how early to decode a frame, so that a decode slower than predicted is still in time.
  Duration get_lead_time() const;
  // As ViewerReport::decode_rate.
  std::uint32_t get_decode_rate() const;

 private:
  double get_seconds_per_cost() const { return cost_sum_ > 0 ? seconds_sum_ / cost_sum_ : 0; }

  // Exponentially weighted sums, so a small frame with its large fixed overhead counts little.
  double cost_sum_ = 0;
  double seconds_sum_ = 0;
  double previous_outlier_ = 0;  // Seconds per cost of the last frame; 0 unless it was an outlier.
  double peak_overrun_seconds_ = 0;  // Beyond the prediction.
};

}  // namespace voxcast
