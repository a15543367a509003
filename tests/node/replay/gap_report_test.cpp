#include "node/replay/gap_report.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(MissingFrameCounter, FollowsAChangeOfTheFrameRate) {
  MissingFrameCounter counter;
  ClusterTime time;
  for (const auto& [frame_count, interval] : {std::pair(400, 33ms), std::pair(200, 66ms)}) {
    for (int index = 0; index < frame_count; ++index) {
      time += interval;
      if (index < 100 || index > 102) counter.add_frame(time);
    }
  }
  EXPECT_EQ(counter.count_missing_frames(), 6U);
}

}  // namespace
}  // namespace voxcast
