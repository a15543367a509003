#include "rig/image_cropping.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include <set>

#include "rig/rig_messages.h"
#include "scene/scene_generator.h"

namespace voxcast {
namespace {

constexpr float infinity = std::numeric_limits<float>::infinity();

// Returns the row, column, depth and red value of each sample within margin_m of area.
std::set<std::array<int, 4>> list_samples(const RigImage& image, const FloorArea& area,
                                          float margin_m) {
  PointCloud points;
  unproject_rig_image(image, points);
  std::set<std::array<int, 4>> samples;
  std::size_t index = 0;
  for (const PixelRun run : image.runs) {
    for (int offset = 0; offset < run.pixel_count; ++offset, ++index) {
      const Point& point = points[index];
      if (point.x >= area.min_m[0] - margin_m && point.x < area.max_m[0] + margin_m &&
          point.z >= area.min_m[1] - margin_m && point.z < area.max_m[1] + margin_m)
        samples.insert({run.row, run.first_column + offset, image.depths[index], point.color.red});
    }
  }
  return samples;
}

TEST(ImageCroppingTest, EachAreaGetsItsSamplesAndFewOthers) {
  RigImage image =
      SceneGenerator({.segments = {{.performer_count = 4}}, .points_per_frame = 40'000})
          .render_image(0, 0);
  // More areas than one mask holds.
  std::vector<FloorArea> areas = {{{-infinity, -infinity}, {infinity, infinity}},
                                  {{-infinity, 0}, {0, infinity}}};
  for (int index = 0; index < 64; ++index) {
    const float x = index % 8 * 0.4F - 1.6F, z = static_cast<float>(index >> 3) * 0.4F - 1.6F;
    areas.push_back({{x, z}, {x + 0.5F, z + 0.5F}});
  }
  ImageCropper cropper;
  for (const CameraModel model : {CameraModel::Pinhole, CameraModel::Orthographic}) {
    image.calibration.model = model;
    const std::span<const RigImage> parts = cropper.crop_image(image, areas);
    ASSERT_EQ(parts.size(), areas.size());
    EXPECT_EQ(parts[0], image);
    std::size_t sample_count = 0;
    for (std::size_t index = 1; index < areas.size(); ++index) {
      const auto samples = list_samples(parts[index], areas[0], 0);
      sample_count += samples.size();
      EXPECT_TRUE(std::ranges::includes(samples, list_samples(image, areas[index], -1e-5F)));
      EXPECT_TRUE(std::ranges::includes(list_samples(image, areas[index], 0.004F), samples));
    }
    EXPECT_GT(sample_count, image.depths.size());
  }
}

TEST(ImageCroppingTest, AnEmptyOrInvalidAreaGetsNoSample) {
  const RigImage image = SceneGenerator({.points_per_frame = 10'000}).render_image(0, 0);
  const std::array<FloorArea, 3> areas = {{{}, {{1, -1}, {-1, 1}}, {{NAN, -1}, {1, 1}}}};
  ImageCropper cropper;
  for (const RigImage& part : cropper.crop_image(image, areas))
    EXPECT_EQ(part, RigImage{.calibration = image.calibration});
}

TEST(ImageCroppingTest, SelectsTheCropInForceAtTheCaptureTime) {
  const std::vector<ImageCrop> crops = {{ClusterTime(10ms), {}}, {ClusterTime(20ms), {}}};
  for (const auto& [time, index] : {std::pair(5ms, 0), {19ms, 0}, {20ms, 1}, {99ms, 1}})
    EXPECT_EQ(&select_crop(crops, ClusterTime(time)), &crops[index]);
}

TEST(ImageCroppingTest, ASubscriptionNeedsAFewWholeCropsInOrder) {
  RigSubscribeMessage request;
  request.crops = {{ClusterTime(1ms), {{-infinity, 1}, {2, 3}}}, {ClusterTime(2ms), {}}};
  Bytes message = make_rig_subscribe_message(request);
  EXPECT_EQ(parse_rig_subscribe_message(message).value().crops, request.crops);
  message.pop_back();
  EXPECT_FALSE(parse_rig_subscribe_message(message));
  std::ranges::reverse(request.crops);
  EXPECT_FALSE(parse_rig_subscribe_message(make_rig_subscribe_message(request)));
  request.crops.assign(max_image_crop_count + 1, {});
  EXPECT_FALSE(parse_rig_subscribe_message(make_rig_subscribe_message(request)));
}

}  // namespace
}  // namespace voxcast
