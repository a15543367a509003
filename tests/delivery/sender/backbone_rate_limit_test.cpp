#include "delivery/sender/backbone_rate_limit.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(BackboneRateLimit, StartsForALastingQueueButNotForAStalledSubscriber) {
  const LinkState queued{.send_rate = 2e6, .receive_rate = 1e6, .standing_delay = 60ms};
  constexpr double large_layer_size = 1e6;
  BackboneRateLimit limit;
  TimePoint now;
  for (int stall_index = 0; stall_index < 10; ++stall_index) {
    limit.update_rate(now += 110ms, queued);
    limit.update_rate(now += 8ms, queued);
    limit.update_rate(now += 8ms, {});
    EXPECT_TRUE(limit.admit_detail(now, large_layer_size, 0));
  }
  for (int index = 0; index < 5; ++index) limit.update_rate(now += 33ms, queued);
  EXPECT_FALSE(limit.admit_detail(now, large_layer_size, 0));
}

}  // namespace
}  // namespace voxcast
