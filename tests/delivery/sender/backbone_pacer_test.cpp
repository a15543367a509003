#include "delivery/sender/backbone_pacer.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(BackbonePacerTest, IsFastOnlyAfterALosslessTimeThatGrowsWithEachFailure) {
  BackbonePacer pacer;
  const auto get_rate_at = [&](Duration time, std::uint64_t lost_packet_count) {
    pacer.update_rate(TimePoint(time), lost_packet_count);
    return pacer.get_rate();
  };
  EXPECT_EQ(get_rate_at(0s, 0), BackbonePacer::slow_rate);
  EXPECT_EQ(get_rate_at(1s, 1), BackbonePacer::slow_rate);
  EXPECT_EQ(get_rate_at(2s, 1), BackbonePacer::slow_rate);
  EXPECT_EQ(get_rate_at(3s, 1), BackbonePacer::fast_rate);
  EXPECT_EQ(get_rate_at(4s, 2), BackbonePacer::slow_rate);
  EXPECT_EQ(get_rate_at(11s, 2), BackbonePacer::slow_rate);
  EXPECT_EQ(get_rate_at(12s, 2), BackbonePacer::fast_rate);
}

}  // namespace
}  // namespace voxcast
