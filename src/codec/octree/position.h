#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace voxcast::codec {

// A node of level L is a cube of 2^L voxels per edge; voxels are level 0.
inline constexpr int max_level = 16;

// A node's coordinates in units of its own edge: x in bits 0-15, y in 16-31, z in 32-47.
using Position = std::uint64_t;

constexpr Position make_position(int x, int y, int z) {
  return Position{static_cast<std::uint16_t>(x)} | Position{static_cast<std::uint16_t>(y)} << 16 |
         Position{static_cast<std::uint16_t>(z)} << 32;
}

constexpr int get_coordinate(Position position, int axis) {
  return static_cast<std::uint16_t>(position >> (16 * axis));
}

constexpr Position get_ancestor(Position position, int level_difference) {
  const int mask = 0xffff >> level_difference;
  return position >> level_difference & make_position(mask, mask, mask);
}

// Consecutive nodes of one level.
struct NodeRange {
  std::uint32_t begin = 0, end = 0;
  std::uint32_t size() const { return end - begin; }
};

// A child's slot is 4x + 2y + z. Bit S of a node's occupancy is set if slot S has a child.
inline constexpr int slot_count = 8;

constexpr int get_slot_bit(int axis) { return 4 >> axis; }

inline constexpr auto slot_offsets = [] {
  std::array<Position, slot_count> offsets{};
  for (int slot = 0; slot < slot_count; ++slot) {
    offsets[slot] = make_position(slot >> 2, slot >> 1 & 1, slot & 1);
  }
  return offsets;
}();

// Baseline x86-64 has no population count instruction.
inline constexpr auto bit_counts = [] {
  std::array<std::uint8_t, 256> counts{};
  for (unsigned byte = 0; byte < 256; ++byte) counts[byte] = std::popcount(byte);
  return counts;
}();

// child_ranks[occupancy][slot] is the number of children in lower slots.
inline constexpr auto child_ranks = [] {
  std::array<std::array<std::uint8_t, slot_count>, 256> ranks{};
  for (int occupancy = 0; occupancy < 256; ++occupancy) {
    for (int slot = 0; slot < slot_count; ++slot) {
      ranks[occupancy][slot] = bit_counts[occupancy & ((1 << slot) - 1)];
    }
  }
  return ranks;
}();

// child_slots[occupancy][rank] is the slot of a child, or 0 after the last.
inline constexpr auto child_slots = [] {
  std::array<std::array<std::uint8_t, slot_count>, 256> slots{};
  for (int occupancy = 0; occupancy < 256; ++occupancy) {
    for (int slot = 0; slot < slot_count; ++slot) {
      if ((occupancy >> slot & 1) != 0) slots[occupancy][child_ranks[occupancy][slot]] = slot;
    }
  }
  return slots;
}();

// The slot_offsets of child_slots.
alignas(64) inline constexpr auto child_offsets = [] {
  std::array<std::array<Position, slot_count>, 256> offsets{};
  for (int occupancy = 0; occupancy < 256; ++occupancy) {
    for (int rank = 0; rank < slot_count; ++rank)
      offsets[occupancy][rank] = slot_offsets[child_slots[occupancy][rank]];
  }
  return offsets;
}();

// The slots on the path from the root to a node, three bits each.
using MortonCode = std::uint64_t;

// Moves bit N of a byte to bit 3N.
inline constexpr auto dilated_bytes = [] {
  std::array<std::uint32_t, 256> dilated{};
  for (unsigned byte = 0; byte < 256; ++byte) {
    for (int bit = 0; bit < 8; ++bit) dilated[byte] |= (byte >> bit & 1) << (3 * bit);
  }
  return dilated;
}();

constexpr MortonCode to_morton_code(Position position) {
  MortonCode code = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const int coordinate = get_coordinate(position, axis);
    code = code << 1 | MortonCode{dilated_bytes[coordinate >> 8]} << 24 |
           dilated_bytes[coordinate & 0xff];
  }
  return code;
}

constexpr Position from_morton_code(MortonCode code) {
  const auto extract_coordinate = [](std::uint64_t bits) {
    bits &= 0x249249249249;
    bits = (bits | bits >> 2) & 0x0c30c30c30c3;
    bits = (bits | bits >> 4) & 0x00f00f00f00f;
    bits = (bits | bits >> 8) & 0x0000ff0000ff;
    return static_cast<int>((bits | bits >> 16) & 0xffff);
  };
  return make_position(extract_coordinate(code >> 2), extract_coordinate(code >> 1),
                       extract_coordinate(code));
}

}  // namespace voxcast::codec
