#pragma once

#include <array>
#include <cstdint>

#include "codec/color/color_vector.h"
#include "codec/octree/position.h"

// Colors are coded by tile, a run of consecutive nodes of one level. Each node has one SIMD lane.
//
// A node's children are split along x, each half along y, and each quarter along z. The splits and
// the slots form a binary heap: the sides of split S have the indices 2S + 1 and 2S + 2, and slot N
// has the index split_count + N. A split is coded if both of its sides have a child.
namespace voxcast::codec {

inline constexpr std::uint32_t tile_node_count = 32;
inline constexpr int split_count = slot_count - 1;
inline constexpr std::array<int, split_count> split_axes = {0, 1, 1, 2, 2, 2, 2};

// One element for each node of a tile.
template <typename Element>
struct alignas(sizeof(Element) == 1 ? 32 : 64) RowOf : std::array<Element, tile_node_count> {};
using Row = RowOf<std::int16_t>;
using ByteRow = RowOf<std::uint8_t>;

using SplitRows = std::array<Row, split_count>;
using TileCoefficients = std::array<SplitRows, channel_count>;

// The quantizer step halves with every fourth class, so that each coefficient has the same effect
// on the squared error of the leaves. A split that is not coded has class 0 and step 0.
inline constexpr int step_class_count = 16;

// What the transform derives from the geometry.
struct TileShape {
  std::array<ByteRow, split_count> upper_shares;  // Of the leaves; 7 fraction bits.
  std::array<ByteRow, split_count> step_classes;
  ByteRow coded_split_counts;
  std::array<std::uint32_t, split_count> coded_masks;  // One bit for each node.
};

}  // namespace voxcast::codec
