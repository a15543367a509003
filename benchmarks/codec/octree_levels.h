#pragma once

#include <algorithm>
#include <vector>

#include "codec/octree/position.h"
#include "core/points.h"

// Plain octree levels, for training and measuring the geometry kernels without a frame encoder.
namespace voxcast::codec {

using Positions = std::vector<Position>;

struct OctreeLevel {
  Positions positions;  // In Morton order.
  std::vector<std::uint8_t> occupancy;
};

// Returns the distinct positions in Morton order.
inline Positions sort_positions(Positions positions) {
  std::ranges::transform(positions, positions.begin(), to_morton_code);
  std::ranges::sort(positions);
  positions.erase(std::unique(positions.begin(), positions.end()), positions.end());
  std::ranges::transform(positions, positions.begin(), from_morton_code);
  return positions;
}

inline Positions get_positions(const std::vector<Voxel>& voxels) {
  Positions positions;
  for (const Voxel& voxel : voxels) positions.push_back(make_position(voxel.x, voxel.y, voxel.z));
  return sort_positions(std::move(positions));
}

// children is in Morton order.
inline OctreeLevel build_parent_level(const Positions& children) {
  OctreeLevel level;
  for (const Position child : children) {
    if (level.positions.empty() || level.positions.back() != get_ancestor(child, 1)) {
      level.positions.push_back(get_ancestor(child, 1));
      level.occupancy.push_back(0);
    }
    level.occupancy.back() |= 1 << to_morton_code(child) % slot_count;
  }
  return level;
}

inline Positions list_children(const OctreeLevel& level) {
  Positions children;
  for (std::size_t node = 0; node < level.positions.size(); ++node) {
    for (unsigned slots = level.occupancy[node]; slots != 0; slots &= slots - 1)
      children.push_back(2 * level.positions[node] + slot_offsets[std::countr_zero(slots)]);
  }
  return children;
}

}  // namespace voxcast::codec
