#include "delivery/sender/spare_parity.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(SpareParityTest, CoversTwiceTheMeanBurstOfALargeBlockOnALinkWithRoom) {
  LinkState link{.sustainable_rate = to_bytes_per_second(60), .send_rate = to_bytes_per_second(20)};
  SpareParity parity;
  EXPECT_EQ(parity.choose_row_count(80, link), 0U);
  parity.add_gap(2);
  parity.add_gap(500);  // An outage.
  EXPECT_EQ(parity.choose_row_count(80, link), 4U);
  EXPECT_EQ(parity.choose_row_count(200, link), 2U);  // In each of two groups.
  EXPECT_EQ(parity.choose_row_count(45, link), 3U);
  EXPECT_EQ(parity.choose_row_count(20, link), 0U);
  link.send_rate = to_bytes_per_second(40);
  EXPECT_EQ(parity.choose_row_count(80, link), 0U);
}

}  // namespace
}  // namespace voxcast
