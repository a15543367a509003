#include "harness/simulator/network/cpu_throttle.h"

#include <gtest/gtest.h>

namespace voxcast::simulation {
namespace {

RunTime spend_packets(CpuThrottle& throttle, RunTime now, int packet_count) {
  while (--packet_count > 0) throttle.spend_packet_time(now);
  return throttle.spend_packet_time(now);
}

TEST(CpuThrottle, RunsABurstAtFullSpeedAndThenStopsForItsOverdraft) {
  CpuThrottle throttle;
  throttle.set_packet_cost(0s, 1ms);
  EXPECT_EQ(spend_packets(throttle, 1s, 100), 1s + 500us);
  EXPECT_EQ(throttle.get_ready_time(1s + 900us), 1s + 900us);
  // The burst cost 100 ms, of which 33.3 ms had carried over.
  EXPECT_EQ(throttle.get_ready_time(1001ms), 1067ms);
  throttle.set_packet_cost(1002ms, 0ns);
  EXPECT_EQ(throttle.get_ready_time(1002ms), 1002ms);
}

TEST(CpuThrottle, LimitsTheMeanRateOfASaturatedProcess) {
  CpuThrottle throttle;
  throttle.set_packet_cost(0s, 100us);
  const RunTime end_time = spend_packets(throttle, 0s, 10'000);
  EXPECT_NEAR(to_seconds(end_time), 1, 0.02);
  EXPECT_EQ(throttle.get_busy_time(end_time), end_time);
}

}  // namespace
}  // namespace voxcast::simulation
