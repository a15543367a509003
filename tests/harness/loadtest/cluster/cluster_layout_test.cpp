#include "harness/loadtest/cluster/cluster_layout.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(ClusterLayout, ConcurrentRunsGetDifferentSubnets) {
  const Result<LoopbackSubnet> first = reserve_loopback_subnet();
  const Result<LoopbackSubnet> second = reserve_loopback_subnet();
  ASSERT_TRUE(first && second);
  EXPECT_NE(first->first_ip >> 16, second->first_ip >> 16);
}

}  // namespace
}  // namespace voxcast
