#pragma once

#include <algorithm>

#include "codec/color/level_steps.h"
#include "codec/motion/motion_compensation.h"
#include "codec/octree/node_tree.h"

// A block track is an independent track that codes each block, a node of one level, as a tree of
// its own. A block's colors therefore depend only on its leaves, and a delta form can repeat them.
namespace voxcast::codec {

// Precedes the header of a block track, in place of independent_track_marker.
inline constexpr std::uint8_t block_track_marker = 254;
static_assert(block_track_marker > max_step_code);

// A block of a flat surface has about 20,000 leaves. One level lower, the key form of a band
// grows by 2.6% instead of 0.8% (journal/repeated-cells.md).
constexpr int get_track_block_level(int leaf_level, int cell_level) {
  constexpr int depth = 7;
  return std::min(std::max(leaf_level + depth, cell_level), max_level);
}

// The working memory for coding one block.
class TrackBlock {
 public:
  // Copies the geometry of the node block_index of block_level, down to leaf_level. The leaves get
  // no positions, which no track reads.
  void assign_subtree(const NodeTree& source, int block_level, std::uint32_t block_index,
                      int leaf_level);
  // Makes get_motion() a field without motion that reads only this block's leaves of track.
  // Requires is_valid_block_level(block_level, track.level).
  void select_reference(const TrackReference& track);

  NodeTree& get_tree() { return tree_; }
  const MotionField& get_motion() const { return motion_; }

 private:
  NodeTree tree_;
  int block_level_ = 0;
  MotionGrid grid_;
  MotionField motion_;
};

}  // namespace voxcast::codec
