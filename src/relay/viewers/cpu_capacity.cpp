#include "relay/viewers/cpu_capacity.h"

#include <cmath>

namespace voxcast {
namespace {

// For each sample, however long: one pause of the process is no measure of its capacity.
constexpr double mean_gain = 0.1;
// A thread's fixed work would make its first streams look expensive, so the estimate starts from
// this many of a typical utilization.
constexpr double prior_stream_count = 200;
constexpr double prior_stream_utilization = 0.0004;
// A thread that is busy with fewer streams has other work, or lacks a CPU. It refuses viewers only
// once it has shed all detail.
constexpr double min_capacity = 100;

}  // namespace

void CpuCapacity::update_cost(TimePoint now, Duration busy_time, std::size_t stream_count,
                              bool is_shedding) {
  const auto sample = meter_.poll_sample(now, busy_time);
  if (!sample) return;
  // Full detail would then need more than the thread uses.
  const double utilization = std::max(sample->utilization, is_shedding ? normal_utilization : 0);
  mean_utilization_ = std::lerp(mean_utilization_, utilization, mean_gain);
  mean_stream_count_ = std::lerp(mean_stream_count_, static_cast<double>(stream_count), mean_gain);
}

std::size_t CpuCapacity::count_spare_streams(std::size_t stream_count) const {
  const double stream_utilization =
      (mean_utilization_ + prior_stream_count * prior_stream_utilization) /
      (mean_stream_count_ + prior_stream_count);
  const double capacity =
      std::max(mean_stream_count_ + (target_utilization - mean_utilization_) / stream_utilization,
               min_capacity);
  return static_cast<std::size_t>(std::max(capacity - static_cast<double>(stream_count), 0.0));
}

}  // namespace voxcast
