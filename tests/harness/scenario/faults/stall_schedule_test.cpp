#include "harness/scenario/faults/stall_schedule.h"

#include <algorithm>

#include <gtest/gtest.h>

namespace voxcast {
namespace {

constexpr Duration test_duration = 2000s;

// Returns the stopped time that each burst adds.
std::vector<double> draw_lengths_ms(const std::vector<CpuStall>& stalls) {
  StallSchedule schedule(stalls);
  std::vector<double> lengths_ms;
  for (RunTime time{};;) {
    const Interval burst = schedule.find_next_burst(time);
    if (burst.begin >= test_duration) return lengths_ms;
    lengths_ms.push_back(to_milliseconds(burst.end - std::max(time, burst.begin)));
    time = burst.end;
  }
}

double measure_fraction(const std::vector<CpuStall>& stalls) {
  double total_ms = 0;
  for (const double length_ms : draw_lengths_ms(stalls)) total_ms += length_ms;
  return total_ms / to_milliseconds(test_duration);
}

TEST(StallSchedule, StopsANodeForItsFractionOfTheTime) {
  for (const double fraction : {0.0, 0.05, 0.5, 1.0})
    EXPECT_NEAR(measure_fraction({{.fraction = fraction}}), fraction, 0.05 * fraction);
}

TEST(StallSchedule, BurstsAreLogNormalAndCapped) {
  std::vector<double> lengths_ms = draw_lengths_ms({{.fraction = 0.5}});
  std::ranges::sort(lengths_ms);
  EXPECT_NEAR(lengths_ms[lengths_ms.size() / 2], 4, 0.1);
  EXPECT_NEAR(lengths_ms[lengths_ms.size() * 99 / 100], 60, 3);
  EXPECT_EQ(lengths_ms.back(), 120);
}

TEST(StallSchedule, OverlappingEventsStallIndependently) {
  EXPECT_NEAR(measure_fraction({{.fraction = 0.5, .seed = 1}, {.fraction = 0.5, .seed = 2}}), 0.75,
              0.02);
}

}  // namespace
}  // namespace voxcast
