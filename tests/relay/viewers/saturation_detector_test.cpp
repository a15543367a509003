#include "relay/viewers/saturation_detector.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(SaturationDetector, AdmitsHellosGraduallyOnceUtilizationIsNormal) {
  SaturationDetector detector;
  TimePoint now;
  Duration busy_time{};
  const auto count_hellos_after = [&](Duration busy_time_per_second) {
    detector.update_utilization(now += 1s, busy_time += busy_time_per_second);
    int count = 0;
    while (count < 1000 && detector.admit_hello()) ++count;
    return count;
  };
  EXPECT_EQ(count_hellos_after(0ms), 1000);
  EXPECT_EQ(count_hellos_after(800ms), 1000);
  EXPECT_EQ(count_hellos_after(950ms), 0);
  EXPECT_EQ(count_hellos_after(800ms), 0);
  EXPECT_EQ(count_hellos_after(600ms), 1);
  EXPECT_EQ(count_hellos_after(800ms), 8);
}

}  // namespace
}  // namespace voxcast
