#include "relay/viewers/cpu_governor.h"

#include <utility>

namespace voxcast {
namespace {

// A frame interval: a relay works in one burst for each frame.
constexpr Duration min_sample_duration = 33ms;
constexpr double overload_utilization = 0.9;
// Another layer adds up to a third of the work.
constexpr double max_increase_utilization = 0.7;
// An overload that outlasts the viewers' playout delay sheds further layers until its backlog has
// drained. Only the base layer is left after about 150 ms.
constexpr Duration harmless_overload_duration = 70ms;
constexpr Duration overload_duration_per_layer = 8ms;
// A CPU quota shows only when it is exceeded, so the first increases are slow. Each one that causes
// no overload shortens the interval by a sixth.
constexpr Duration initial_increase_interval = 500ms;
constexpr int saturated_level = 2;

}  // namespace

CpuGovernor::CpuGovernor() : meter_(min_sample_duration) {}

void CpuGovernor::update_layer_limit(TimePoint now, Duration busy_time, int layer_count) {
  const auto sample = meter_.poll_sample(now, [&] { return busy_time; });
  if (!sample || layer_count == 0) return;
  const auto [duration, utilization] = *sample;

  update_shed_layer_count(now, utilization, layer_count);
  overload_duration_ = utilization >= overload_utilization ? overload_duration_ + duration : 0us;
  const auto backlog_layer_count = static_cast<int>(
      std::max(overload_duration_ - harmless_overload_duration, 0us) / overload_duration_per_layer);
  const int removed_count = shed_layer_count_ + backlog_layer_count;
  level_ = removed_count == 0 ? max_layer_count : layer_count - removed_count;
}

bool CpuGovernor::is_saturated() const { return level_ <= saturated_level; }

// Utilization does not show how large an overload is, but a larger one lasts for more samples. A
// single stall falls within one sample, and says nothing about capacity.
void CpuGovernor::update_shed_layer_count(TimePoint now, double utilization, int layer_count) {
  if (utilization >= overload_utilization && overload_duration_ > 0us) {
    shed_layer_count_ = std::min(shed_layer_count_ + 1, layer_count - 1);
    increase_interval_ = initial_increase_interval;
  }
  if (utilization > max_increase_utilization) next_increase_time_ = now + increase_interval_;
  if (shed_layer_count_ == 0 || now < next_increase_time_) return;
  --shed_layer_count_;
  increase_interval_ = increase_interval_ * 5 / 6;
  next_increase_time_ = now + increase_interval_;
}

}  // namespace voxcast
