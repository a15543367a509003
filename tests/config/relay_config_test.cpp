#include <gtest/gtest.h>

#include "config/cluster_config.h"

namespace voxcast {
namespace {

TEST(RelayConfig, ViewerLimitFollowsTheThreadCountUnlessItIsSet) {
  EXPECT_EQ(RelayConfig{}.get_max_viewer_count(), 2000U);
  EXPECT_EQ(RelayConfig{.thread_count = 12}.get_max_viewer_count(), 12'000U);
  EXPECT_EQ((RelayConfig{.max_viewer_count = 50, .thread_count = 12}.get_max_viewer_count()), 50U);
}

}  // namespace
}  // namespace voxcast
