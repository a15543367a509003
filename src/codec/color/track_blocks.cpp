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
    if (level > leaf_level + 1) tree_.add_children(level);
    nodes = children.get_children(nodes);
  }
  tree_[leaf_level].node_count = nodes.size();
  tree_[leaf_level].colors.reserve(nodes.size());
}

void TrackBlock::select_reference(const TrackReference& track) {
  const auto get_block_code = [depth = block_level_ - track.level - 1](Position parent) {
    return to_morton_code(get_ancestor(parent, depth));
  };
  const auto parents = std::ranges::equal_range(
      track.positions, to_morton_code(tree_[block_level_].positions[0]), {}, get_block_code);
  const auto begin = static_cast<std::uint32_t>(parents.begin() - track.positions.begin());
  motion_.reference_parents = {begin, begin + static_cast<std::uint32_t>(parents.size())};
  grid_.assign_blocks(tree_, block_level_);
  motion_.grid = &grid_;
  motion_.vectors.assign(grid_.vertices.size(), Int16x4{});
}

}  // namespace voxcast::codec
