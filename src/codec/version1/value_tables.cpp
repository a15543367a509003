#include "codec/version1/value_tables.h"

#include <bit>
#include <numeric>
#include <utility>

namespace voxcast::codec::version1 {
namespace {

using Frequencies = std::array<int, 256>;  // By symbol - escape_symbol.

// Magnitudes are beta-geometric: P(|v| > m) / P(|v| >= m) = (m + beta) / (m + beta + alpha), with
// the mean beta / (alpha - 1). All arithmetic has 16 fraction bits.
Frequencies compute_frequencies(int table_index) {
  constexpr std::int64_t one = 1 << 16, alpha = 9 * one;
  constexpr std::int64_t base_means[2] = {one * 5 / 512, one * 7 / 512};
  const std::int64_t beta = (table_index < 2 ? one * (1 + 3 * table_index) / 512
                                             : base_means[table_index % 2] << table_index / 2) *
                            (alpha - one) / one;
  // Both signs share the zero bin, so in a wide distribution it holds less than the model says.
  const std::int64_t zero_weight = one * (alpha + beta * 3 / 4) / (alpha + beta);
  std::int64_t survival = one - alpha * zero_weight / (alpha + beta);

  Frequencies frequencies{};
  for (int magnitude = 1; magnitude < -escape_symbol; ++magnitude) {
    const std::int64_t probability = survival * alpha / (magnitude * one + beta + alpha);
    const auto frequency =
        static_cast<int>((probability * value_state_count / 2 + one * 3 / 4) / one);
    if (frequency == 0) break;
    frequencies[magnitude - escape_symbol] = frequencies[-magnitude - escape_symbol] = frequency;
    survival -= probability;
  }
  frequencies[0] = static_cast<int>(survival * value_state_count / one) + 1;
  frequencies[-escape_symbol] =
      static_cast<int>(alpha * zero_weight / (alpha + beta) * value_state_count / one);
  // The most frequent symbols absorb the rounding error.
  int excess = std::accumulate(frequencies.begin(), frequencies.end(), -value_state_count);
  for (; excess > 0; --excess) --*std::ranges::max_element(frequencies);
  frequencies[-escape_symbol] -= excess;
  return frequencies;
}

void build_table(int table_index, ValueTables& tables) {
  const Frequencies frequencies = compute_frequencies(table_index);
  const int first_entry = table_index * value_state_count;
  // Spreads each symbol evenly: its occurrence N goes to the fraction (N + 1/2) / frequency.
  std::array<std::uint32_t, value_state_count> spread;
  int state_count = 0;
  for (int index = 0; index < std::ssize(frequencies); ++index) {
    const int frequency = frequencies[index];
    for (int occurrence = 0; occurrence < frequency; ++occurrence) {
      spread[state_count++] = ((2 * occurrence + 1) << 16) / frequency << 8 | index;
    }
  }
  std::ranges::sort(spread);

  Frequencies occurrences{};
  for (int state = 0; state < value_state_count; ++state) {
    const int index = spread[state] & 0xff;
    const int occurrence = occurrences[index]++;
    const unsigned reduced_state = frequencies[index] + occurrence;
    const int bit_count = value_state_bits + 1 - std::bit_width(reduced_state);
    tables.decoder_entries[first_entry + state] = {
        static_cast<std::int8_t>(index + escape_symbol), static_cast<std::uint8_t>(bit_count),
        static_cast<std::uint16_t>((reduced_state << bit_count) - value_state_count)};
  }
}

struct InitializedTables : ValueTables {
  InitializedTables() : ValueTables{} {
    for (unsigned scale = 0; scale <= max_scale; ++scale) {
      const int exponent = std::bit_width(scale | 1) - 1;
      first_entries[scale] =
          (scale < 2 ? scale : 2 * exponent + (2 * scale >> exponent & 1)) * value_state_count;
    }
    for (int index = 0; index < value_table_count; ++index) build_table(index, *this);
  }
};

}  // namespace

const ValueTables& get_value_tables() {
  static const InitializedTables tables;
  return tables;
}

}  // namespace voxcast::codec::version1
