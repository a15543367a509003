// A time service corrects a wall clock by changing the rate of CLOCK_BOOTTIME too.
#include "harness/simulator/clock_error_fixture.h"
#include "runtime/slew_limiter.h"

namespace voxcast {
namespace {

struct ClockSlewTest : ClockErrorFixture {
  ClockSlewTest() : ClockErrorFixture(true, true) {}

  // The relay's clock catches up for 10 s, while the delay to the viewer grows from 250 to 370 ms.
  double measure_max_age_ms_during_slew(int slew_rate_ppm) {
    constexpr Duration step_interval = 5ms;
    constexpr int step_count = 2000;
    const Duration correction = step_interval * slew_rate_ppm / 1'000'000;
    wall_clock_errors["relay-0"] = -correction * step_count;
    start_cluster(1, 1);
    measure_ages(3s);
    double highest_age_ms = 0;
    VirtualNetwork::Host& relay = network.get_host("relay-0");
    const Duration initial_offset = relay.clock_offset;
    SlewLimiter limiter;  // As in get_monotonic_time().
    for (int step_index = 0; step_index < step_count; ++step_index) {
      extra_delays[{"relay-0", "viewer"}] = 250ms + step_index * 60us;
      const TimePoint hardware_time(network.get_time() + initial_offset);
      relay.clock_offset =
          initial_offset +
          (limiter.limit_time(hardware_time + step_index * correction, hardware_time) -
           hardware_time);
      wall_clock_errors["relay-0"] += correction;
      highest_age_ms = std::max(highest_age_ms, measure_max_age_ms(step_interval));
    }
    return highest_age_ms;
  }
};

TEST_F(ClockSlewTest, ALowSlewRateDisplaysNoLateFrame) {
  const double age_ms = measure_max_age_ms_during_slew(200);
  EXPECT_GT(age_ms, 350);
  EXPECT_LE(age_ms, max_age_ms);
}

TEST_F(ClockSlewTest, TheDefaultSlewRateOfChronyDisplaysNoLateFrame) {
  const double age_ms = measure_max_age_ms_during_slew(83'333);
  EXPECT_GT(age_ms, 350);
  EXPECT_LE(age_ms, max_age_ms);
}

}  // namespace
}  // namespace voxcast
