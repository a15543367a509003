#include "render/stage_renderer.h"

#include <cmath>
#include <functional>

#include <gtest/gtest.h>

#include "render/yuv_conversion.h"
#include "runtime/thread_pool.h"

namespace voxcast {
namespace {

constexpr Color red{255, 0, 0}, green{0, 255, 0}, blue{0, 0, 255};
// A meter at z = 0 covers 50 pixels.
const CameraView front_view{{0, 1, 2}, {0, 1, 0}, 90};

// Adds a square of 1 m that faces +z.
void add_square(StageCloud& cloud, float x, float y, float z, Color color, int side_count = 100) {
  for (int index = 0; index < side_count * side_count; ++index) {
    const auto get_offset = [&](int step) {
      return (static_cast<float>(step) + 0.5F) / static_cast<float>(side_count) - 0.5F;
    };
    cloud.points.push_back(
        {x + get_offset(index % side_count), y + get_offset(index / side_count), z, color});
  }
}

Color get_pixel(const ColorRaster& raster, int column, int row) {
  return raster.pixels[row * raster.width + column];
}

TEST(StageRenderer, DrawsInPerspectiveWithNearSurfacesInFront) {
  StageCloud cloud{{}, 0.01F};
  add_square(cloud, 1, 1.5F, 0, red);
  add_square(cloud, 1, 1.5F, -2, blue);
  add_square(cloud, 0, 1, 3, blue);  // Behind the camera.
  StageRenderer renderer({300, 200, green});
  const ColorRaster& picture = renderer.draw_picture(&cloud, front_view, {});
  for (int row = 52; row < 98; ++row) {
    for (int column = 177; column < 223; ++column) ASSERT_EQ(get_pixel(picture, column, row), red);
  }
  EXPECT_EQ(get_pixel(picture, 168, 90), blue);
  for (const auto& [column, row] :
       {std::pair(228, 75), {200, 47}, {200, 103}, {168, 70}, {150, 100}})
    EXPECT_EQ(get_pixel(picture, column, row), green) << column << ", " << row;
}

TEST(StageRenderer, ClosesASurfaceThatHasFewerPointsThanVoxels) {
  StageCloud cloud{{}, 0.004F};
  add_square(cloud, 0, 1, 1.5F, red, 50);
  StageRenderer renderer({300, 200, green});
  const ColorRaster& picture = renderer.draw_picture(&cloud, front_view, {});
  for (int row = 10; row < 190; ++row) {
    for (int column = 60; column < 240; ++column) ASSERT_EQ(get_pixel(picture, column, row), red);
  }
}

TEST(StageRenderer, ThePictureDoesNotDependOnTheThreads) {
  StageCloud cloud{{}, 0.01F};
  add_square(cloud, 0, 0.5F, 0, red);
  add_square(cloud, 0.3F, 0.6F, 0.005F, blue);
  ThreadPool pool(3);
  StageRenderer renderer({322, 182});
  const ColorRaster expected = renderer.draw_picture(&cloud, {}, {});
  EXPECT_EQ(renderer.draw_picture(&cloud, {}, {3, std::bind_front(&ThreadPool::run_tasks, &pool)}),
            expected);
  // The floor just in front of the squares is in their shadow.
  EXPECT_LT(get_pixel(expected, 161, 135).red + 10,
            get_pixel(renderer.draw_picture(nullptr, {}, {}), 161, 135).red);
}

TEST(YuvConversion, GivesTheValuesOfBt709ColorBars) {
  for (const auto& [color, expected] : {std::pair<Color, Bytes>({0, 0, 0}, {16, 128, 128}),
                                        {{255, 255, 255}, {235, 128, 128}},
                                        {red, {63, 102, 240}},
                                        {green, {173, 42, 26}},
                                        {blue, {32, 240, 118}}}) {
    Bytes planes;
    convert_to_yuv({2, 2, {4, color}}, planes, {});
    ASSERT_EQ(planes.size(), 6U);
    for (int index = 0; index < 6; ++index)
      EXPECT_NEAR(planes[index], expected[std::max(index - 3, 0)], 1);
  }
}

TEST(StageRenderer, TakesAnyViewAndAnyPoints) {
  StageCloud cloud{{{1e30F, 0, 0, red, 255}, {0, 1, 0, red, 30}, {NAN, 0, 0}, {0, INFINITY, 0}},
                   0.01F};
  add_square(cloud, 0, 1, 0, red, 20);
  StageRenderer renderer({64, 32});
  for (const CameraView& view :
       {CameraView{{0, 3, 0}, {0, 0, 0}}, {{0, 1, 0}, {0, 1, 0}}, {{0, -2, 1}, {0, 1, 0}, 150}})
    EXPECT_EQ(renderer.draw_picture(&cloud, view, {}).pixels.size(), 64U * 32);
}

}  // namespace
}  // namespace voxcast
