#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "codec/color/tile.h"
#include "core/byte_writer.h"

// One channel of a tile in the fast form: sized pairs of bytes, each the index of a value and a
// signed increment to it. A large value takes several pairs, so the reader has no branch.
namespace voxcast::codec {

// nonzero_masks has one bit for each nonzero value. No magnitude exceeds 16 * INT8_MAX.
inline void write_fast_values(const SplitRows& values,
                              const std::array<std::uint32_t, split_count>& nonzero_masks,
                              Bytes& output) {
  std::array<std::uint8_t, std::size_t{2} * 16 * split_count * tile_node_count> pairs;
  std::size_t size = 0;
  for (int split = 0; split < split_count; ++split) {
    for (std::uint32_t nodes = nonzero_masks[split]; nodes != 0; nodes &= nodes - 1) {
      const int node = std::countr_zero(nodes);
      for (int value = values[split][node]; value != 0;) {
        const int increment = std::clamp<int>(value, INT8_MIN, INT8_MAX);
        pairs[size++] = static_cast<std::uint8_t>(split * tile_node_count + node);
        pairs[size++] = static_cast<std::uint8_t>(increment);
        value -= increment;
      }
    }
  }
  ByteWriter(output).write_sized_bytes(ByteSpan(pairs.data(), size));
}

// The last row receives the increments of invalid indices.
inline void add_fast_values(ByteSpan pairs, std::array<Row, split_count + 1>& values) {
  for (std::size_t offset = 0; offset + 1 < pairs.size(); offset += 2) {
    values[pairs[offset] / tile_node_count][pairs[offset] % tile_node_count] +=
        static_cast<std::int8_t>(pairs[offset + 1]);
  }
}

}  // namespace voxcast::codec
