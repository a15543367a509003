#pragma once

#include <span>

#include "codec/aligned_buffer.h"
#include "codec/color/color_vector.h"
#include "codec/executor.h"
#include "codec/octree/position.h"

namespace voxcast::codec {

// A pass over fewer nodes takes less time than waking a thread.
inline constexpr std::uint32_t min_nodes_per_thread = 8192;

// By axis, the index of the adjacent node with the smaller or larger coordinate, or else the node's
// own. A lower neighbor precedes the node in Morton order.
struct FaceNeighbors {
  std::array<std::uint32_t, 3> lower, upper;
};

// The FaceNeighbors of a level's nodes, with one array for each direction.
struct NeighborTable {
  // A copy of the pointers, which stay in registers.
  struct View {
    FaceNeighbors operator[](std::size_t node) const {
      return {{lower[0][node], lower[1][node], lower[2][node]},
              {upper[0][node], upper[1][node], upper[2][node]}};
    }
    std::array<const std::uint32_t*, 3> lower, upper;
  };
  View get_view(std::size_t first_node = 0) const {
    return {{&lower[0][first_node], &lower[1][first_node], &lower[2][first_node]},
            {&upper[0][first_node], &upper[1][first_node], &upper[2][first_node]}};
  }

  std::array<AlignedBuffer<std::uint32_t>, 3> lower, upper;
};

// The children of a level's nodes.
struct Refinement {
  AlignedBuffer<std::uint8_t> occupancy;        // Never 0.
  AlignedBuffer<std::uint32_t> first_children;  // The entry after the last node's is the count.

  NodeRange get_children(NodeRange nodes) const {
    return {first_children[nodes.begin], first_children[nodes.end]};
  }
};

// The nodes of one level in Morton order.
struct TreeLevel {
  std::uint32_t node_count = 0;
  AlignedBuffer<Position> positions;
  AlignedBuffer<ColorVector> colors;
  Refinement children;
  NeighborTable neighbors;  // See NodeTree::link_neighbors.
  bool has_neighbors = false;

  std::span<const Position> get_positions() const { return {positions.data(), node_count}; }
};

// Stores get_value(slot) for each child of a node, from children on. It has no branch: it also
// writes the absent slots, which later slots and the next node overwrite.
template <typename Value>
[[gnu::always_inline]] inline void write_children(std::uint8_t occupancy, Value* children,
                                                  const auto& get_value) {
  const auto& ranks = child_ranks[occupancy];
#pragma GCC unroll 8
  for (int slot = 0; slot < slot_count; ++slot) children[ranks[slot]] = get_value(slot);
}

// The octree of a frame or of one slice, identical in the encoder and the decoder.
class NodeTree {
 public:
  // Starts the tree with the nodes of level, in Morton order, and all of their ancestors.
  void start_at_nodes(int level, std::span<const Position> positions);

  // Sets first_children from the occupancy of level, and returns the number of children.
  std::uint32_t count_children(int level);
  // Replaces the nodes of level - 1. Call count_children first.
  void add_children(int level, const Executor& executor = {});

  // Computes the neighbors of level, unless it has them.
  void link_neighbors(int level, const Executor& executor = {});

  TreeLevel& operator[](int level) { return levels_[level]; }
  const TreeLevel& operator[](int level) const { return levels_[level]; }

  NodeRange get_descendants(int level, NodeRange nodes, int descendant_level) const;

 private:
  void reset_level(int level, std::uint32_t node_count);

  std::array<TreeLevel, max_level + 1> levels_;
};

}  // namespace voxcast::codec
