#include "delivery/sender/overflow_policy.h"

#include <gtest/gtest.h>

#include "support/expected_failure.h"

namespace voxcast {
namespace {

// A stream uses share of its link, which then has a queue of 200 ms for a second. The frames from
// first_late_index on may wait only 150 ms.
std::uint32_t count_padding_packets(double share, int first_late_index,
                                    double earlier_capacity = 1e6, double delivered_fraction = 1) {
  constexpr double capacity = 1e6;
  OverflowPolicy policy;
  LinkState link;
  std::uint32_t packet_count = 0;
  for (int index = -90; index < 30; ++index) {
    link.capacity = index < 0 ? earlier_capacity : capacity;
    link.send_rate = (index < 0 ? share : 0.05) * link.capacity;
    link.receive_rate = delivered_fraction * link.send_rate;
    link.standing_delay = index < 0 ? 0ms : 200ms;
    packet_count += policy.poll_padding_count(TimePoint(10s + index * 33ms), link,
                                              index < first_late_index ? 300ms : 150ms, capacity);
  }
  return packet_count;
}

TEST(OverflowPolicy, OnlyAStreamWithALargeShareOfItsLinkSendsABurst) {
  EXPECT_GT(count_padding_packets(0.8, -90), 0U);
  EXPECT_EQ(count_padding_packets(1.0 / 16, -90), 0U);
}

TEST(OverflowPolicy, AShareDuringADipOfTheCapacityCausesNoBurst) {
  EXPECT_EQ(count_padding_packets(0.8, -90, 6e4), 0U);
}

TEST(OverflowPolicy, ASmallShareOfAnEarlierHigherCapacityCausesNoBurst) {
  EXPECT_EQ(count_padding_packets(1.0 / 16, -90, 1e7), 0U);
}

TEST(OverflowPolicy, ARateThatTheLinkDidNotDeliverCausesNoBurst) {
  VOXCAST_EXPECT_FAILURE("T24-1", [] { EXPECT_EQ(count_padding_packets(0.8, -90, 1e6, 0.1), 0U); });
}

TEST(OverflowPolicy, FramesThatReachTheSenderLateCauseNoBurst) {
  EXPECT_EQ(count_padding_packets(0.8, 25), 0U);
}

}  // namespace
}  // namespace voxcast
