#pragma once

#include <array>
#include <cstdint>

#include "codec/encoded_frame.h"

namespace voxcast {

// What a relay tells a viewer with a head pose about one slice, so that the viewer can divide its
// decode time and its points without knowing where the slice is.
struct SliceHint {
  static constexpr int max_rank = 63;
  // A slice whose rank is higher by this much looks as sharp with nodes of twice the edge.
  static constexpr int ranks_per_level = 12;

  std::uint8_t rank : 6 = 0;       // 0 for the slice whose surface weighs most in the view error.
  std::uint8_t min_level : 2 = 0;  // The viewer cannot resolve nodes of a lower octree level.
  std::uint8_t area = 0;           // Its share of the last unsliced layer; 255 for the largest.
  bool operator==(const SliceHint&) const = default;
};

using SliceHints = std::array<SliceHint, max_slice_count>;

// A tile's parts of its stage, in units of 1 / whole. The base layer displays what the decoded
// tiles leave.
struct TileShares {
  static constexpr int whole = 16383;

  std::uint16_t area = 0;
  std::uint16_t view = 0;  // Of the weight in the view error.
  bool operator==(const TileShares&) const = default;
};

using TileMask = std::uint64_t;  // Bit T stands for tile id T.
constexpr TileMask get_tile_bit(TileId tile_id) { return TileMask{1} << tile_id; }

}  // namespace voxcast
