#include "codec/version1/neighbors.h"

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/version1/neighbors.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/simd_operations-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::version1::HWY_NAMESPACE {
using namespace codec::HWY_NAMESPACE;
namespace {

constexpr CappedTag<std::uint32_t, slot_count> u32;
constexpr Rebind<std::uint8_t, CappedTag<std::uint32_t, slot_count>> slot_bytes;
constexpr Full128<std::uint8_t> u8;

constexpr std::uint8_t no_child = 0xff;

// By occupancy: the slot of each child, and the rank of each slot's child or no_child.
struct ChildOrder {
  std::uint8_t slots[slot_count], ranks[slot_count];
};
constexpr auto child_orders = [] {
  std::array<ChildOrder, 256> orders{};
  for (int occupancy = 0; occupancy < 256; ++occupancy) {
    for (int slot = 0; slot < slot_count; ++slot) {
      const bool has_child = occupancy >> slot & 1;
      orders[occupancy].ranks[slot] = has_child ? child_ranks[occupancy][slot] : no_child;
      if (has_child) orders[occupancy].slots[child_ranks[occupancy][slot]] = slot;
    }
  }
  return orders;
}();

// Each parent writes eight children; the next parent overwrites those that do not exist.
void expand_nodes(const Level& parents, std::uint32_t* first_children, Level& children) {
  const std::uint8_t* occupancy = parents.occupancy.data();
  std::uint32_t* origins = children.colors.data();
  std::uint32_t child_count = 0;
  for (std::uint32_t parent = 0, end = parents.node_count; parent < end; ++parent) {
    const std::uint8_t* slots = child_orders[occupancy[parent]].slots;
    for (std::size_t rank = 0; rank < slot_count; rank += Lanes(u32)) {
      StoreU(Add(PromoteTo(u32, LoadU(slot_bytes, slots + rank)), Set(u32, parent * slot_count)),
             u32, origins + child_count + rank);
    }
    first_children[parent] = child_count;
    child_count += bit_counts[occupancy[parent]];
  }
  const Position* parent_positions = parents.positions.data();
  const PackedColor* child_colors = parents.child_colors.data();
  Position* positions = children.positions.data();
  for (std::size_t child = 0; child < child_count; ++child) {
    const std::size_t parent = origins[child] / slot_count, slot = origins[child] % slot_count;
    positions[child] = 2 * parent_positions[parent] + slot_offsets[slot];
    origins[child] = child_colors[get_child_color_index(parent, slot)];
  }
  children.colors[child_count] = 0;
}

// A child in the upper half has its lower neighbor among its siblings; any other child, among the
// children of the parent's lower neighbor. One byte shuffle finds the ranks of all eight.
template <int axis>
void link_nodes(const Level& parents, const Neighbors& parent_neighbors,
                const std::uint32_t* first_children, const Level& children, Neighbors& neighbors) {
  const std::uint8_t* occupancy = parents.occupancy.data();
  const std::uint32_t* lower_parents = parent_neighbors.lower_indices[axis].data();
  std::uint32_t* lower_indices = neighbors.lower_indices[axis].data();
  const std::uint32_t child_count = children.node_count;
  const auto slot_bit = Set(u8, get_slot_bit(axis));
  for (std::size_t parent = 0, end = parents.node_count; parent < end; ++parent) {
    const std::size_t lower = lower_parents[parent];
    const auto own =
        LoadU(u8, reinterpret_cast<const std::uint8_t*>(&child_orders[occupancy[parent]]));
    const auto other =
        LoadU(u8, reinterpret_cast<const std::uint8_t*>(&child_orders[occupancy[lower]]));
    const auto sibling_flags = IfThenElseZero(TestBit(own, slot_bit), Set(u8, slot_count));
    const auto ranks =
        shuffle_bytes(ConcatUpperUpper(u8, own, other), Or(Xor(own, slot_bit), sibling_flags));
    HWY_ALIGN std::uint8_t flagged_ranks[16];
    Store(Or(ranks, sibling_flags), u8, flagged_ranks);
    const std::uint32_t first_child = first_children[parent],
                        first_lower_child = first_children[lower];
    for (std::size_t index = 0; index < slot_count; index += Lanes(u32)) {
      const auto rank = PromoteTo(u32, LoadU(slot_bytes, flagged_ranks + index));
      const auto first =
          IfThenElse(TestBit(rank, Set(u32, slot_count)), Set(u32, first_child - slot_count),
                     Set(u32, first_lower_child));
      StoreU(IfThenElse(Eq(rank, Set(u32, no_child)), Set(u32, child_count), Add(first, rank)), u32,
             lower_indices + first_child + index);
    }
  }

  const PackedColor* colors = children.colors.data();
  PackedColor* lower_colors = neighbors.lower_colors[axis].data();
  PackedColor* upper_colors = neighbors.upper_colors[axis].data();
  std::fill_n(upper_colors, child_count, 0);
  for (std::size_t child = 0; child < child_count; ++child) {
    const std::size_t lower = lower_indices[child];
    lower_colors[child] = colors[lower];
    upper_colors[lower] = colors[child];
  }
}

}  // namespace

void expand_level(const Level& parents, const Neighbors& parent_neighbors,
                  std::uint32_t* first_children, Level& children, Neighbors& neighbors) {
  expand_nodes(parents, first_children, children);
  link_nodes<0>(parents, parent_neighbors, first_children, children, neighbors);
  link_nodes<1>(parents, parent_neighbors, first_children, children, neighbors);
  link_nodes<2>(parents, parent_neighbors, first_children, children, neighbors);
}

}  // namespace voxcast::codec::version1::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec::version1 {

HWY_EXPORT(expand_level);

void Neighbors::reserve(std::uint32_t node_count) {
  for (int axis = 0; axis < 3; ++axis) {
    lower_indices[axis].reserve(node_count);
    lower_colors[axis].reserve(node_count);
    upper_colors[axis].reserve(node_count);
  }
}

Neighbors& LevelBuilder::start_at_level(int level, std::uint32_t node_count) {
  level_ = level;
  neighbors_[level & 1].reserve(node_count);
  return neighbors_[level & 1];
}

void LevelBuilder::start_at_root(Subtree& subtree, int level, Position position,
                                 PackedColor root_color) {
  Level& root = subtree.reset(level, root_color == 0 ? 0 : 1);
  root.positions[0] = position;
  root.colors[0] = root_color;
  Neighbors& neighbors = start_at_level(level, 1);
  for (int axis = 0; axis < 3; ++axis) {
    neighbors.lower_indices[axis][0] = 1;
    neighbors.lower_colors[axis][0] = neighbors.upper_colors[axis][0] = 0;
  }
}

void LevelBuilder::descend(Subtree& subtree) {
  const Level& parents = subtree.get_level();
  const Neighbors& parent_neighbors = get_neighbors();
  const std::uint32_t child_count = subtree.cursor.child_count;
  subtree.cursor = {.level = subtree.cursor.level - 1};
  subtree.get_level().reset(child_count);
  Neighbors& neighbors = start_at_level(subtree.cursor.level, child_count);
  first_children_.reserve(parents.node_count);
  HWY_DYNAMIC_DISPATCH(expand_level)(parents, parent_neighbors, first_children_.data(),
                                     subtree.get_level(), neighbors);
}

}  // namespace voxcast::codec::version1
#endif
