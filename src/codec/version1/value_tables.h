#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

// The tANS tables for signed integers. They form one family of heavy-tailed distributions whose
// mean magnitude doubles every two tables, so coding a value needs only an estimate of that mean.
namespace voxcast::codec::version1 {

inline constexpr int value_table_count = 24;
inline constexpr int value_state_bits = 10;
inline constexpr int value_state_count = 1 << value_state_bits;

// Consecutive values of a run rotate through this many states, whose table lookups overlap.
inline constexpr int value_lane_count = 4;

// Stands for a value outside a table's alphabet, which is in a separate stream: one signed byte,
// or this byte and then the value in 16 bits.
inline constexpr int escape_symbol = -128;

// A context is an estimate of the mean magnitude in units of 1/64. A gain corrects the contexts of
// a whole segment, and their product, the scale, selects the table.
inline constexpr int max_context = 2047;
inline constexpr int max_scale = 4095;

constexpr int to_gain(std::uint8_t gain_code) { return gain_code * gain_code / 2; }

// scale = min(round(context * gain / 2^gain_shift), max_scale).
inline constexpr int gain_shift = 11;

struct ValueTables {
  struct DecoderEntry {
    std::int8_t symbol;
    std::uint8_t bit_count;
    std::uint16_t next_state_base;
  };

  std::array<std::uint16_t, max_scale + 1> first_entries;  // By scale.
  std::array<DecoderEntry, value_table_count * value_state_count> decoder_entries;
};

const ValueTables& get_value_tables();

// The scale at which the scale of a run without contexts is coded.
inline constexpr int run_header_scale = 512;

// Returns the scale for a run header, which is a scale's bit width less 7.
constexpr int get_run_scale(int run_header) { return 3 << std::clamp(run_header + 7, 0, 12) >> 2; }

}  // namespace voxcast::codec::version1
