#include "formats/vxc_grid.h"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>
#include <hwy/contrib/sort/vqsort.h>

#include "codec/limits.h"
#include "formats/stray_points.h"

namespace voxcast {
namespace {

using Coordinates = std::array<double, 3>;

Coordinates get_coordinates(const Point& point) { return {point.x, point.y, point.z}; }

PointBounds find_bounds(std::span<const Point> points) {
  PointBounds bounds;
  bounds.add_points(points);
  return bounds;
}

double round_to_voxel(double coordinate, double voxel_size) {
  return std::floor(coordinate / voxel_size + 0.5);
}

std::size_t count_voxels(std::span<const Point> points, double voxel_size) {
  const Coordinates first = get_coordinates(points[0]);
  std::vector<std::uint64_t> keys;
  keys.reserve(points.size());
  for (const Point& point : points) {
    std::uint64_t key = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const double offset = round_to_voxel(get_coordinates(point)[axis], voxel_size) -
                            round_to_voxel(first[axis], voxel_size);
      key = key << 20 | static_cast<std::uint64_t>(offset + 2 * max_grid_extent);
    }
    keys.push_back(key);
  }
  hwy::Sorter()(keys.data(), keys.size(), hwy::SortAscending());
  return std::unique(keys.begin(), keys.end()) - keys.begin();
}

}  // namespace

void VoxelSizeEstimator::add_cloud(PointCloud points) {
  max_extent_with_strays_ = std::max(max_extent_with_strays_, find_bounds(points).get_max_extent());
  remove_stray_points(points);
  max_extent_ = std::max(max_extent_, find_bounds(points).get_max_extent());
  has_only_integers_ = has_only_integers_ && std::ranges::all_of(points, [](const Point& point) {
                         return point.x == std::floor(point.x) && point.y == std::floor(point.y) &&
                                point.z == std::floor(point.z);
                       });
  if (points.size() > largest_cloud_.size()) largest_cloud_ = std::move(points);
}

double VoxelSizeEstimator::estimate_voxel_size() const {
  constexpr double live_size = VoxelGrid{}.voxel_size, min_voxels_across = 256,
                   min_kept_fraction = 0.99, min_kept_fraction_with_strays = 0.95;
  if (has_only_integers_) return 1;
  if (max_extent_ == 0) return live_size;
  constexpr double max_voxels_across = max_grid_extent / 2.0 - 2;
  const auto get_size = [&](double extent, double voxels_across) {
    return live_size * std::exp2(std::floor(std::log2(extent / voxels_across / live_size)));
  };
  const double min_size = get_size(max_extent_, max_voxels_across);
  const double distinct_count = count_voxels(largest_cloud_, min_size);
  const double min_count = min_kept_fraction * distinct_count;
  double size = get_size(max_extent_, min_voxels_across);
  while (size > min_size && count_voxels(largest_cloud_, size) < min_count) size /= 2;
  const double size_with_strays = get_size(max_extent_with_strays_, max_voxels_across);
  if (size_with_strays > size && size_with_strays <= 4 * size &&
      count_voxels(largest_cloud_, size_with_strays) >=
          min_kept_fraction_with_strays * distinct_count) {
    return size_with_strays;
  }
  return size;
}

Result<VoxelGrid> fit_voxel_grid(std::span<const Point> points, double voxel_size,
                                 const std::optional<VoxelGrid>& previous_grid,
                                 const CoordinateOffset& offset) {
  // An aligned origin keeps the octree of a cloud that was voxelized by another tool.
  constexpr double alignment = 1024;
  VoxelGrid grid{.voxel_size = voxel_size};
  if (points.empty()) return previous_grid.value_or(grid);
  const auto [min, max] = find_bounds(points);
  bool fits_previous_grid = previous_grid && previous_grid->voxel_size == voxel_size;
  for (int axis = 0; axis < 3; ++axis) {
    const double first = round_to_voxel(min[axis], voxel_size);
    const double spare_count =
        max_grid_extent - 1 - (round_to_voxel(max[axis], voxel_size) - first);
    if (!(spare_count >= 0)) {
      return make_error(
          ErrorCode::LimitExceeded,
          fmt::format("{} ranges from {:g} to {:g}, which is more than {} voxels of size {:g}; "
                      "remove any stray point, or use --voxel-size {:.2g} or more",
                      "xyz"[axis], offset[axis] + min[axis], offset[axis] + max[axis],
                      max_grid_extent, voxel_size,
                      1.06 * (max[axis] - min[axis]) / max_grid_extent));
    }
    // Leaves room to move in both directions.
    const double origin = std::floor((first - spare_count / 3) / alignment) * alignment;
    grid.origin[axis] = voxel_size * std::max(origin, first - std::floor(spare_count / 2));
    fits_previous_grid =
        fits_previous_grid &&
        round_to_voxel(min[axis] - previous_grid->origin[axis], voxel_size) >= 0 &&
        round_to_voxel(max[axis] - previous_grid->origin[axis], voxel_size) < max_grid_extent;
  }
  return fits_previous_grid ? *previous_grid : grid;
}

}  // namespace voxcast
