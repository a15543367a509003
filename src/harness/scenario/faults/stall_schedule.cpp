#include "harness/scenario/faults/stall_schedule.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr double median_burst_ms = 4;
constexpr double burst_sigma = 1.164;  // Gives a p99 of 60 ms.
constexpr double max_burst_ms = 120;
constexpr double mean_burst_ms = 7.775;  // Of that capped log-normal distribution.
// The mean gap of a smaller fraction is over a day, and could overflow a RunTime.
constexpr double min_fraction = 1e-8;

}  // namespace

StallSchedule::StallSchedule(std::span<const CpuStall> stalls) {
  for (const CpuStall& stall : stalls) {
    if (stall.fraction < min_fraction) continue;
    sources_.push_back({stall.fraction, Random(stall.seed), {stall.start_time, stall.start_time}});
    sources_.back().draw_next_burst();
  }
}

Interval StallSchedule::find_next_burst(RunTime time) {
  Interval next_burst{infinite_run_time};
  for (Source& source : sources_) {
    while (source.burst.end <= time) source.draw_next_burst();
    if (source.burst.begin < next_burst.begin) next_burst = source.burst;
  }
  return next_burst;
}

void StallSchedule::Source::draw_next_burst() {
  const double gap_ms = random.draw_exponential(mean_burst_ms * (1 / fraction - 1));
  const double length_ms = median_burst_ms * std::exp(random.draw_normal(0, burst_sigma));
  burst.begin = burst.end + from_milliseconds(gap_ms);
  burst.end = burst.begin + from_milliseconds(std::min(length_ms, max_burst_ms));
}

}  // namespace voxcast
