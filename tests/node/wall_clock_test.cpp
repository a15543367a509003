#include "node/wall_clock.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(KernelClockState, CountsTheMaximumErrorAndThePendingOffset) {
  const auto get_error_ms = [](const timex& state) {
    return to_milliseconds(interpret_kernel_clock_state(state, TIME_OK).value_or(1h));
  };
  EXPECT_NEAR(get_error_ms({.maxerror = 1500}), 2, 0.01);
  EXPECT_NEAR(get_error_ms({.offset = -3000, .maxerror = 1500, .esterror = 9, .status = STA_PLL}),
              5, 0.01);
  EXPECT_NEAR(get_error_ms({.offset = 3'000'000, .maxerror = 1500, .status = STA_NANO}), 5, 0.01);
}

TEST(KernelClockState, HasNoErrorWithoutAServiceThatStatesOne) {
  EXPECT_FALSE(interpret_kernel_clock_state({.status = STA_UNSYNC}, TIME_ERROR));
  EXPECT_FALSE(interpret_kernel_clock_state({}, TIME_OOP)) << "leap second";
  EXPECT_FALSE(interpret_kernel_clock_state({}, -1)) << "failed call";
  EXPECT_FALSE(interpret_kernel_clock_state({.status = STA_PLL | STA_NANO}, TIME_OK)) << "SNTP";
}

TEST(TimeServiceOptions, FollowTheSettings) {
  EXPECT_FALSE(make_time_service_options({.time_service = "none"}).read_utc_offset);
  const TimeServiceOptions options = make_time_service_options({.time_service_error_ms = 3});
  const OffsetRange range = options.read_utc_offset().value_or(OffsetRange{});
  EXPECT_GE(range.get_width(), 6ms);
  EXPECT_TRUE(intersect_ranges(range, read_wall_clock_offset()));
  EXPECT_EQ(options.clock_id, make_time_service_options({.name = "other"}).clock_id);
  EXPECT_NE(options.clock_id, make_time_service_options({.clock_name = "other"}).clock_id);
}

}  // namespace
}  // namespace voxcast
