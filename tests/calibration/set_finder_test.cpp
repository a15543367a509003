#include "calibration/set_finder.h"

#include <algorithm>

#include <gtest/gtest.h>

#include "calibration/background_model.h"
#include "scene/scene_generator.h"

namespace voxcast {
namespace {

constexpr std::array<double, 3> volume_m = {6, 6, 3};
constexpr StageArea without_wall = {-3, -2.6, 3, 3};

// A set on a floor before a wall, seen by a camera whose pose has the parameter's errors.
class SetFinderTest : public testing::TestWithParam<RigCorrection> {
 protected:
  RigImage render_image(double time_s, bool has_floor, double set_area_m2 = 8) const {
    const SceneGenerator scene(
        {.segments = {{.motion = Motion::Static, .performer_count = 0, .set_area_m2 = set_area_m2}},
         .points_per_frame = 60'000,
         .volume_m = volume_m,
         .sensor = {.depth_noise_mm = 3}});
    RigImage image = scene.render_image(1, time_s, {.has_floor = has_floor, .depth_bias_mm = 5});
    apply_correction(GetParam(), image);
    return image;
  }

  SeparatedSet capture_stage(const std::vector<StageArea>& kept_areas) const {
    std::vector<RigImage> images;
    for (int index = 1; index <= 5; ++index) images.push_back(render_image(index, true));
    return separate_set(BackgroundModel::from_empty_stage(images).get_limits(), {}, volume_m,
                        kept_areas);
  }

  double count_shown_samples(const SeparatedSet& set, const RigImage& image) const {
    return BackgroundModel(set.limits).remove_background(image).depths.size();
  }
};

TEST_P(SetFinderTest, KeepsTheSetWithoutTheFloorAndTheWall) {
  const SeparatedSet set = capture_stage({without_wall});
  const double set_sample_count = render_image(0, false).depths.size();
  const RigImage image = render_image(0, true);
  EXPECT_GT(image.depths.size(), 3 * set_sample_count);
  EXPECT_NEAR(count_shown_samples(set, image), set_sample_count, 0.1 * set_sample_count);
  EXPECT_GE(std::ranges::count(set.objects, true, &SetObject::is_kept), 2);
}

TEST_P(SetFinderTest, ReportsTheObjectsThatItRemoves) {
  const SeparatedSet set = capture_stage({});
  const double set_sample_count = render_image(0, false).depths.size();
  EXPECT_LT(count_shown_samples(set, render_image(0, true)), 0.1 * set_sample_count);
  std::vector<StageArea> areas;
  for (const SetObject& object : set.objects) {
    EXPECT_FALSE(object.is_kept);
    if (object.area[1] > without_wall[1]) areas.push_back(object.area);
  }
  EXPECT_NEAR(count_shown_samples(capture_stage(areas), render_image(0, true)), set_sample_count,
              0.15 * set_sample_count);
}

INSTANTIATE_TEST_SUITE_P(PoseErrors, SetFinderTest,
                         testing::Values(RigCorrection{},
                                         RigCorrection{{0, 0.05F, 0, 0.025F, 0, 0.025F}},
                                         RigCorrection{{0, -0.05F, 0, -0.025F, 0, 0.025F}}));

TEST(SeparateSetTest, FloorBehindAKeptObjectStaysBackground) {
  // The camera looks straight down from a height of 3 m, at an object that is 1 m high.
  RigImage image{
      {.width = 1, .height = 1, .camera_to_stage = {1, 0, 0, 0, 0, 0, -1, 3, 0, 1, 0, 0}}};
  image.append_sample(0, 0, 2000, {});
  const BackgroundModel model(separate_set(image, {}, volume_m, {&without_wall, 1}).limits);
  for (const auto [depth_mm, expected_count] : {std::pair(2000, 1), {2900, 1}, {2990, 0}}) {
    image.depths[0] = depth_mm;
    EXPECT_EQ(model.remove_background(image).depths.size(), expected_count) << depth_mm;
  }
}

TEST(MergeSetObjectTest, ObjectJoinsAllThatItTouches) {
  std::vector<SetObject> objects = {
      {{0, 0, 1, 1}, 1}, {{2, 0, 3, 1}, 2}, {{5, 0, 6, 1}, 3}, {{1, 0, 2, 1}, 4, true}};
  merge_set_object({{1, 0, 2, 1}, 0.5}, objects);
  ASSERT_EQ(objects.size(), 3);
  EXPECT_EQ(objects.back().area, (StageArea{0, 0, 3, 1}));
  EXPECT_EQ(objects.back().height_m, 2);
}

}  // namespace
}  // namespace voxcast
