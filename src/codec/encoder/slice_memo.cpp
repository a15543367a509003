#include "codec/encoder/slice_memo.h"

#include <algorithm>
#include <utility>

#ifndef XXH_INLINE_ALL
#define XXH_INLINE_ALL
#endif
#include <xxhash.h>

#include "codec/bitstream/geometry_delta.h"

namespace voxcast::codec {
namespace {

// Covers the node's voxels and their colors.
std::uint64_t hash_subtree(const SourceTree& source, int level, std::uint32_t node,
                           std::uint64_t hash) {
  NodeRange nodes{node, node + 1};
  for (; level > 0; --level) {
    const SourceLevel& parents = source.levels[level];
    hash = XXH3_64bits_withSeed(&parents.occupancy[nodes.begin], nodes.size(), hash);
    nodes = {parents.first_children[nodes.begin],
             parents.first_children[nodes.end - 1] + bit_counts[parents.occupancy[nodes.end - 1]]};
    if (level <= min_cell_level) continue;
    // The descendants of different nodes of min_cell_level are not consecutive.
    for (std::uint32_t child = nodes.begin; child < nodes.end; ++child)
      hash = hash_subtree(source, level - 1, child, hash);
    return hash;
  }
  return XXH3_64bits_withSeed(&source.levels[0].colors[nodes.begin],
                              nodes.size() * sizeof(PackedColor), hash);
}

}  // namespace

void SliceMemo::start_frame(SourceRegion& source, const VoxelBox& box,
                            std::vector<std::uint64_t> settings) {
  constexpr double min_rest_fraction = 0.85;
  Region& region = source.get_region();
  const int cell_level = region.get_cell_colors().level;
  const std::span<const Position> cells = region.get_tree()[cell_level].get_positions();
  std::vector<std::uint64_t> hashes;
  hashes.reserve(cells.size());
  for (const NodeRange range : region.get_cell_ranges()) {
    for (std::uint32_t cell = range.begin; cell < range.end; ++cell)
      hashes.push_back(hash_subtree(source.get_source(), cell_level, cell, 0));
  }
  std::size_t repeated_count = 0;
  visit_common_positions(cells, cells_, [&](std::size_t cell, std::size_t previous_cell) {
    repeated_count += hashes[cell] == cell_hashes_[previous_cell];
  });
  is_at_rest_ = !cells.empty() && repeated_count >= min_rest_fraction * cells.size();
  if (repeated_count != cells.size() || cells.size() != cells_.size() || settings != settings_)
    units.clear();
  const auto surroundings = region.get_level_nodes(region.get_exact_level()).surroundings;
  has_same_surroundings_ = std::ranges::equal(surroundings, surroundings_) &&
                           (surroundings.empty() || (box.min == box_.min && box.max == box_.max));
  surroundings_.assign(surroundings.begin(), surroundings.end());
  box_ = box;
  settings_ = std::move(settings);
  cells_.assign(cells.begin(), cells.end());
  cell_hashes_ = std::move(hashes);
}

}  // namespace voxcast::codec
