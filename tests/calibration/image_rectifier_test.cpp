#include "calibration/image_rectifier.h"

#include <cmath>

#include <gmock/gmock.h>

namespace voxcast {
namespace {

// The color camera is 10 cm to the right of the depth camera, and has twice its resolution.
const RawCalibration calibration{.depth = {101, 101, 100, 100, 50, 50},
                                 .color = {201, 201, 200, 200, 100, 100},
                                 .depth_to_stage = {1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1, 0},
                                 .depth_to_color = {1, 0, 0, -0.1, 0, 1, 0, 0, 0, 0, 1, 0}};

class ImageRectifierTest : public testing::Test {
 protected:
  PointCloud rectify_images(const RawCalibration& cameras) const {
    PointCloud points;
    unproject_rig_image(*ImageRectifier::create(cameras)->rectify_images(depths_, colors_), points);
    return points;
  }

  std::vector<std::uint16_t> depths_ = std::vector<std::uint16_t>(101 * 101);
  std::vector<Color> colors_ = std::vector<Color>(201 * 201);
};

TEST_F(ImageRectifierTest, UndistortsASampleAndFindsItsColor) {
  RawCalibration distorted = calibration;
  distorted.depth.distortion = {-0.625};          // k1 moves x = 0.4 to 0.36.
  distorted.color.distortion = {0, 0, 0.5, 0.5};  // p1 and p2 move (0.3, 0) to (0.435, 0.045).
  depths_[50 * 101 + 86] = 1000;
  colors_[109 * 201 + 187] = {1, 2, 3};
  const PointCloud points = rectify_images(distorted);
  ASSERT_EQ(points.size(), 1U);
  EXPECT_NEAR(points[0].x, 0.4, 1e-4);
  EXPECT_EQ(points[0].color, (Color{1, 2, 3}));
}

TEST_F(ImageRectifierTest, DropsASampleThatIsHiddenFromTheColorCamera) {
  depths_[50 * 101 + 60] = 1000;
  depths_[50 * 101 + 55] = 2000;
  EXPECT_THAT(rectify_images(calibration), testing::ElementsAre(testing::Field(&Point::z, 1)));
}

TEST_F(ImageRectifierTest, CoincidentCamerasKeepEverySampleOfEachWideImage) {
  const LensCalibration lens{601, 3, 500, 500, 300, 1};
  auto rectifier = *ImageRectifier::create(
      {lens, lens, 0.001F, calibration.depth_to_stage, calibration.depth_to_stage});
  depths_.resize(std::size_t{lens.width} * lens.height);
  colors_.resize(depths_.size());
  // The first wall would hide the second if it remained.
  for (const int depth : {1000, 2000}) {
    for (std::size_t index = 0; index < depths_.size(); ++index) {
      depths_[index] = index % 7 == 0 ? 0 : depth;
      colors_[index].red = static_cast<std::uint8_t>(index);
    }
    const RigImage image = *rectifier.rectify_images(depths_, colors_);
    EXPECT_TRUE(image == *make_rig_image(image.calibration, depths_, colors_)) << depth;
  }
}

TEST_F(ImageRectifierTest, KeepsEveryPixelOfALensWithBarrelDistortion) {
  // Rounded values of a time-of-flight camera, in its narrow and its wide mode.
  for (const std::uint16_t size : {320, 512}) {
    const LensCalibration lens{size,
                               size,
                               252,
                               252,
                               size / 2.0F + 3,
                               size / 2.0F - 5,
                               {4.72F, 3.21F, 0, 0, 0.17F, 5.06F, 4.78F, 0.89F}};
    // The colors show which raw pixel each sample has.
    std::vector<Color> colors;
    for (int index = 0; index < size * size; ++index) {
      colors.push_back({static_cast<std::uint8_t>(index), static_cast<std::uint8_t>(index >> 8),
                        static_cast<std::uint8_t>(index >> 16)});
    }
    const RigImage image =
        *ImageRectifier::create(
             {lens, lens, 0.001F, calibration.depth_to_stage, calibration.depth_to_stage})
             ->rectify_images(std::vector<std::uint16_t>(colors.size(), 1500), colors);
    std::vector<bool> is_kept(colors.size());
    for (const Color color : image.colors)
      is_kept[color.red | color.green << 8 | color.blue << 16] = true;
    for (int offset = 1; offset < size - 1; ++offset) {
      // The wide mode's corners lie beyond its lens's image circle.
      if (size == 512 && std::abs(offset - size / 2) > size / 8) continue;
      for (const int index :
           {size + offset, (size - 2) * size + offset, offset * size + 1, offset * size + size - 2})
        ASSERT_TRUE(is_kept[index]) << "size " << size << ", pixel " << index;
    }
    EXPECT_LE(image.depths.size(), 2 * colors.size());
  }
}

TEST_F(ImageRectifierTest, NamesAnImplausibleValue) {
  const auto get_message = [](auto change_calibration) {
    RawCalibration cameras = calibration;
    change_calibration(cameras);
    const Result<ImageRectifier> rectifier = ImageRectifier::create(cameras);
    return rectifier ? "" : rectifier.error().message;
  };
  using testing::HasSubstr;
  EXPECT_THAT(get_message([](auto& cameras) { cameras.depth_to_color[3] = -32; }),
              HasSubstr("translation of depth_to_color is 32,"));
  EXPECT_THAT(get_message([](auto& cameras) {
                cameras.depth_to_color = {1, 0, 0, 0, 0, -1, 0, 0, 0, 0, -1, 0};
              }),
              HasSubstr("optical axes of depth_to_color is 180,"));
  EXPECT_THAT(get_message([](auto& cameras) { cameras.depth_to_color = {}; }),
              HasSubstr("depth_to_color is [0, 0,"));
  EXPECT_THAT(get_message([](auto& cameras) { cameras.depth_to_stage[7] = 1500; }),
              HasSubstr("depth_to_stage is 1500,"));
  EXPECT_THAT(get_message([](auto& cameras) { cameras.color.focal_x = 2.3F; }),
              HasSubstr("color.focal_x is 2.3,"));
  EXPECT_THAT(get_message([](auto& cameras) { cameras.depth_unit_m = 1; }),
              HasSubstr("depth_unit_m is 1,"));
}

TEST_F(ImageRectifierTest, RefusesAnInvalidCalibration) {
  RawCalibration invalid = calibration;
  invalid.color.distortion[7] = NAN;
  EXPECT_THAT(ImageRectifier::create(invalid).error().message, testing::HasSubstr("distortion"));
  invalid.depth.width = 0;
  EXPECT_THAT(ImageRectifier::create(invalid).error().message, testing::HasSubstr("width 0"));
}

TEST_F(ImageRectifierTest, DropsSamplesThatTheLensModelFoldsBackIntoTheImage) {
  RawCalibration cameras = calibration;
  cameras.depth.focal_x = cameras.depth.focal_y = 20;
  cameras.depth_to_color = cameras.depth_to_stage;
  std::ranges::fill(depths_, 1000);
  // A polynomial that turns back, and two rational models: one decays and one has a pole.
  for (const auto [index, value] : {std::pair(0, -0.2F), {6, 0.5F}, {5, -1.0F}}) {
    cameras.color.distortion = {};
    cameras.color.distortion[index] = value;
    const PointCloud points = rectify_images(cameras);
    EXPECT_GT(points.size(), 200U) << index;
    EXPECT_THAT(points, testing::Each(testing::Field(&Point::x, testing::Lt(0.7)))) << index;
  }
}

TEST_F(ImageRectifierTest, DoesNotRepeatASampleWhereTheDepthLensModelTurnsBack) {
  RawCalibration cameras = calibration;
  cameras.depth.distortion = {-3};  // Moves both x = 0.2 and 0.45 to 0.18.
  depths_[50 * 101 + 68] = 1000;
  EXPECT_THAT(rectify_images(cameras),
              testing::AllOf(testing::Not(testing::IsEmpty()),
                             testing::Each(testing::Field(&Point::x, testing::Lt(0.3)))));
}

}  // namespace
}  // namespace voxcast
