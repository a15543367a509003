#include "formats/stray_points.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr std::array axes = {&Point::x, &Point::y, &Point::z};
constexpr std::size_t min_trimmed_point_count = 10;
constexpr std::size_t min_sample_count = 4096;

}  // namespace

void PointBounds::add_points(std::span<const Point> points) {
  for (const Point& point : points) {
    for (int axis = 0; axis < 3; ++axis) {
      min[axis] = std::min<double>(min[axis], point.*axes[axis]);
      max[axis] = std::max<double>(max[axis], point.*axes[axis]);
    }
  }
}

double PointBounds::get_max_extent() const {
  return std::max({0.0, get_extent(0), get_extent(1), get_extent(2)});
}

PointBounds find_core_bounds(std::span<const Point> points) {
  PointBounds bounds;
  if (points.size() < min_trimmed_point_count) {
    bounds.add_points(points);
    return bounds;
  }
  const std::size_t stride = std::max<std::size_t>(1, points.size() / min_sample_count);
  for (int axis = 0; axis < 3; ++axis) {
    std::vector<float> values;
    for (std::size_t index = 0; index < points.size(); index += stride)
      values.push_back(points[index].*axes[axis]);
    const auto select_value = [&](std::size_t rank) {
      std::ranges::nth_element(values, values.begin() + rank);
      return values[rank];
    };
    const std::size_t omitted_count = std::max<std::size_t>(1, values.size() / 100);
    bounds.min[axis] = select_value(omitted_count);
    bounds.max[axis] = select_value(values.size() - 1 - omitted_count);
  }
  return bounds;
}

std::size_t remove_stray_points(PointCloud& points) {
  const PointBounds core = find_core_bounds(points);
  const double margin = 2 * core.get_max_extent();
  if (margin == 0) return 0;
  return std::erase_if(points, [&](const Point& point) {
    bool is_stray = false;
    for (int axis = 0; axis < 3; ++axis) {
      const double value = point.*axes[axis];
      is_stray |= value < core.min[axis] - margin || value > core.max[axis] + margin;
    }
    return is_stray;
  });
}

}  // namespace voxcast
