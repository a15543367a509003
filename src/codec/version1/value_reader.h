#pragma once

#include "codec/aligned_buffer.h"
#include "codec/version1/value_tables.h"
#include "core/bytes.h"

namespace voxcast::codec::version1 {

struct ValueStream {
  AlignedBuffer<std::uint8_t> bytes;  // A padded copy, so that a refill needs no bounds check.
  std::size_t bit_position = 0, bit_limit = 0;
  std::array<std::size_t, value_lane_count> states{};
  ByteSpan escapes;
};

// Reads the runs that ValueWriter wrote. Damaged input yields arbitrary values, and then
// is_complete() is almost certainly false.
class ValueReader {
 public:
  static constexpr std::size_t max_run_size = 512;  // Of a run with indices.

  void reset(ByteSpan symbols, ByteSpan escapes);

  // Reads values[index] at the scale scales[index] for each of indices, and after each also
  // second_values[index] unless that is null.
  void read_run(std::span<const std::int16_t> indices, const std::int16_t* scales,
                std::int16_t* values, std::int16_t* second_values);

  // Reads a run that carries its own scale.
  void read_run(std::span<std::int16_t> values);

  // True if exactly the whole input was consumed.
  bool is_complete() const;

 private:
  static constexpr std::size_t escape_padding_size = 3;

  ValueStream stream_;
  AlignedBuffer<std::uint8_t> escape_bytes_;
};

}  // namespace voxcast::codec::version1
