#include "codec/octree/node_tree.h"

#include <algorithm>
#include <numeric>

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/octree/node_tree.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/simd_operations-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {
namespace {

// A child in an upper half has its lower neighbor among its siblings; any other child, among the
// children of its parent's lower neighbor. Both arrays are by the child's rank.
struct LowerLinks {
  std::uint8_t outer_slots[slot_count];    // In the parent's neighbor, or else 0x80.
  std::uint8_t sibling_ranks[slot_count];  // The child's own rank if no sibling is its neighbor.
};

// By occupancy and axis.
alignas(16) constexpr auto lower_links = [] {
  std::array<std::array<LowerLinks, 3>, 256> table{};
  for (int occupancy = 0; occupancy < 256; ++occupancy) {
    for (int axis = 0; axis < 3; ++axis) {
      LowerLinks& links = table[occupancy][axis];
      for (int rank = 0, end = bit_counts[occupancy]; rank < end; ++rank) {
        const int slot = child_slots[occupancy][rank], other = slot ^ get_slot_bit(axis);
        links.outer_slots[rank] = other > slot ? other : 0x80;
        links.sibling_ranks[rank] =
            other < slot && (occupancy >> other & 1) != 0 ? child_ranks[occupancy][other] : rank;
      }
    }
  }
  return table;
}();

// By occupancy and slot: 1 + the child's rank, or 0 for an empty slot.
constexpr auto child_ordinals = [] {
  std::array<std::array<std::uint8_t, slot_count>, 256> table{};
  for (int occupancy = 0; occupancy < 256; ++occupancy) {
    for (int rank = 0; rank < bit_counts[occupancy]; ++rank)
      table[occupancy][child_slots[occupancy][rank]] = rank + 1;
  }
  return table;
}();

}  // namespace

void link_children(const TreeLevel& parents, int axis, TreeLevel& children) {
  constexpr CappedTag<std::uint32_t, slot_count> u32;
  constexpr Rebind<std::uint8_t, decltype(u32)> u8;
  const std::uint8_t* occupancy = parents.children.occupancy.data();
  const std::uint32_t* first_children = parents.children.first_children.data();
  const std::uint32_t* parent_lowers = parents.neighbors.lower[axis].data();
  std::uint32_t* lowers = children.neighbors.lower[axis].data();
  std::uint32_t* uppers = children.neighbors.upper[axis].data();
  for (std::size_t parent = 0, end = parents.node_count; parent < end; ++parent) {
    const std::size_t lower = parent_lowers[parent], first = first_children[parent];
    const LowerLinks& links = lower_links[occupancy[parent]][axis];
    const unsigned outer_occupancy = occupancy[lower] & -static_cast<unsigned>(lower < parent);
    const auto ordinals = LoadU(Full64<std::uint8_t>(), child_ordinals[outer_occupancy].data());
    const auto own_first = Set(u32, first_children[parent]);
    const auto outer_base = Sub(Set(u32, first_children[lower]), Set(u32, 1));
    for (std::size_t rank = 0; rank < slot_count; rank += Lanes(u32)) {
      const auto outer =
          PromoteTo(u32, shuffle_bytes(ordinals, Load(u8, links.outer_slots + rank)));
      const auto siblings = Add(own_first, PromoteTo(u32, Load(u8, links.sibling_ranks + rank)));
      StoreU(IfThenElse(Eq(outer, Zero(u32)), siblings, Add(outer_base, outer)), u32,
             lowers + first + rank);
    }
  }
  const std::uint32_t child_count = children.node_count;
  std::iota(uppers, uppers + child_count, 0U);
#pragma GCC unroll 4
  for (std::uint32_t child = 0; child < child_count; ++child) uppers[lowers[child]] = child;
}

void write_child_positions(const TreeLevel& parents, NodeRange range, Position* children) {
  constexpr CappedTag<Position, slot_count / 2> u64;
  const Position* positions = parents.positions.data();
  const std::uint8_t* occupancy = parents.children.occupancy.data();
  const std::uint32_t* first_children = parents.children.first_children.data();
  // Whole vectors for the last nodes would overwrite the children of the next range.
  const std::uint32_t vector_end = range.end - std::min<std::uint32_t>(range.size(), slot_count);
  for (std::uint32_t node = range.begin; node < vector_end; ++node) {
    const auto corner = Set(u64, 2 * positions[node]);
    const Position* offsets = child_offsets[occupancy[node]].data();
    Position* output = children + first_children[node];
    for (std::size_t rank = 0; rank < slot_count; rank += Lanes(u64))
      StoreU(Add(corner, Load(u64, offsets + rank)), u64, output + rank);
  }
  for (std::uint32_t node = vector_end; node < range.end; ++node) {
    for (int rank = 0; rank < bit_counts[occupancy[node]]; ++rank)
      children[first_children[node] + rank] =
          2 * positions[node] + child_offsets[occupancy[node]][rank];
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

}  // namespace

HWY_EXPORT(link_children);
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

void NodeTree::add_children(int level, const Executor& executor) {
  const TreeLevel& parents = levels_[level];
  reset_level(level - 1, parents.children.first_children[parents.node_count]);
  Position* children = levels_[level - 1].positions.data();
  executor.limit_threads(parents.node_count, min_nodes_per_thread)
      .process_ranges(parents.node_count, [&](int, std::uint32_t begin, std::uint32_t end) {
        HWY_DYNAMIC_DISPATCH(write_child_positions)(parents, {begin, end}, children);
      });
}

void NodeTree::link_neighbors(int level, const Executor& executor) {
  TreeLevel& nodes = levels_[level];
  if (nodes.has_neighbors) return;
  nodes.has_neighbors = true;
  if (nodes.node_count > 1) link_neighbors(level + 1, executor);
  executor.limit_threads(nodes.node_count, min_nodes_per_thread)
      .process_items(3, [&](int, int axis) {
        nodes.neighbors.lower[axis].reserve(nodes.node_count);
        nodes.neighbors.upper[axis].reserve(nodes.node_count);
        nodes.neighbors.lower[axis][0] = nodes.neighbors.upper[axis][0] = 0;
        if (nodes.node_count > 1)
          HWY_DYNAMIC_DISPATCH(link_children)(levels_[level + 1], axis, nodes);
      });
}

NodeRange NodeTree::get_descendants(int level, NodeRange nodes, int descendant_level) const {
  for (; level > descendant_level; --level) nodes = levels_[level].children.get_children(nodes);
  return nodes;
}

}  // namespace voxcast::codec
#endif
