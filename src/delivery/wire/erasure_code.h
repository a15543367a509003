#pragma once

#include <array>
#include <span>
#include <vector>

#include "delivery/wire/media_packet.h"

// A systematic Reed-Solomon code over GF(256) with a Cauchy matrix. The columns are the data
// fragments of one parity group, and each row is one parity fragment. Any N rows recover any N
// columns, and a row does not depend on how many others are sent.
namespace voxcast {

// Vectors that span two cache lines would take twice as long.
struct alignas(64) FragmentBytes : std::array<std::uint8_t, fragment_size> {};

struct ParityFragment {
  std::size_t row_index = 0;  // Below max_parity_row_count.
  FragmentBytes bytes{};
};

// columns has at most max_parity_column_count elements. Each counts as padded with zeros.
FragmentBytes compute_parity(std::size_t row_index, std::span<const ByteSpan> columns);

// Adds one column's terms to the sums of consecutive rows, from first_row_index on. After all
// columns, a sum that started at zero is the row's parity.
void add_parity_column(std::size_t column_index, ByteSpan column, std::size_t first_row_index,
                       std::span<FragmentBytes> sums);

// Returns the contents of the empty elements of columns, in order. rows has one element for each of
// them, and no row_index twice.
std::vector<FragmentBytes> recover_columns(std::span<const ByteSpan> columns,
                                           std::span<const ParityFragment> rows);

}  // namespace voxcast
