#pragma once

#include <cstdint>
#include <vector>

#include "codec/octree/region.h"

namespace voxcast::codec {

// What the decoding of an independent track leaves in a region: its predicted levels, and the
// colors from its leaves up to the cells. A delta form restores all of it, or single blocks.
class TrackCopy {
 public:
  void assign_levels(const Region& region, int leaf_level);
  void clear_levels() { node_counts_.clear(); }
  // Returns false if the region's exact levels have other node counts, or the copy another level.
  bool restore_levels(Region& region, int leaf_level) const;
  // Restores the colors of one block of a region that has its leaves. Returns false unless the copy
  // has that block with the same node counts.
  bool restore_block(Region& region, int leaf_level, std::uint32_t block_index) const;

  std::size_t count_bytes() const { return colors_.capacity() * sizeof(ColorVector); }

 private:
  int leaf_level_ = 0, exact_level_ = 0;
  // Each is by level, from the cells down.
  std::vector<std::uint32_t> node_counts_;
  std::vector<ColorVector> colors_;
  std::vector<std::uint8_t> predicted_occupancy_;
  // For each level, the index in colors_ of each block's first node, and of the level's end.
  std::vector<std::uint32_t> block_offsets_;

  std::vector<Position> blocks_;
};

}  // namespace voxcast::codec
