#include "replay/gap_report.h"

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
  const std::vector<MissingRun> runs = counter.list_missing_runs();
  ASSERT_EQ(runs.size(), 2U);
  for (const MissingRun& run : runs) EXPECT_EQ(run.count, 3U);
}

}  // namespace
}  // namespace voxcast
