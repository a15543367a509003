#pragma once

#include <limits>
#include <span>

#include "core/points.h"

// Bounds of a cloud that a few distant points do not distort.
namespace voxcast {

struct PointBounds {
  static constexpr double infinity = std::numeric_limits<double>::infinity();
  std::array<double, 3> min = {infinity, infinity, infinity};
  std::array<double, 3> max = {-infinity, -infinity, -infinity};

  void add_points(std::span<const Point> points);
  bool is_empty() const { return min[0] > max[0]; }
  double get_center(int axis) const { return (min[axis] + max[axis]) / 2; }
  double get_extent(int axis) const { return max[axis] - min[axis]; }
  double get_max_extent() const;  // 0 if empty.
};

// Omits the lowest and highest 1% of each coordinate; at least one, if there are 10 or more points.
PointBounds find_core_bounds(std::span<const Point> points);

// Removes the points that are farther from the core bounds than twice their largest extent, and
// placeholders: many points at one position, which is how organized clouds store invalid pixels.
// Returns their count.
std::size_t remove_stray_points(PointCloud& points);

}  // namespace voxcast
