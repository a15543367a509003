#include "delivery/sender/backbone_rate_limit.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(BackboneRateLimit, StartsForAQueueOnThePathButNotInABusySubscriber) {
  const LinkState link{
      .send_rate = 2e6, .receive_rate = 1e6, .standing_delay = 60ms, .last_delay = 80ms};
  constexpr double large_layer_size = 1e6;
  BackboneRateLimit limit;
  TimePoint now;
  for (int index = 0; index < 10; ++index) {
    limit.update_rate(now += 33ms, link, 70ms);
    EXPECT_TRUE(limit.admit_detail(now, large_layer_size, 0));
  }
  limit.update_rate(now += 33ms, link, 20ms);
  EXPECT_FALSE(limit.admit_detail(now, large_layer_size, 0));
}

}  // namespace
}  // namespace voxcast
