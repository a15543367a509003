#pragma once

#include <span>
#include <vector>

#include "codec/version1/neighbors.h"

namespace voxcast::codec::version1 {

// The nodes of this level are distributed to the slices.
inline constexpr int slice_top_level = 2;

// A block is the nodes of one level that share their ancestor this many levels up: at most
// 8 x 8 x 8. Slices consist of whole blocks, and each block has one motion vector.
inline constexpr int block_depth = 3;

struct FrameTree {
  Subtree trunk;  // From the root down to slice_top_level.
  std::array<Subtree, max_version2_slice_count> slices;
  int slice_count = 0;  // 0 until the trunk has been partitioned.
};

struct Block {
  Position position;  // Of the common ancestor.
  NodeRange nodes;
};

// Replaces blocks with those that intersect nodes, clipped to nodes.
void find_blocks(const Level& level, NodeRange nodes, std::vector<Block>& blocks);

// Cuts the trunk's lowest level into compact slices of similar node count, by recursive splits of
// the longest axis. The decoder repeats the computation, so only the slice count is transmitted.
class SlicePartition {
 public:
  void compute_slices(const Level& level, int slice_count);

  // Starts slice with its share of the nodes and neighbors of the level given to compute.
  void start_slice(int slice_index, const Level& level, const Neighbors& neighbors, Subtree& slice,
                   LevelBuilder& builder) const;

  // In Morton order.
  std::span<const Block> get_blocks(int slice_index) const {
    return std::span(blocks_)
        .first(first_blocks_[slice_index + 1])
        .subspan(first_blocks_[slice_index]);
  }

 private:
  void split_blocks(std::size_t begin, std::size_t end, int first_slice, int slice_count);

  std::vector<Block> blocks_;  // By slice, then in Morton order.
  std::array<std::size_t, max_version2_slice_count + 1> first_blocks_{};
  std::array<std::uint32_t, max_version2_slice_count + 1> first_ranks_{};
  AlignedBuffer<std::uint32_t> ranks_;  // Each node's index in the order of blocks_.
};

}  // namespace voxcast::codec::version1
