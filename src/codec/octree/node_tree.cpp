#include "codec/octree/node_tree.h"

#include <algorithm>

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/octree/node_tree.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {

void write_child_positions(const TreeLevel& parents, Position* children) {
  constexpr hwy::HWY_NAMESPACE::CappedTag<Position, slot_count / 2> u64;
  const std::uint8_t* occupancy = parents.children.occupancy.data();
  const std::uint32_t* first_children = parents.children.first_children.data();
  for (const Position parent : parents.get_positions()) {
    const auto corner = Add(Set(u64, parent), Set(u64, parent));
    const Position* offsets = child_offsets[*occupancy++].data();
    Position* output = children + *first_children++;
    for (std::size_t rank = 0; rank < slot_count; rank += Lanes(u64))
      StoreU(Add(corner, Load(u64, offsets + rank)), u64, output + rank);
  }
}

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec {
namespace {

int get_slot(Position position) {
  return static_cast<int>((position & 1) << 2 | (position >> 16 & 1) << 1 | (position >> 32 & 1));
}

// Like child_ranks, but an absent slot has a rank that no index reaches.
constexpr auto present_child_ranks = [] {
  std::array<std::array<std::uint32_t, slot_count>, 256> ranks{};
  for (int occupancy = 0; occupancy < 256; ++occupancy) {
    for (int slot = 0; slot < slot_count; ++slot)
      ranks[occupancy][slot] = occupancy >> slot & 1 ? child_ranks[occupancy][slot] : 1U << 31;
  }
  return ranks;
}();

// A child in an upper half has its lower neighbor among its siblings; any other child, among the
// children of its parent's lower neighbor.
void link_children(const TreeLevel& parents, TreeLevel& children) {
  const std::uint8_t* occupancy = parents.children.occupancy.data();
  const std::uint32_t* first_children = parents.children.first_children.data();
  const FaceNeighbors* parent_neighbors = parents.neighbors.data();
  FaceNeighbors* neighbors = children.neighbors.data();
  for (std::uint32_t parent = 0, end = parents.node_count; parent < end; ++parent) {
    const std::uint32_t first = first_children[parent];
    const auto& ranks = child_ranks[occupancy[parent]];
    const auto& own_ranks = present_child_ranks[occupancy[parent]];
    const std::uint32_t* lower_ranks[3];
    std::uint32_t lower_firsts[3];
    for (int axis = 0; axis < 3; ++axis) {
      const std::uint32_t lower = parent_neighbors[parent].lower[axis];
      lower_ranks[axis] = present_child_ranks[occupancy[lower] * (lower != parent)].data();
      lower_firsts[axis] = first_children[lower];
    }
#pragma GCC unroll 8
    for (int slot = 0; slot < slot_count; ++slot) {
      const std::uint32_t child = first + ranks[slot];
      for (int axis = 0; axis < 3; ++axis) {
        const int other = slot ^ get_slot_bit(axis);
        neighbors[child].lower[axis] =
            other < slot ? first + own_ranks[other] : lower_firsts[axis] + lower_ranks[axis][other];
      }
    }
  }
  for (std::uint32_t child = 0, end = children.node_count; child < end; ++child) {
    for (int axis = 0; axis < 3; ++axis) {
      const std::uint32_t lower = std::min(neighbors[child].lower[axis], child);
      neighbors[child].lower[axis] = lower;
      neighbors[child].upper[axis] = neighbors[lower].upper[axis] = child;
    }
  }
}

}  // namespace

HWY_EXPORT(write_child_positions);

void NodeTree::reset_level(int level, std::uint32_t node_count) {
  TreeLevel& nodes = levels_[level];
  nodes.node_count = node_count;
  nodes.has_neighbors = false;
  nodes.positions.reserve(node_count);
  nodes.colors.reserve(node_count);
  if (level > 0) nodes.children.occupancy.reserve(node_count);
}

void NodeTree::start_at_nodes(int level, std::span<const Position> positions) {
  reset_level(level, positions.size());
  std::ranges::copy(positions, levels_[level].positions.data());
  while (++level <= max_level) {
    TreeLevel& parents = levels_[level];
    reset_level(level, levels_[level - 1].node_count);
    std::uint32_t count = 0;
    for (const Position child : levels_[level - 1].get_positions()) {
      if (count == 0 || parents.positions[count - 1] != get_ancestor(child, 1)) {
        parents.positions[count] = get_ancestor(child, 1);
        parents.children.occupancy[count++] = 0;
      }
      parents.children.occupancy[count - 1] |= 1 << get_slot(child);
    }
    parents.node_count = count;
    count_children(level);
  }
}

std::uint32_t NodeTree::count_children(int level) {
  const std::uint32_t node_count = levels_[level].node_count;
  levels_[level].children.first_children.reserve(node_count);
  const std::uint8_t* occupancy = levels_[level].children.occupancy.data();
  std::uint32_t* first_children = levels_[level].children.first_children.data();
  std::uint32_t child_count = 0;
  for (std::uint32_t node = 0; node < node_count; ++node) {
    first_children[node] = child_count;
    child_count += bit_counts[occupancy[node]];
  }
  return first_children[node_count] = child_count;
}

void NodeTree::add_children(int level) {
  const TreeLevel& parents = levels_[level];
  reset_level(level - 1, parents.children.first_children[parents.node_count]);
  HWY_DYNAMIC_DISPATCH(write_child_positions)(parents, levels_[level - 1].positions.data());
}

void NodeTree::link_neighbors(int level) {
  TreeLevel& nodes = levels_[level];
  if (nodes.has_neighbors) return;
  nodes.has_neighbors = true;
  nodes.neighbors.reserve(nodes.node_count);
  if (nodes.node_count <= 1) {
    nodes.neighbors[0] = {};
    return;
  }
  link_neighbors(level + 1);
  link_children(levels_[level + 1], nodes);
}

NodeRange NodeTree::get_descendants(int level, NodeRange nodes, int descendant_level) const {
  for (; level > descendant_level; --level) nodes = levels_[level].children.get_children(nodes);
  return nodes;
}

}  // namespace voxcast::codec
#endif
