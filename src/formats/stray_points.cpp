#include "formats/stray_points.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace voxcast {
namespace {

constexpr std::array axes = {&Point::x, &Point::y, &Point::z};
constexpr std::size_t min_trimmed_point_count = 10;
constexpr std::size_t min_sample_count = 4096;

std::size_t choose_sample_stride(std::size_t point_count) {
  return std::max<std::size_t>(1, point_count / min_sample_count);
}

// Rarer placeholders are among the 1% that the core bounds omit.
std::size_t remove_placeholders(PointCloud& points) {
  constexpr std::size_t min_repeat_count = 16, min_share_divisor = 250;
  using Position = std::array<float, 3>;
  const std::size_t stride = choose_sample_stride(points.size());
  std::map<Position, std::size_t> counts;
  for (std::size_t index = 0; index < points.size(); index += stride)
    ++counts[{points[index].x, points[index].y, points[index].z}];
  const auto most_frequent =
      std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
  if (counts.empty() || most_frequent->second <
                            std::max(min_repeat_count, points.size() / stride / min_share_divisor))
    return 0;
  // A frame of only invalid pixels has a conventional value, such as 0 or -1.
  const auto is_fraction = [](float value) { return value != std::floor(value); };
  if (counts.size() == 1 && std::ranges::any_of(most_frequent->first, is_fraction)) return 0;
  return std::erase_if(points, [&](const Point& point) {
    return Position{point.x, point.y, point.z} == most_frequent->first;
  });
}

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
  const std::size_t stride = choose_sample_stride(points.size());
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
  const std::size_t placeholder_count = remove_placeholders(points);
  const PointBounds core = find_core_bounds(points);
  const double margin = 2 * core.get_max_extent();
  if (margin == 0) return placeholder_count;
  return placeholder_count + std::erase_if(points, [&](const Point& point) {
           bool is_stray = false;
           for (int axis = 0; axis < 3; ++axis) {
             const double value = point.*axes[axis];
             is_stray |= value < core.min[axis] - margin || value > core.max[axis] + margin;
           }
           return is_stray;
         });
}

}  // namespace voxcast
