#include "codec/color/track_blocks.h"

namespace voxcast::codec {

void TrackBlock::assign_subtree(const NodeTree& source, int block_level, std::uint32_t block_index,
                                int leaf_level) {
  block_level_ = block_level;
  tree_.start_at_nodes(block_level, source[block_level].get_positions().subspan(block_index, 1));
  NodeRange nodes{block_index, block_index + 1};
  for (int level = block_level; level > leaf_level; --level) {
    const Refinement& children = source[level].children;
    std::copy_n(&children.occupancy[nodes.begin], nodes.size(),
                tree_[level].children.occupancy.data());
    tree_.count_children(level);
    tree_.add_children(level);
    nodes = children.get_children(nodes);
  }
}

void TrackBlock::assign_reference(const TrackReference& track) {
  const auto get_block_code = [depth = block_level_ - track.level - 1](Position parent) {
    return to_morton_code(get_ancestor(parent, depth));
  };
  const auto parents = std::ranges::equal_range(
      track.positions, to_morton_code(tree_[block_level_].positions[0]), {}, get_block_code);
  reference_.level = track.level;
  reference_.positions.assign(parents.begin(), parents.end());
  reference_.samples.reserve(parents.size());
  std::copy_n(&track.samples[1 + (parents.begin() - track.positions.begin())], parents.size(),
              &reference_.samples[1]);
  grid_.assign_blocks(tree_, block_level_);
  motion_.grid = &grid_;
  motion_.vectors.assign(grid_.vertices.size(), Int16x4{});
}

}  // namespace voxcast::codec
