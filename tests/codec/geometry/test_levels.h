#pragma once

#include "../../../benchmarks/codec/octree_levels.h"
#include "core/random.h"

namespace voxcast::codec {

// Returns the voxels that a sphere intersects. Its bounding box starts at (offset, offset, offset).
inline Positions make_sphere_positions(int radius, int offset = 0) {
  Positions positions;
  for (int x = -radius; x <= radius; ++x) {
    for (int y = -radius; y <= radius; ++y) {
      for (int z = -radius; z <= radius; ++z) {
        if (std::abs(x * x + y * y + z * z - radius * radius) <=
            std::abs(x) + std::abs(y) + std::abs(z))
          positions.push_back(
              make_position(x + radius + offset, y + radius + offset, z + radius + offset));
      }
    }
  }
  return sort_positions(positions);
}

// Returns up to node_count nodes with coordinates below extent, and random occupancy.
inline OctreeLevel make_random_level(int node_count, int extent, Random& random) {
  OctreeLevel level;
  for (int count = 0; count < node_count; ++count) {
    const int x = random.draw_index(extent), y = random.draw_index(extent);
    level.positions.push_back(make_position(x, y, random.draw_index(extent)));
  }
  level.positions = sort_positions(level.positions);
  level.occupancy.resize(level.positions.size());
  for (std::uint8_t& occupancy : level.occupancy) occupancy = 1 + random.draw_index(255);
  return level;
}

}  // namespace voxcast::codec
