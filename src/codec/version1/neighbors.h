#pragma once

#include "codec/version1/subtree.h"

namespace voxcast::codec::version1 {

// The face neighbors of each node of a level. A lower neighbor has the smaller coordinate, so it
// precedes the node in Morton order.
struct Neighbors {
  std::array<AlignedBuffer<std::uint32_t>, 3> lower_indices;  // Per axis; node_count if absent.
  std::array<AlignedBuffer<PackedColor>, 3> lower_colors, upper_colors;  // 0 if absent.

  void reserve(std::uint32_t node_count);
};

// Derives each level of a subtree, with its neighbors, from the level above without any search.
class LevelBuilder {
 public:
  // Starts subtree at a root, or at no node if root_color is 0.
  void start_at_root(Subtree& subtree, int level, Position position, PackedColor root_color);

  // Moves the cursor from the end of a level to the start of the next lower one.
  void descend(Subtree& subtree);

  // Of the level that was built last.
  const Neighbors& get_neighbors() const { return neighbors_[level_ & 1]; }

  // Returns the neighbors of a top level, for the caller to fill in.
  Neighbors& start_at_level(int level, std::uint32_t node_count);

 private:
  int level_ = 0;
  std::array<Neighbors, 2> neighbors_;  // Indexed by the parity of the level.
  AlignedBuffer<std::uint32_t> first_children_;
};

}  // namespace voxcast::codec::version1
