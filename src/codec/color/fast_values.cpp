#include "codec/color/fast_values.h"

#include <cstring>

namespace voxcast::codec {
namespace {

// The high bits of a byte advance the split, and the low bits select what to add to its value. A
// longer gap or another value takes several bytes, so that the reader has no branch on them.
constexpr std::int16_t increments[] = {0, 1, -1, 2, -2, 5, -5, 0};
constexpr std::size_t max_advance = 31;

}  // namespace

void write_fast_values(std::span<const Int16x4> values, Bytes& output) {
  std::vector<std::uint32_t> nonzero_splits(values.size() + 1);
  Bytes bytes;
  for (int channel = 0; channel < channel_count; ++channel) {
    std::size_t count = 0, position = 0;
    for (std::size_t split = 0; split < values.size(); ++split) {
      nonzero_splits[count] = split;
      count += (to_bits(values[split]) >> (16 * channel) & 0xffff) != 0;
    }
    bytes.clear();
    for (const std::size_t split : std::span(nonzero_splits).first(count)) {
      for (; split - position > max_advance; position += max_advance)
        bytes.push_back(8 * max_advance);
      for (int value = values[split][channel]; value != 0; position = split) {
        const int code = 1 + (value < 0) + 2 * (std::abs(value) > 1) + 2 * (std::abs(value) > 4);
        bytes.push_back(8 * (split - position) + code);
        value -= increments[code];
      }
    }
    ByteWriter(output).write_sized_bytes(bytes);
  }
}

void read_fast_values(ByteReader& reader, std::span<Int16x4> values) {
  for (int channel = 0; channel < channel_count; ++channel) {
    std::size_t split = 0;
    for (const std::uint8_t byte : reader.read_sized_bytes()) {
      split += byte / 8;
      if (split >= values.size()) return reader.set_failed();
      const std::uint64_t increment = static_cast<std::uint16_t>(increments[byte % 8]);
      values[split] += std::bit_cast<Int16x4>(increment << (16 * channel));
    }
  }
}

}  // namespace voxcast::codec
