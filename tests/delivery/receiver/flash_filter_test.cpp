#include "delivery/receiver/flash_filter.h"

#include <cstdint>

#include <gtest/gtest.h>

#include "delivery/sliced_frames.h"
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
    filter.add_frame(make_complete_frame(0, 9).frame, {}, false, test_frame_interval);
  }

  bool should_hide_frame(int frame_index, std::uint8_t layer_count, bool is_expiring,
                         std::span<const PendingFrame> later_frames = {}) const {
    return filter.should_hide_frame(make_complete_frame(frame_index, layer_count).frame, {},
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

// Slice 0 matters most. It is on the rung of near_layer, and slice 1 on that of far_layer.
FrameUnits make_view_frame(std::span<const SharedLayer> layers, int near_layer, int far_layer) {
  DecodedSlices slices{1, 1};
  for (int index = 2; index < std::ssize(layers); ++index) {
    for (const auto& [slice, top] : {std::pair(0, near_layer), {1, far_layer}})
      slices[index] |= (get_rung_layers(top, layers[top]->role) >> index & 1U) << slice;
  }
  return make_frame_units(layers, Form::Key, slices);
}

TEST(FlashFilter, WithHintsJudgesByTheSlicesThatMatter) {
  const std::vector<SliceHint> hints = {{.rank = 0, .area = 255}, {.rank = 30, .area = 255}};
  const std::vector<SharedLayer> first = make_sliced_frame(0, {1, 1});
  const std::vector<SharedLayer> second = make_sliced_frame(1, {1, 1});
  FlashFilter filter;
  filter.add_frame(make_view_frame(first, 5, 7), hints, false, test_frame_interval);
  const auto is_hidden = [&](int near_layer, int far_layer) {
    return filter.should_hide_frame(make_view_frame(second, near_layer, far_layer), hints, {},
                                    test_frame_interval, true);
  };
  EXPECT_TRUE(is_hidden(2, 7));
  EXPECT_FALSE(is_hidden(3, 1));
}

}  // namespace
}  // namespace voxcast
