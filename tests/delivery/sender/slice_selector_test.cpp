#include "delivery/sender/slice_selector.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/random.h"
#include "delivery/sliced_frames.h"

namespace voxcast {
namespace {

constexpr SliceLimits test_limits{.budget = {60'000, 3e6, 300'000}};

class SliceSelectorTest : public testing::Test {
 protected:
  SliceSelectorTest() { offer.add_layers(make_sliced_frame(0)); }

  std::vector<int> choose_rungs(const HeadPose& pose, const SliceLimits& limits = test_limits) {
    return list_rungs(selector.update_choice(offer, pose, limits));
  }

  static std::vector<int> list_rungs(const SliceChoice& choice) {
    std::vector<int> rungs;
    for (const SliceOption& option : std::span(choice.options).first(performer_count))
      rungs.push_back(option.rung_index);
    return rungs;
  }

  SliceOffer offer;
  SliceSelector selector;
};

TEST_F(SliceSelectorTest, StaysWithinAnyBudgetThatHoldsTheTrunk) {
  Random random(1);
  for (int frame = 0; frame < 500; ++frame) {
    SliceLimits limits{.budget = {3300, 120'000, 22'000}};
    for (float& value : limits.budget) value *= std::exp2(0.1F * random.draw_index(70));
    const Resources costs =
        selector.update_choice(offer, face_performer(random.draw_index(10)), limits).costs;
    EXPECT_LE(costs[size_resource], 1.07F * limits.budget[size_resource]);
    EXPECT_LE(costs[decode_resource], 1.07F * limits.budget[decode_resource]);
    EXPECT_LE(costs[point_resource], limits.budget[point_resource]);
  }
}

TEST_F(SliceSelectorTest, MovesTheDetailInTheFrameOfAHeadTurn) {
  for (const int watched : {1, 8, 1}) {
    const std::vector<int> rungs = choose_rungs(face_performer(watched));
    EXPECT_EQ(rungs[watched], 3);
    EXPECT_EQ(rungs[9 - watched], 0);
    EXPECT_EQ(selector.get_hints()[watched].rank, 0);
    EXPECT_GT(selector.get_hints()[9 - watched].rank, 3 * SliceHint::ranks_per_level);
  }
}

TEST_F(SliceSelectorTest, HoldsItsChoiceWhileCostsAndBudgetVaryALittle) {
  Random random(1);
  const auto draw_factor = [&] { return 0.98F + 0.01F * random.draw_index(5); };
  std::vector<int> previous;
  for (int frame = 1; frame < 100; ++frame) {
    offer.add_layers(make_sliced_frame(frame, std::vector<float>(performer_count, draw_factor())));
    SliceLimits limits = test_limits;
    limits.budget[size_resource] *= draw_factor();
    const std::vector<int> rungs = choose_rungs(face_performer(4), limits);
    if (frame > 30) ASSERT_EQ(rungs, previous) << "frame " << frame;
    previous = rungs;
  }
}

TEST_F(SliceSelectorTest, FallsAndRisesWithTheBudgetAtOnce) {
  for (const float size : {60'000, 8000, 60'000}) {
    const SliceLimits limits{.budget = {size, 3e6, 300'000}};
    EXPECT_EQ(choose_rungs(face_performer(4), limits)[4] == 3, size > 8000);
  }
}

TEST_F(SliceSelectorTest, ObeysTheLayerLimitAndTheBanOfDeltas) {
  choose_rungs(face_performer(4));
  ASSERT_EQ(selector.get_choice().options[4].form, Form::Delta);
  const SliceLimits limits{test_limits.budget, 7, false};
  EXPECT_EQ(choose_rungs(face_performer(4), limits)[4], 2);
  EXPECT_EQ(selector.get_choice().options[4].form, Form::Key);
}

TEST_F(SliceSelectorTest, SendsNoNodesThatTheViewerCannotResolve) {
  const SliceLimits limits{.budget = {HUGE_VALF, HUGE_VALF, HUGE_VALF}};
  for (const auto& [distance_m, rung] : {std::pair(5.0F, 3), {15.0F, 2}, {30.0F, 1}}) {
    selector = {};
    EXPECT_EQ(choose_rungs({.position = {-1, 1, distance_m}}, limits)[4], rung);
    EXPECT_EQ(selector.get_hints()[4].min_level, 3 - rung);
    EXPECT_TRUE(selector.has_spare_bytes());
  }
}

TEST_F(SliceSelectorTest, AReductionShrinksOneFrameAndKeepsTheChoice) {
  const std::vector<int> rungs = choose_rungs(face_performer(4));
  float size = selector.get_choice().costs[size_resource];
  for (const int step : {4, 8, 16}) {
    const float reduced_size = selector.reduce_choice(step).costs[size_resource];
    EXPECT_LT(reduced_size, size);
    size = reduced_size;
  }
  EXPECT_EQ(size, offer.get_trunk_size(Form::Key));
  EXPECT_EQ(choose_rungs(face_performer(4)), rungs);
}

TEST_F(SliceSelectorTest, AnInvalidPoseWeighsAllSlicesAlike) {
  for (const HeadPose& pose :
       {HeadPose{.position = {NAN, 0, 0}}, HeadPose{.position = {3e38F, 0, 0}},
        HeadPose{.forward = {0, 0, 0}}, HeadPose{.pixels_per_radian = 3e38F},
        HeadPose{.pixels_per_radian = 0}, HeadPose{.pixels_per_radian = -1}}) {
    selector = {};
    const auto [min_rung, max_rung] = std::ranges::minmax(choose_rungs(pose));
    EXPECT_GE(min_rung, 1);
    EXPECT_LE(max_rung, min_rung + 1);
  }
}

}  // namespace
}  // namespace voxcast
