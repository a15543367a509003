#pragma once

#include <map>

#include "core/time.h"

namespace voxcast {

// Weighted durations, rounded to bucket_width. The mean is exact.
class DurationHistogram {
 public:
  static constexpr Duration bucket_width = 100us;

  // duration is not negative.
  void add_duration(Duration duration, double weight = 1) {
    weights_[(duration + bucket_width / 2) / bucket_width * bucket_width] += weight;
    total_weight_ += weight;
    sum_seconds_ += weight * to_seconds(duration);
  }

  void merge_from(const DurationHistogram& other) {
    for (const auto& [duration, weight] : other.weights_) weights_[duration] += weight;
    total_weight_ += other.total_weight_;
    sum_seconds_ += other.sum_seconds_;
  }

  bool is_empty() const { return weights_.empty(); }
  const std::map<Duration, double>& get_weights() const { return weights_; }
  double get_total_weight() const { return total_weight_; }
  double get_sum_seconds() const { return sum_seconds_; }
  // These two return 0 if the histogram is empty.
  Duration get_mean() const {
    return is_empty() ? 0us : from_seconds(sum_seconds_ / total_weight_);
  }
  // By nearest rank.
  Duration get_percentile(double percent) const {
    double cumulative_weight = 0;
    for (const auto& [duration, weight] : weights_) {
      cumulative_weight += weight;
      if (100 * cumulative_weight >= percent * total_weight_) return duration;
    }
    return is_empty() ? 0us : weights_.rbegin()->first;
  }

 private:
  std::map<Duration, double> weights_;
  double total_weight_ = 0;
  double sum_seconds_ = 0;
};

}  // namespace voxcast
