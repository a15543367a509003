#include "formats/point_renderer.h"

#include <algorithm>
#include <cmath>

#include <gtest/gtest.h>

namespace voxcast {
namespace {

constexpr Color red = {255, 0, 0}, blue = {0, 0, 255};

Color render_center_pixel(const PointCloud& points, float azimuth_degrees) {
  return render_points(
             points,
             {.width = 9, .height = 9, .azimuth_degrees = azimuth_degrees, .elevation_degrees = 0})
      .pixels[40];
}

TEST(PointRendererTest, NearerPointHidesTheOther) {
  const PointCloud points = {{5, 1, 1, red}, {5, 1, -1, blue}};
  EXPECT_EQ(render_center_pixel(points, 0), red);
  EXPECT_EQ(render_center_pixel(points, 180), blue);
  EXPECT_EQ(render_center_pixel({}, 0), PointRenderOptions().background);
}

// A slope with one voxel in each column but one, in front of a blue point.
TEST(PointRendererTest, ThinSurfaceHasNoPinholes) {
  PointCloud points = {{0, 0, -12, blue, 3}};
  for (int x = -30; x <= 30; ++x) {
    for (int y = -30; y <= 30; ++y)
      points.push_back({1.0F * x, 1.0F * y, std::round(0.3F * x + 0.2F * y), red});
  }
  std::erase_if(points, [](const Point& point) { return point.x == 1 && point.y == 1; });
  for (const float azimuth_degrees : {-40, 0, 17}) {
    const ColorRaster raster = render_points(
        points, {.width = 301, .height = 301, .voxel_size = 1, .azimuth_degrees = azimuth_degrees});
    for (std::size_t row = 90; row < 210; ++row)
      ASSERT_EQ(std::ranges::count(std::span(raster.pixels).subspan(301 * row + 90, 120), red),
                120);
  }
}

TEST(PointRendererTest, InterpolatesColorsBetweenLargePoints) {
  const PointCloud points = {{0, 0, 0, red}, {1, 0, 0, blue}};
  const ColorRaster raster = render_points(points, {.width = 101, .height = 101, .voxel_size = 1});
  const Color* row = &raster.pixels[std::size_t{50} * 101];
  EXPECT_GT(row[25].red, 240);
  EXPECT_LT(row[75].red, 15);
  for (int column = 25; column < 75; ++column)
    EXPECT_NEAR(row[column].red, row[column + 1].red, 10);
}

}  // namespace
}  // namespace voxcast
