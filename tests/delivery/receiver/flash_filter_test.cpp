#include "delivery/receiver/flash_filter.h"

#include <cstdint>

#include <gtest/gtest.h>

#include "delivery/test_media.h"

namespace voxcast {
namespace {

PendingFrame make_complete_frame(int frame_index, std::uint8_t layer_count) {
  PendingFrame pending{.frame = {.frame_id = {1, get_test_capture_time(frame_index)}},
                       .layer_mask = (1U << layer_count) - 1,
                       .sent_layer_count = layer_count};
  for (std::uint8_t index = 0; index < layer_count; ++index)
    pending.frame.units.push_back({.layer_index = index});
  return pending;
}

class FlashFilterTest : public testing::Test {
 protected:
  FlashFilterTest() {
    filter.add_frame(make_complete_frame(0, 9).frame, false, test_frame_interval);
  }

  bool should_hide_frame(int frame_index, std::uint8_t layer_count, bool is_expiring,
                         std::span<const PendingFrame> later_frames = {}) const {
    return filter.should_hide_frame(make_complete_frame(frame_index, layer_count).frame,
                                    later_frames, test_frame_interval, is_expiring);
  }

  FlashFilter filter;
};

TEST_F(FlashFilterTest, HidesWithoutAKnownSuccessorOnlyAtTheDeadline) {
  EXPECT_TRUE(should_hide_frame(1, 2, true));
  EXPECT_FALSE(should_hide_frame(1, 2, false));
}

TEST_F(FlashFilterTest, DisplaysAnExpiringFrameAfterAMissingOne) {
  EXPECT_FALSE(should_hide_frame(2, 2, true));
}

TEST_F(FlashFilterTest, DisplaysAnExpiringFrameWhoseSuccessorIsCoarseToo) {
  const PendingFrame successor = make_complete_frame(2, 2);
  EXPECT_FALSE(should_hide_frame(1, 2, true, {&successor, 1}));
}

TEST_F(FlashFilterTest, DisplaysAFrameThatLacksOnlyItsTopLayers) {
  EXPECT_FALSE(should_hide_frame(1, 7, true));
}

}  // namespace
}  // namespace voxcast
