#pragma once

#include <algorithm>
#include <bit>

#include "core/bytes.h"

// A binary range coder with a 64-bit range that moves 32 bits at a time. A stream is the leading
// bytes of a big-endian fraction whose remaining bytes are 0.
namespace voxcast::codec {

// The probability of a 1 bit is in [1, 2^bit_probability_bits).
inline constexpr int bit_probability_bits = 16;
inline constexpr unsigned even_probability = 1 << (bit_probability_bits - 1);

// Returns how many bytes suffice to select a value in any interval of size range.
constexpr int count_final_bytes(std::uint64_t range) { return std::countl_zero(range) / 8 + 1; }

class RangeEncoder {
 public:
  // Appends to output.
  explicit RangeEncoder(Bytes& output) : output_(&output) {}

  [[gnu::always_inline]] void encode_bit(unsigned bit, unsigned probability) {
    const std::uint64_t split = (range_ >> bit_probability_bits) * probability;
    const std::uint64_t zero_mask = std::uint64_t{bit} - 1;
    add_to_low(split & zero_mask);
    range_ = split + ((range_ - 2 * split) & zero_mask);
    if (range_ >> 32 == 0) [[unlikely]] {
      append_bytes(*output_, low_, 4);
      low_ <<= 32;
      range_ <<= 32;
    }
  }

  void finish_stream() {
    const int byte_count = count_final_bytes(range_);
    add_to_low(~std::uint64_t{0} >> (8 * byte_count));
    append_bytes(*output_, low_, byte_count);
  }

 private:
  [[gnu::always_inline]] void add_to_low(std::uint64_t increment) {
    low_ += increment;
    if (low_ >= increment) [[likely]]
      return;
    // The fraction stays below 1, so the carry ends within this stream's bytes.
    for (auto byte = output_->rbegin(); ++*byte == 0;) ++byte;
  }

  static void append_bytes(Bytes& output, std::uint64_t value, int byte_count) {
    for (int index = 0; index < byte_count; ++index) output.push_back(value >> (56 - 8 * index));
  }

  Bytes* output_;
  std::uint64_t low_ = 0, range_ = ~std::uint64_t{0};
};

class RangeDecoder {
 public:
  explicit RangeDecoder(ByteSpan input) : input_(input) {
    read_word();
    read_word();
  }

  [[gnu::always_inline]] unsigned decode_bit(unsigned probability) {
    const std::uint64_t split = (range_ >> bit_probability_bits) * probability;
    const bool bit = offset_ < split;
    // The hint makes the compiler use conditional moves; a branch would often be mispredicted.
    range_ = __builtin_expect_with_probability(bit, 1, 0.5) ? split : range_ - split;
    offset_ = std::min(offset_, offset_ - split);
    if (range_ >> 32 == 0) [[unlikely]] {
      range_ <<= 32;
      read_word();
    }
    return bit;
  }

  // True if the input has the size of a stream of the bits decoded so far.
  bool is_complete() const {
    return input_.size() == read_size_ - sizeof(offset_) + count_final_bytes(range_);
  }

 private:
  [[gnu::always_inline]] void read_word() {
    for (int index = 0; index < 4; ++index, ++read_size_)
      offset_ = offset_ << 8 | (read_size_ < input_.size() ? input_[read_size_] : 0);
  }

  ByteSpan input_;
  std::size_t read_size_ = 0;
  std::uint64_t offset_ = 0, range_ = ~std::uint64_t{0};
};

}  // namespace voxcast::codec
