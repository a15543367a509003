#include "codec/version1/frame_tree.h"

#include <utility>

namespace voxcast::codec::version1 {
namespace {

int find_longest_axis(std::span<const Block> blocks) {
  std::array<int, 3> extents{};
  for (int axis = 0; axis < 3; ++axis) {
    int min = 0xffff, max = 0;
    for (const Block& block : blocks) {
      min = std::min(min, get_coordinate(block.position, axis));
      max = std::max(max, get_coordinate(block.position, axis));
    }
    extents[axis] = max - min;
  }
  return static_cast<int>(std::ranges::max_element(extents) - extents.begin());
}

}  // namespace

void find_blocks(const Level& level, NodeRange nodes, std::vector<Block>& blocks) {
  constexpr int low_bits = (1 << block_depth) - 1;
  constexpr Position block_mask = ~make_position(low_bits, low_bits, low_bits);
  const Position* positions = level.positions.data();
  blocks.clear();
  for (std::uint32_t begin = nodes.begin, end = begin; begin < nodes.end; begin = end) {
    while (end < nodes.end && ((positions[end] ^ positions[begin]) & block_mask) == 0) ++end;
    blocks.push_back({get_ancestor(positions[begin], block_depth), {begin, end}});
  }
}

void SlicePartition::split_blocks(std::size_t begin, std::size_t end, int first_slice,
                                  int slice_count) {
  const std::span<Block> blocks = std::span(blocks_).subspan(begin, end - begin);
  if (slice_count == 1) {
    std::ranges::sort(blocks, {}, [](const Block& block) { return block.nodes.begin; });
    first_blocks_[first_slice + 1] = end;
    return;
  }
  const int axis = find_longest_axis(blocks);
  std::ranges::sort(blocks, {}, [axis](const Block& block) {
    return std::pair(get_coordinate(block.position, axis), block.nodes.begin);
  });
  std::uint64_t node_count = 0;
  for (const Block& block : blocks) node_count += block.nodes.size();
  const int lower_slice_count = slice_count / 2;
  const std::uint64_t target_count = node_count * lower_slice_count / slice_count;
  std::size_t middle = begin;
  for (std::uint64_t count = 0; count < target_count; ++middle) {
    count += blocks_[middle].nodes.size();
  }
  split_blocks(begin, middle, first_slice, lower_slice_count);
  split_blocks(middle, end, first_slice + lower_slice_count, slice_count - lower_slice_count);
}

void SlicePartition::compute_slices(const Level& level, int slice_count) {
  find_blocks(level, {0, level.node_count}, blocks_);
  split_blocks(0, blocks_.size(), 0, slice_count);
  ranks_.reserve(level.node_count);
  std::uint32_t rank = 0;
  for (int slice = 0; slice < slice_count; ++slice) {
    for (const Block& block : get_blocks(slice)) {
      const NodeRange nodes = block.nodes;
      for (std::uint32_t node = nodes.begin; node < nodes.end; ++node) ranks_[node] = rank++;
    }
    first_ranks_[slice + 1] = rank;
  }
  ranks_[level.node_count] = rank;
}

void SlicePartition::start_slice(int slice_index, const Level& level, const Neighbors& neighbors,
                                 Subtree& slice, LevelBuilder& builder) const {
  const std::uint32_t first_rank = first_ranks_[slice_index];
  const std::uint32_t node_count = first_ranks_[slice_index + 1] - first_rank;
  Level& top = slice.reset(slice_top_level, node_count);
  Neighbors& top_neighbors = builder.start_at_level(slice_top_level, node_count);
  const std::span<const Block> blocks = get_blocks(slice_index);
  for (auto block = blocks.begin(); block != blocks.end();) {
    NodeRange nodes = block->nodes;
    while (++block != blocks.end() && block->nodes.begin == nodes.end) nodes.end = block->nodes.end;
    const std::uint32_t offset = ranks_[nodes.begin] - first_rank;
    const auto copy_block = [&](const auto& source, auto& destination) {
      std::copy_n(&source[nodes.begin], nodes.size(), &destination[offset]);
    };
    copy_block(level.positions, top.positions);
    copy_block(level.colors, top.colors);
    for (int axis = 0; axis < 3; ++axis) {
      copy_block(neighbors.lower_colors[axis], top_neighbors.lower_colors[axis]);
      copy_block(neighbors.upper_colors[axis], top_neighbors.upper_colors[axis]);
      // A neighbor in another slice becomes absent; the subtraction wraps for an earlier slice.
      const std::uint32_t* lower = &neighbors.lower_indices[axis][nodes.begin];
      std::transform(
          lower, lower + nodes.size(), &top_neighbors.lower_indices[axis][offset],
          [&](std::uint32_t node) { return std::min(ranks_[node] - first_rank, node_count); });
    }
  }
}

}  // namespace voxcast::codec::version1
