#include "relay/viewers/cpu_capacity.h"

#include <gtest/gtest.h>

#include "support/expected_failure.h"

namespace voxcast {
namespace {

// A thread with a fixed utilization of 5%, in front of a crowd that takes every spare stream.
struct CpuCapacityTest : testing::Test {
  void run_for(Duration duration, double stream_utilization, bool is_shedding = false) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      const double utilization = 0.05 + stream_utilization * static_cast<double>(stream_count);
      busy_time += from_seconds(0.1 * std::min(utilization, 1.0));
      capacity.update_cost(now += 100ms, busy_time, stream_count, is_shedding);
      stream_count += std::min(capacity.count_spare_streams(stream_count), arrival_count);
    }
  }

  CpuCapacity capacity;
  TimePoint now;
  Duration busy_time{};
  std::size_t stream_count = 0;
  std::size_t arrival_count = 100;  // In each 100 ms.
};

TEST_F(CpuCapacityTest, StormFillsAThreadToItsTargetAtAnyCost) {
  for (const double stream_utilization : {0.0003, 0.0008, 0.002}) {
    capacity = {};
    stream_count = static_cast<std::size_t>(0.3 / stream_utilization);
    arrival_count = 0;
    run_for(5s, stream_utilization);
    arrival_count = 100;
    run_for(10s, stream_utilization);
    const double utilization = 0.05 + stream_utilization * static_cast<double>(stream_count);
    EXPECT_GT(utilization, CpuCapacity::target_utilization - 0.01) << stream_utilization;
    EXPECT_LT(utilization, overload_utilization) << stream_utilization;
  }
}

// A stream without media costs only its keepalives, here a fortieth of a live one.
TEST_F(CpuCapacityTest, AnAudienceThatJoinsOffAirFitsOnceTheStageIsLive) {
  constexpr double live_stream_utilization = 0.0008;
  run_for(5s, live_stream_utilization / 40);
  VOXCAST_EXPECT_FAILURE("CPU-1", [&] {
    EXPECT_LT(live_stream_utilization * static_cast<double>(stream_count), overload_utilization);
  });
}

TEST_F(CpuCapacityTest, SheddingMakesNoRoomAndOnePauseTakesLittle) {
  stream_count = 300;
  arrival_count = 0;
  run_for(5s, 0.0008);
  capacity.update_cost(now += 10s, busy_time += 10s, stream_count, true);
  EXPECT_GT(capacity.count_spare_streams(stream_count), 200U);
  run_for(5s, 0.0008, true);
  EXPECT_EQ(capacity.count_spare_streams(stream_count), 0U);
}

TEST_F(CpuCapacityTest, ThreadThatIsBusyWithOtherWorkStillTakesAFewViewers) {
  run_for(5s, 1);
  EXPECT_GT(capacity.count_spare_streams(20), 0U);
}

}  // namespace
}  // namespace voxcast
