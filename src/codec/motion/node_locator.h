#pragma once

#include <span>
#include <vector>

#include "codec/octree/position.h"

namespace voxcast::codec {

// Finds the nodes of a level by position with two loads and no branch. Coordinates count modulo
// 256, which bounds the memory; of several nodes at one such position, it finds the last.
class NodeLocator {
 public:
  // Call remove_nodes before adding other nodes. first_index is the index of the first position.
  void add_nodes(std::span<const Position> positions, std::uint32_t first_index = 0);
  void remove_nodes();

  // A copy of the pointers, which stay in registers.
  struct View {
    // Returns 1 + the node's index, or 0. The key is the sum of the three axes' keys.
    std::uint32_t find_node(std::uint32_t key) const {
      return entries[bricks[key >> 6] + key % 64];
    }

    const std::uint32_t *bricks, *entries;
  };
  View get_view() const { return {bricks_.data(), entries_.data()}; }

  // Valid for offsets from 0 to 3, which give the keys of the next coordinates.
  static const std::uint32_t* get_keys(int axis, int coordinate) {
    return &keys[axis][coordinate & 255];
  }

 private:
  // Returns the entries of brick.
  std::uint32_t* add_brick(std::uint32_t brick);

  // The low 6 bits select a node in a brick of 4 x 4 x 4. Bricks are in Morton order.
  static constexpr auto keys = [] {
    std::array<std::array<std::uint32_t, 259>, 3> table{};
    for (int axis = 0; axis < 3; ++axis) {
      for (int index = 0; index < 259; ++index)
        table[axis][index] = dilated_bytes[index & 255] << (2 - axis);
    }
    return table;
  }();

  std::vector<std::uint32_t> bricks_;   // The offset in entries_; that of an empty brick is 0.
  std::vector<std::uint32_t> entries_;  // All 0 without nodes, like bricks_.
  std::vector<std::uint32_t> used_bricks_;
};

}  // namespace voxcast::codec
