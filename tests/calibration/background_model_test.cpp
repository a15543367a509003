#include "calibration/background_model.h"

#include <algorithm>

#include <gtest/gtest.h>

#include "scene/scene_generator.h"

namespace voxcast {
namespace {

double count_samples(const RigImage& image, float min_height_m, float max_height_m) {
  PointCloud points;
  unproject_rig_image(image, points);
  return std::ranges::count_if(points, [&](const Point& point) {
    return point.y >= min_height_m && point.y <= max_height_m;
  });
}

TEST(BackgroundModelTest, RemovesTheFloorAndWallAndKeepsTheFeet) {
  const SceneGenerator scene({.sensor = {.depth_noise_mm = 3, .dropout_fraction = 0.03}});
  const CameraErrors errors{.has_floor = true, .depth_bias_mm = 10};
  const auto crop_image = [&](const RigImage& image) {
    return crop_to_volume(image, scene.get_description().volume_m);
  };
  for (const int rig : {0, 1, 2}) {
    const BackgroundModel model = BackgroundModel::from_empty_stage(
        scene.render_empty_stage(rig, errors, BackgroundModel::recommended_image_count));
    const RigImage raw = crop_image(scene.render_image(rig, 1, errors));
    const RigImage expected = crop_image(scene.render_image(rig, 1, {.depth_bias_mm = 10}));
    const RigImage foreground = BackgroundModel(model.get_limits()).remove_background(raw);
    EXPECT_GT(raw.depths.size(), 3 * expected.depths.size());
    EXPECT_NEAR(foreground.depths.size(), expected.depths.size(), 0.01 * expected.depths.size());
    EXPECT_GT(count_samples(foreground, 0.015, 0.06), 0.95 * count_samples(expected, 0.015, 0.06));
  }
}

TEST(BackgroundModelTest, CropsEachSideOfTheVolume) {
  RigImage image{{.width = 5, .height = 5, .center_x = 2, .center_y = 2}};
  for (int pixel = 0; pixel < 25; ++pixel)
    image.append_sample(pixel % 5, pixel / 5, pixel == 12 ? 3000 : 1000, {});
  EXPECT_EQ(crop_to_volume(image, {3, 4, 1.5}).depths.size(), 5U);
}

}  // namespace
}  // namespace voxcast
