#pragma once

#include <array>
#include <cstdlib>

#include "codec/entropy/range_coder.h"

// Each syntax is one template for both directions. Its coder's functions take the value to write
// and return it, or ignore that argument and return the value that they read.
namespace voxcast::codec {

// The probability of a 1 bit, which follows the bits that it codes.
using Probability = std::uint16_t;

// The result stays within [1, 65535] if probability starts there.
[[gnu::always_inline]] inline void adapt_probability(Probability& probability, unsigned bit) {
  constexpr int shift = 4;
  const int target = static_cast<int>(-bit & (0xffc0 - (2 << shift))) + (2 << shift);
  probability += (target - probability) >> shift;
}

class BitWriter {
 public:
  explicit BitWriter(Bytes& output) : encoder_(output) {}

  [[gnu::always_inline]] bool code_bit(Probability& probability, bool bit) {
    encoder_.encode_bit(bit, probability);
    adapt_probability(probability, bit);
    return bit;
  }

  bool code_raw_bit(bool bit) {
    encoder_.encode_bit(bit, even_probability);
    return bit;
  }

  void finish_stream() { encoder_.finish_stream(); }

 private:
  RangeEncoder encoder_;
};

class BitReader {
 public:
  explicit BitReader(ByteSpan input) : decoder_(input) {}

  [[gnu::always_inline]] bool code_bit(Probability& probability, bool /*bit*/) {
    const unsigned bit = decoder_.decode_bit(probability);
    adapt_probability(probability, bit);
    return bit != 0;
  }

  [[gnu::always_inline]] bool code_raw_bit(bool /*bit*/) {
    return decoder_.decode_bit(even_probability) != 0;
  }

  bool is_complete() const { return decoder_.is_complete(); }

 private:
  RangeDecoder decoder_;
};

// Codes the bits of value below its leading 1, which is bit number exponent.
[[gnu::always_inline]] inline std::uint64_t code_mantissa(auto& coder, int exponent,
                                                          std::uint64_t value) {
  std::uint64_t result = 1;
  while (exponent-- > 0) result = 2 * result + coder.code_raw_bit(value >> exponent & 1);
  return result;
}

// An Exp-Golomb code that learns the distribution of the exponents.
class IntegerModel {
 public:
  IntegerModel() { probabilities_.fill(even_probability); }

  // value is below 2^48.
  std::uint64_t code_unsigned(auto& coder, std::uint64_t value) {
    int exponent = 0;
    while (exponent < std::ssize(probabilities_) &&
           coder.code_bit(probabilities_[exponent], (value + 1) >> (exponent + 1) != 0))
      ++exponent;
    return code_mantissa(coder, exponent, value + 1) - 1;
  }

  std::int16_t code_signed(auto& coder, std::int16_t value) {
    const std::uint64_t magnitude = code_unsigned(coder, std::abs(value));
    return static_cast<std::int16_t>(magnitude != 0 && coder.code_raw_bit(value < 0) ? -magnitude
                                                                                     : magnitude);
  }

 private:
  std::array<Probability, 48> probabilities_;
};

}  // namespace voxcast::codec
