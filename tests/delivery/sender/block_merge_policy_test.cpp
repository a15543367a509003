#include "delivery/sender/block_merge_policy.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

constexpr double small_frame_size = 6000;

TEST(BlockMergePolicy, MergesSmallFramesTwoSecondsAfterTheStartOrCongestion) {
  BlockMergePolicy policy;
  policy.add_frame(TimePoint(0s), small_frame_size, false);
  policy.add_frame(TimePoint(1s), small_frame_size, false);
  EXPECT_FALSE(policy.should_merge_blocks(TimePoint(1999ms)));
  EXPECT_TRUE(policy.should_merge_blocks(TimePoint(2s)));
  policy.add_frame(TimePoint(3s), small_frame_size, true);
  EXPECT_FALSE(policy.should_merge_blocks(TimePoint(4999ms)));
  EXPECT_TRUE(policy.should_merge_blocks(TimePoint(5s)));
}

TEST(BlockMergePolicy, CpuBoundRelayWaitsOnlyAfterCongestion) {
  BlockMergePolicy policy;
  policy.is_cpu_bound = true;
  policy.add_frame(TimePoint(0s), 2000, false);
  EXPECT_FALSE(policy.should_merge_blocks(TimePoint(0s)));
  policy.add_frame(TimePoint(33ms), small_frame_size, false);
  EXPECT_TRUE(policy.should_merge_blocks(TimePoint(33ms)));
  policy.add_frame(TimePoint(1s), small_frame_size, true);
  EXPECT_FALSE(policy.should_merge_blocks(TimePoint(2999ms)));
  EXPECT_TRUE(policy.should_merge_blocks(TimePoint(3s)));
}

TEST(BlockMergePolicy, DoesNotMergeFramesOfTooFewOrTooManyPackets) {
  for (const double frame_size : {2000.0, 30'000.0}) {
    BlockMergePolicy policy;
    policy.add_frame(TimePoint(0s), frame_size, false);
    policy.add_frame(TimePoint(5s), frame_size, false);
    EXPECT_FALSE(policy.should_merge_blocks(TimePoint(5s))) << frame_size;
  }
}

}  // namespace
}  // namespace voxcast
