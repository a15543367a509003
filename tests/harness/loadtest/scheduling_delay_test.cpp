#include "harness/loadtest/scheduling_delay.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(TickTimer, CountsEveryTickThatAStallSkipped) {
  TickTimer timer(TimePoint(), 1ms);
  EXPECT_EQ(timer.get_delays().get_percentile(0.99), 0us);
  for (int index = 0; index < 970; ++index) timer.handle_tick(timer.get_next_tick_time() + 120us);
  EXPECT_EQ(timer.get_delays().get_percentile(0.99), 150us);

  timer.handle_tick(timer.get_next_tick_time() + 29ms);
  EXPECT_EQ(timer.get_delays().get_percentile(0.99), 19050us);
  EXPECT_EQ(timer.get_delays().get_percentile(1), 29050us);
}

}  // namespace
}  // namespace voxcast
