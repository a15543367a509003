#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "protocol/tile_messages.h"

namespace voxcast {

inline constexpr std::uint64_t all_tiles = UINT64_MAX;  // For SubscribeRequest::sent_tiles.

// The most layers of each tile that a node uses, by tile id. Below 2, it uses none, since layer 0
// of a tile is useless alone.
struct TileLayerLimits : std::array<std::uint8_t, max_tile_id + 1> {
  explicit TileLayerLimits(int layer_limit = 0) : array{} {
    fill(static_cast<std::uint8_t>(layer_limit));
  }
  bool has_any_tile() const { return std::ranges::max(*this) > 1; }
};

// A list whose last element also stands for all later ones, so that equal limits take two bytes.
template <>
struct FieldCodec<TileLayerLimits> {
  static void write_field(ByteWriter& writer, const TileLayerLimits& limits) {
    std::size_t count = limits.size();
    while (count > 1 && limits[count - 2] == limits.back()) --count;
    writer.write_sized_bytes(ByteSpan(limits).first(count));
  }
  static void read_field(ByteReader& reader, TileLayerLimits& limits) {
    const ByteSpan values = reader.read_sized_bytes();
    if (values.empty() || values.size() > limits.size()) return reader.set_failed();
    limits.fill(values.back());
    std::ranges::copy(values, limits.begin());
  }
};

}  // namespace voxcast
