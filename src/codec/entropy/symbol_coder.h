#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "codec/aligned_buffer.h"
#include "core/bytes.h"

// A tabled asymmetric numeral system (tANS) for 16-bit integers. The context of a value selects one
// of a few static distributions, so a value takes one table lookup and no branch.
namespace voxcast::codec {

inline constexpr int symbol_state_bits = 8;
inline constexpr int symbol_state_count = 1 << symbol_state_bits;

// Symbol S stands for the value S + escape_value. A value that its distribution lacks is coded as
// escape_value, followed by the base-16 digits of its zigzag code.
inline constexpr int symbol_count = 64, escape_value = -symbol_count / 2;

constexpr int to_symbol(int value) {
  return value > escape_value && value < -escape_value ? value - escape_value : 0;
}

// The frequencies sum to symbol_state_count, and that of symbol 0 is positive.
using SymbolFrequencies = std::array<std::uint16_t, symbol_count>;
// By context and symbol.
using SymbolCounts = std::vector<std::array<std::uint32_t, symbol_count>>;

struct SymbolModel {
  std::span<const SymbolFrequencies> distributions;
  std::span<const std::uint8_t> distribution_indices;  // By context.
};

// After the model's distributions, each array has a uniform one for the digits.
struct SymbolTables {
  explicit SymbolTables(const SymbolModel& model);

  struct DecoderEntry {
    std::int8_t value;
    std::uint8_t bit_count;
    std::uint16_t next_state_base;
  };
  struct EncoderEntry {
    // (symbol_state_count + state + bit_count_offset) >> 16 bits are written; 0 if it is absent.
    std::int32_t bit_count_offset = 0;
    std::int32_t next_state_offset = 0;
  };

  const std::uint8_t* distribution_indices;
  std::vector<std::array<DecoderEntry, symbol_state_count>> decoder_entries;
  std::vector<std::array<EncoderEntry, symbol_count>> encoder_entries;
  std::vector<std::uint8_t> next_encoder_states;
};

// A local copy of a reader or a writer stays in registers. See also adaptive_coder.h.
class SymbolReader {
 public:
  static constexpr bool is_reader = true;
  // buffer receives a padded copy of input.
  SymbolReader(const SymbolTables& tables, ByteSpan input, AlignedBuffer<std::uint8_t>& buffer);

  [[gnu::always_inline]] int code_value(std::size_t context, int /*value*/) {
    const int value = read_symbol(entries_[distribution_indices_[context]]);
    if (value != escape_value) [[likely]]
      return value;
    SymbolReader copy = *this;
    const int escaped_value = copy.read_digits();
    position_ = copy.position_;
    state_ = copy.state_;
    next_state_ = copy.next_state_;
    return escaped_value;
  }

  // True if the input is exactly a stream of the values read so far.
  bool is_complete() const { return position_ == 8 * size_ && (state_ | next_state_) == 0; }

 private:
  using Entries = std::array<SymbolTables::DecoderEntry, symbol_state_count>;

  [[gnu::always_inline]] int read_symbol(const Entries& entries) {
    std::uint32_t bits;
    std::memcpy(&bits, bytes_ + std::min(position_ / 8, size_), sizeof(bits));
    const SymbolTables::DecoderEntry& entry = entries[state_];
    state_ = next_state_;
    next_state_ = entry.next_state_base + (bits >> position_ % 8 & ((1U << entry.bit_count) - 1));
    position_ += entry.bit_count;
    return entry.value;
  }
  std::int16_t read_digits();

  const std::uint8_t* distribution_indices_;
  const Entries *entries_, *digit_entries_;
  const std::uint8_t* bytes_;
  std::uint64_t size_, position_;   // In bytes and in bits.
  std::size_t state_, next_state_;  // Symbols alternate between them, so their lookups overlap.
};

// tANS encodes the last value first, so a writer only records the values for a SymbolEncoder.
class SymbolWriter {
 public:
  static constexpr bool is_reader = false;

  [[gnu::always_inline]] int code_value(std::size_t context, int value) {
    *end_++ = static_cast<std::uint32_t>(value) << 16 | context;
    return value;
  }

 private:
  friend class SymbolEncoder;
  std::uint32_t* end_ = nullptr;
};

class SymbolEncoder {
 public:
  // Returns a writer that can append max_value_count values. It is valid until the next call.
  SymbolWriter& reserve_values(std::size_t max_value_count);
  // Adds the recorded values to counts.
  void count_symbols(SymbolCounts& counts) const;
  // Appends the stream of the recorded values to output, and discards them.
  void finish_stream(const SymbolTables& tables, Bytes& output);

 private:
  std::span<const std::uint32_t> get_records() const { return {records_.data(), writer_.end_}; }

  std::vector<std::uint32_t> records_;
  SymbolWriter writer_;
  AlignedBuffer<std::uint8_t> bytes_;
};

}  // namespace voxcast::codec
