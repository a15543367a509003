#include "delivery/sender/unit_selector.h"

#include <gtest/gtest.h>

#include "delivery/test_media.h"

namespace voxcast {
namespace {

constexpr double unlimited_size = 1e9;

class UnitSelectorTest : public testing::Test {
 protected:
  UnitSelectorTest() {
    levels.add_frame(make_test_frame(0), 1);
    levels.update_level({1e9, 1e9}, false);
  }

  BlockContent select_next_frame(const DetailLimit& limit = {.size = unlimited_size}) {
    BlockContent content;
    selector.add_detail_units(make_test_frame(frame_index++), levels, limit, content);
    return content;
  }

  LevelSelector levels;
  UnitSelector selector;
  int frame_index = 0;
};

TEST_F(UnitSelectorTest, UsesKeyFormsOnlyForLayersWithoutAReference) {
  EXPECT_EQ(select_next_frame({6, unlimited_size}).delta_slices, DecodedSlices{});
  const BlockContent content = select_next_frame();
  EXPECT_EQ(content.delta_slices, (DecodedSlices{0, 1, 1, 1, 0xff, 0xff}));
  EXPECT_EQ(content.key_slices, (DecodedSlices{0, 0, 0, 0, 0, 0, 0xff, 0xff}));
}

TEST_F(UnitSelectorTest, RestartsTheChainsThatAReducedFrameBroke) {
  select_next_frame();
  selector.reduce_frame({get_test_capture_time(0), 7});
  EXPECT_EQ(select_next_frame().key_slices, (DecodedSlices{0, 0, 0, 0, 0, 0, 0, 0xff}));
}

TEST_F(UnitSelectorTest, SendsAFractionOfTheTopLayer) {
  levels.update_level({levels.get_mean_size(6.55), 1e9}, false);
  const BlockContent content = select_next_frame();
  EXPECT_EQ(content.layer_end, 7);
  EXPECT_EQ(content.key_slices[6], 0x0f);
}

TEST_F(UnitSelectorTest, StopsAtTheSizeLimitButAlwaysSendsLayerOne) {
  EXPECT_EQ(select_next_frame({.size = 10'000}).layer_end, 4);
  EXPECT_EQ(select_next_frame({.size = 0}).layer_end, 2);
}

}  // namespace
}  // namespace voxcast
