#include "harness/scenario/quality/point_index.h"

#include <gtest/gtest.h>

#include "core/random.h"

namespace voxcast {
namespace {

Point draw_point(Random& random, double extent) {
  const auto draw_coordinate = [&] {
    return static_cast<float>(random.draw_uniform(-extent, extent));
  };
  return {draw_coordinate(), draw_coordinate(), draw_coordinate()};
}

float get_distance(const Point& first, const Point& second) {
  return std::hypot(first.x - second.x, first.y - second.y, first.z - second.z);
}

TEST(PointIndex, MatchesExhaustiveSearchWithClustersAndDuplicates) {
  Random random(1);
  PointCloud points(100, Point{1, 1, 1});
  for (int index = 0; index < 2000; ++index)
    points.push_back(draw_point(random, index % 2 ? 2 : 0.001));
  const PointIndex point_index(points);
  for (int query_index = 0; query_index < 200; ++query_index) {
    const Point query = draw_point(random, query_index % 2 ? 3 : 0.002);
    float expected_distance = INFINITY;
    for (const Point& point : points)
      expected_distance = std::min(expected_distance, get_distance(point, query));
    const NearestPoint nearest = point_index.find_nearest(query);
    EXPECT_NEAR(std::sqrt(nearest.squared_distance), expected_distance, expected_distance * 1e-5);
    EXPECT_NEAR(get_distance(points[nearest.index], query), expected_distance,
                expected_distance * 1e-5);
  }
}

TEST(PointIndex, EmptyCloudGivesInfiniteDistance) {
  EXPECT_EQ(PointIndex(PointCloud()).find_nearest({}).squared_distance, INFINITY);
}

}  // namespace
}  // namespace voxcast
