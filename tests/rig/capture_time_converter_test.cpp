#include "rig/capture_time_converter.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(CaptureTimeConverter, NeverUnderstatesAnAgeWhileTheSystemClockIsSlewed) {
  constexpr Duration sensor_latency = 90ms;
  for (const int slew_rate_ppm : {0, 83'333, -83'333}) {
    const auto get_system_time = [&](TimePoint time) {
      return time + 5s +
             std::clamp<Duration>(time - TimePoint(1s), 0s, 1s) * slew_rate_ppm / 1'000'000;
    };
    CaptureTimeConverter converter;
    for (TimePoint capture_time; capture_time < TimePoint(3s); capture_time += 33ms) {
      const TimePoint now = capture_time + sensor_latency;
      const Duration error = capture_time - converter.convert_time({get_system_time(now), now},
                                                                   get_system_time(capture_time));
      EXPECT_GE(error, 0us);
      EXPECT_LE(error, slew_rate_ppm == 0 ? 0ms : 3ms);
    }
  }
}

}  // namespace
}  // namespace voxcast
