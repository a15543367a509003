#include "relay/viewers/cpu_governor.h"

#include <cmath>

#include "protocol/viewer_messages.h"

namespace voxcast {
namespace {

// A frame interval: a relay works in one burst for each frame.
constexpr Duration min_sample_duration = 33ms;
// Beyond backlog_threshold, about the viewers' playout delay, one more layer is shed for each
// overload_duration_per_layer of overload. Only the base layer is left after about 150 ms.
constexpr Duration backlog_threshold = 70ms;
constexpr Duration overload_duration_per_layer = 8ms;
// The time between restored layers triples with each overload, up to this limit, and shrinks by a
// sixth each time that it passes without one. An isolated overload thus ends quickly, while a CPU
// quota, which is detectable only when exceeded, is probed slowly.
constexpr Duration max_increase_interval = 500ms;
constexpr double utilization_gain = 0.1;
constexpr double reduced_frame_fraction = 2.0 / 3;

}  // namespace

CpuGovernor::CpuGovernor() : meter_(min_sample_duration), increase_interval_(min_sample_duration) {}

void CpuGovernor::update_layer_limit(TimePoint now, Duration busy_time, int layer_count) {
  const auto sample = meter_.poll_sample(now, busy_time);
  if (!sample || layer_count == 0) return;
  const auto [duration, utilization] = *sample;
  mean_utilization_ = std::lerp(mean_utilization_, utilization, utilization_gain);

  // Layers are shed from the second overloaded sample on, since an isolated stall affects only one.
  // A long sample is judged by its busy time, since it may include the idle time before a stall.
  if (utilization >= overload_utilization || utilization * duration >= backlog_threshold) {
    if (overload_duration_ > 0us) shed_layers(now, duration, layer_count);
    overload_duration_ += duration;
  } else {
    overload_duration_ = {};
    if (mean_utilization_ <= normal_utilization && now >= next_increase_time_) restore_layer(now);
  }
  const auto backlog_layer_count = static_cast<int>(
      std::max(overload_duration_ - backlog_threshold, 0us) / overload_duration_per_layer);
  const int removed_count = shed_layer_count_ + backlog_layer_count;
  level_ = removed_count == 0 ? max_layer_count : layer_count - removed_count;
  rate_fraction_ = std::pow(normal_utilization / overload_utilization, removed_count);
  const double shed_fraction =
      std::min(removed_count, layer_count) / std::max(layer_count - 1.0, 1.0);
  load_ = removed_count == 0 ? std::min(mean_utilization_ / normal_utilization, 0.99)
                             : std::lerp(1.0, RelayLoad::base_only_ratio, shed_fraction);
}

double CpuGovernor::get_frame_fraction() const { return level_ < 1 ? reduced_frame_fraction : 1; }

// Sheds one layer for each min_sample_duration in sample_duration. Utilization saturates at 1, so
// only the duration measures the size of an overload.
void CpuGovernor::shed_layers(TimePoint now, Duration sample_duration, int layer_count) {
  const auto frame_count = static_cast<int>(sample_duration / min_sample_duration);
  shed_layer_count_ = std::min(shed_layer_count_ + frame_count, layer_count - 1);
  increase_interval_ = std::min(3 * increase_interval_, max_increase_interval);
  next_increase_time_ = now + increase_interval_;
}

void CpuGovernor::restore_layer(TimePoint now) {
  shed_layer_count_ = std::max(shed_layer_count_ - 1, 0);
  increase_interval_ = std::max(increase_interval_ * 5 / 6, min_sample_duration);
  next_increase_time_ = now + increase_interval_;
}

}  // namespace voxcast
