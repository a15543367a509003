#include "codec/decoder/track_copy.h"

#include <algorithm>

#include "codec/color/track_blocks.h"

namespace voxcast::codec {

void TrackCopy::assign_levels(const Region& region, int leaf_level) {
  leaf_level_ = leaf_level;
  exact_level_ = region.get_exact_level();
  node_counts_.clear();
  colors_.clear();
  predicted_occupancy_.clear();
  block_offsets_.clear();
  const NodeTree& tree = region.get_tree();
  const int cell_level = region.get_cell_colors().level;
  const int block_level = get_track_block_level(leaf_level, cell_level);
  const std::span<const Position> blocks = tree[block_level].get_positions();
  blocks_.assign(blocks.begin(), blocks.end());
  std::size_t color_count = 0;
  for (int level = cell_level; level >= leaf_level; --level) color_count += tree[level].node_count;
  // The growth of insert() could double the capacity. A slice at rest hardly changes its size.
  if (colors_.capacity() < color_count) colors_.reserve(color_count + color_count / 32);
  for (int level = cell_level; level >= leaf_level; --level) {
    const TreeLevel& nodes = tree[level];
    for (std::uint32_t block = 0; block <= blocks.size(); ++block)
      block_offsets_.push_back(colors_.size() +
                               tree.get_descendants(block_level, {0, block}, level).end);
    node_counts_.push_back(nodes.node_count);
    colors_.insert(colors_.end(), nodes.colors.data(), nodes.colors.data() + nodes.node_count);
    if (level > exact_level_ || level == leaf_level) continue;
    const std::uint8_t* occupancy = nodes.children.occupancy.data();
    predicted_occupancy_.insert(predicted_occupancy_.end(), occupancy,
                                occupancy + nodes.node_count);
  }
}

bool TrackCopy::restore_levels(Region& region, int leaf_level) const {
  int level = region.get_cell_colors().level;
  if (leaf_level != leaf_level_ || region.get_exact_level() != exact_level_ ||
      std::ssize(node_counts_) != level + 1 - leaf_level)
    return false;
  NodeTree& tree = region.get_tree();
  const ColorVector* colors = colors_.data();
  const std::uint8_t* occupancy = predicted_occupancy_.data();
  for (const std::uint32_t node_count : node_counts_) {
    if (tree[level].node_count != node_count) return false;
    std::copy_n(colors, node_count, tree[level].colors.data());
    colors += node_count;
    if (level <= exact_level_ && level > leaf_level) {
      std::copy_n(occupancy, node_count, tree[level].children.occupancy.data());
      occupancy += node_count;
      tree.count_children(level);
      tree.add_children(level);
    }
    --level;
  }
  return true;
}

bool TrackCopy::restore_block(Region& region, int leaf_level, std::uint32_t block_index) const {
  const int cell_level = region.get_cell_colors().level;
  if (leaf_level != leaf_level_ || std::ssize(node_counts_) != cell_level + 1 - leaf_level)
    return false;
  NodeTree& tree = region.get_tree();
  const int block_level = get_track_block_level(leaf_level, cell_level);
  const Position position = tree[block_level].positions[block_index];
  const auto block =
      std::ranges::lower_bound(blocks_, to_morton_code(position), {}, to_morton_code);
  if (block == blocks_.end() || *block != position) return false;
  std::size_t offset_index = block - blocks_.begin();
  for (int level = cell_level; level >= leaf_level; --level, offset_index += blocks_.size() + 1) {
    const NodeRange nodes =
        tree.get_descendants(block_level, {block_index, block_index + 1}, level);
    const std::uint32_t offset = block_offsets_[offset_index];
    if (block_offsets_[offset_index + 1] - offset != nodes.size()) return false;
    std::copy_n(&colors_[offset], nodes.size(), &tree[level].colors[nodes.begin]);
  }
  return true;
}

}  // namespace voxcast::codec
