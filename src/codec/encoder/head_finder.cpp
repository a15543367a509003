#include "codec/encoder/head_finder.h"

#include <algorithm>
#include <climits>
#include <cmath>
#include <utility>

namespace voxcast::codec {
namespace {

// All lengths are in nodes of 32 mm.
constexpr int column_height = 128;
constexpr int head_height = 7, neck_height = 2, chest_height = 8, clearance_height = 5;
constexpr int min_top = head_height + neck_height + chest_height;
constexpr double head_radius = 4.5, clearance_radius = 6.5, chest_radius = 8;
// Empty columns around the nodes, for a candidate that moves to its centroid.
constexpr int border_width = 13;
constexpr int min_head_distance = 7;
constexpr int max_column_count = 1 << 22;

// The horizontal moments of the nodes in a vertical cylinder.
struct Moments {
  // Returns the variance along the direction in which the nodes are widest.
  double get_major_variance() const {
    if (count == 0) return 0;
    const double x_variance = xx / count - x * x / (count * count);
    const double z_variance = zz / count - z * z / (count * count);
    const double covariance = xz / count - x * z / (count * count);
    return (x_variance + z_variance) / 2 + std::hypot((x_variance - z_variance) / 2, covariance);
  }

  double count = 0, x = 0, z = 0, xx = 0, zz = 0, xz = 0;
};

// The cylinder reaches from top down over height nodes, at most 8.
Moments sum_cylinder(const unsigned __int128* column, int stride, double radius, int top,
                     int height) {
  int count = 0, x_sum = 0, z_sum = 0, xx = 0, zz = 0, xz = 0;
  const auto extent = static_cast<int>(radius);
  for (int x = -extent; x <= extent; ++x) {
    const auto z_extent = static_cast<int>(std::sqrt(radius * radius - x * x));
    for (int z = -z_extent; z <= z_extent; ++z) {
      const auto bits = static_cast<unsigned>(column[x * stride + z] >> (top - height + 1));
      const int nodes = bit_counts[bits & ((1U << height) - 1)];
      count += nodes;
      x_sum += nodes * x;
      z_sum += nodes * z;
      xx += nodes * x * x;
      zz += nodes * z * z;
      xz += nodes * x * z;
    }
  }
  return {1.0 * count, 1.0 * x_sum, 1.0 * z_sum, 1.0 * xx, 1.0 * zz, 1.0 * xz};
}

// The ranges that heads have. The counts are relative to the head's.
struct HeadLimits {
  double min_count;
  double min_variance, max_variance;  // A hand is narrower, and an amplifier wider.
  double max_clutter;
  double max_neck_count;
  double min_chest_count, max_chest_count, min_chest_variance, max_chest_offset;
};
constexpr HeadLimits certain_limits = {50, 2.7, 7, 0.08, 0.5, 1.3, 3.5, 12.5, 3.6};
constexpr HeadLimits continued_limits = {40, 2.2, 8, 0.4, 0.7, 0.9, 4.5, 6, 5};

}  // namespace

bool HeadFinder::fill_columns(std::span<const Position> nodes, double scale) {
  const auto get_scaled = [scale](Position node, int axis) {
    return static_cast<int>((get_coordinate(node, axis) + 0.5) * scale);
  };
  VoxelCoordinates max{};
  origin_.fill(INT_MAX);
  for (const Position node : nodes) {
    for (int axis = 0; axis < 3; ++axis) {
      origin_[axis] = std::min(origin_[axis], get_scaled(node, axis));
      max[axis] = std::max(max[axis], get_scaled(node, axis));
    }
  }
  origin_[0] -= border_width;
  origin_[2] -= border_width;
  stride_ = max[2] - origin_[2] + 1 + border_width;
  const std::int64_t count = std::int64_t{max[0] - origin_[0] + 1 + border_width} * stride_;
  if (count > max_column_count) return false;
  columns_.resize(std::max<std::size_t>(columns_.size(), count));
  for (const Position node : nodes) {
    const int y = get_scaled(node, 1) - origin_[1];
    if (y >= column_height) continue;
    const int index =
        (get_scaled(node, 0) - origin_[0]) * stride_ + get_scaled(node, 2) - origin_[2];
    if (columns_[index] == 0) occupied_indices_.push_back(index);
    columns_[index] |= Column{1} << y;
  }
  return true;
}

void HeadFinder::add_candidate(int column_index, int top) {
  const auto sum_nodes = [&](double radius, int offset, int height) {
    return sum_cylinder(&columns_[column_index], stride_, radius, top + offset, height);
  };
  const Moments start = sum_nodes(head_radius, 0, head_height);
  // Most candidates are on a shoulder or a plane.
  if (start.count < 0.75 * continued_limits.min_count ||
      sum_nodes(head_radius, clearance_height, clearance_height).count > start.count / 2)
    return;
  column_index += static_cast<int>(std::lround(start.x / start.count) * stride_ +
                                   std::lround(start.z / start.count));
  const double variance = sum_nodes(head_radius, -1, 4).get_major_variance();
  if (variance < continued_limits.min_variance || variance > continued_limits.max_variance) return;
  const double count = sum_nodes(head_radius, 0, head_height).count;
  const double clutter = (sum_nodes(clearance_radius, 0, head_height - 1).count -
                          sum_nodes(head_radius, 0, head_height - 1).count +
                          sum_nodes(head_radius, clearance_height, clearance_height).count) /
                         count;
  if (clutter > continued_limits.max_clutter) return;
  const double neck_count = sum_nodes(head_radius, -head_height, neck_height).count / count;
  const Moments chest = sum_nodes(chest_radius, -head_height - neck_height, chest_height);
  const auto is_within = [&](const HeadLimits& limits) {
    return count >= limits.min_count && variance >= limits.min_variance &&
           variance <= limits.max_variance && clutter <= limits.max_clutter &&
           neck_count <= limits.max_neck_count && chest.count >= limits.min_chest_count * count &&
           chest.count <= limits.max_chest_count * count &&
           chest.get_major_variance() >= limits.min_chest_variance &&
           std::hypot(chest.x, chest.z) <= limits.max_chest_offset * chest.count;
  };
  if (!is_within(continued_limits)) return;
  candidates_.push_back({static_cast<float>(clutter),
                         is_within(certain_limits),
                         {origin_[0] + column_index / stride_, origin_[1] + top - head_height / 2,
                          origin_[2] + column_index % stride_}});
}

const std::vector<VoxelCoordinates>& HeadFinder::find_heads(std::span<const Position> nodes,
                                                            int level, double voxel_size_m) {
  const std::vector<VoxelCoordinates> previous_heads = std::exchange(heads_, {});
  const double voxels_per_node = node_size_m / voxel_size_m;
  occupied_indices_.clear();
  candidates_.clear();
  if (nodes.empty() || !fill_columns(nodes, (1 << level) / voxels_per_node)) return heads_;
  // Each node that has no neighbor above it may be the top of a head.
  for (const int index : occupied_indices_) {
    Column near = 0;
    for (const int x : {-1, 0, 1}) {
      for (const int z : {-1, 0, 1}) near |= columns_[index + x * stride_ + z];
    }
    Column tops = (columns_[index] & ~(near >> 1)) >> min_top;
    for (int top = min_top; tops != 0 && top + clearance_height < column_height;
         tops >>= 1, ++top) {
      if ((tops & 1) != 0) add_candidate(index, top);
    }
  }
  for (const int index : occupied_indices_) columns_[index] = 0;

  std::ranges::stable_sort(candidates_, {}, &Candidate::clutter);
  for (const Candidate& candidate : candidates_) {
    VoxelCoordinates center{};
    for (int axis = 0; axis < 3; ++axis)
      center[axis] = static_cast<int>((candidate.center[axis] + 0.5) * voxels_per_node);
    const auto is_near = [&](const VoxelCoordinates& head) {
      return std::hypot(head[0] - center[0], head[1] - center[1], head[2] - center[2]) <
             min_head_distance * voxels_per_node;
    };
    if ((candidate.is_certain || std::ranges::any_of(previous_heads, is_near)) &&
        std::ranges::none_of(heads_, is_near))
      heads_.push_back(center);
  }
  return heads_;
}

}  // namespace voxcast::codec
