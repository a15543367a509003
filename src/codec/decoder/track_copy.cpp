#include "codec/decoder/track_copy.h"

#include <algorithm>

namespace voxcast::codec {

void TrackCopy::assign_levels(const Region& region, int leaf_level) {
  leaf_level_ = leaf_level;
  exact_level_ = region.get_exact_level();
  node_counts_.clear();
  colors_.clear();
  predicted_occupancy_.clear();
  for (int level = region.get_cell_colors().level; level >= leaf_level; --level) {
    const TreeLevel& nodes = region.get_tree()[level];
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

}  // namespace voxcast::codec
