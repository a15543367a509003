#include "delivery/wire/erasure_code.h"

#include <algorithm>

#include <gtest/gtest.h>

#include "codec/simd_targets.h"
#include "core/random.h"

// After codec/simd_targets.h.
#include <hwy/targets.h>

namespace voxcast {
namespace {

// Long multiplication in the documented field.
std::uint8_t multiply_elements(unsigned left, unsigned right) {
  unsigned product = 0;
  for (; right != 0; right >>= 1, left = left << 1 ^ (left >= 0x80 ? 0x11d : 0)) {
    if ((right & 1) != 0) product ^= left;
  }
  return static_cast<std::uint8_t>(product);
}

// Returns count distinct values below limit.
std::vector<std::size_t> draw_indexes(Random& random, std::size_t count, std::size_t limit) {
  std::vector<std::size_t> indexes;
  while (indexes.size() < count) {
    const std::size_t index = random.draw_index(limit);
    if (std::ranges::count(indexes, index) == 0) indexes.push_back(index);
  }
  return indexes;
}

TEST(ErasureCode, MultipliesEveryByteOnEveryTarget) {
  Bytes column(fragment_size - 1);
  for (std::size_t index = 0; index < column.size(); ++index) column[index] = index % 256;
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    const FragmentBytes parity = compute_parity(5, std::array{ByteSpan(column)});
    for (std::size_t index = 0; index < column.size(); ++index)
      EXPECT_EQ(multiply_elements(parity[index], 128 + 5), column[index])
          << hwy::TargetName(target);
    EXPECT_EQ(parity.back(), 0);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(ErasureCode, HasTheDocumentedMatrix) {
  const Bytes column = {1, 0x80, 0xff};
  for (unsigned row_index = 0; row_index < max_parity_row_count; ++row_index) {
    for (const unsigned column_index : {0, 1, 77, 127}) {
      std::vector<ByteSpan> columns(column_index);
      columns.emplace_back(column);
      const FragmentBytes parity = compute_parity(row_index, columns);
      for (std::size_t index = 0; index < column.size(); ++index) {
        ASSERT_EQ(multiply_elements(parity[index], (128 + row_index) ^ column_index),
                  column[index]);
      }
    }
  }
}

TEST(ErasureCode, AnyRowsRecoverAsManyColumns) {
  Random random(1);
  std::vector<FragmentBytes> fragments(max_parity_column_count);
  for (FragmentBytes& fragment : fragments) {
    for (std::uint8_t& byte : fragment) byte = static_cast<std::uint8_t>(random.draw_bits());
  }
  for (const std::size_t column_count : {1, 2, 9, 32, 128}) {
    for (std::size_t count = 1; count <= std::min(column_count, max_parity_row_count); ++count) {
      std::vector<ByteSpan> columns(fragments.data(), fragments.data() + column_count);
      std::vector<ParityFragment> rows;
      for (const std::size_t row_index : draw_indexes(random, count, max_parity_row_count))
        rows.push_back({row_index, compute_parity(row_index, columns)});
      std::vector<std::size_t> lost_indexes = draw_indexes(random, count, column_count);
      std::ranges::sort(lost_indexes);
      std::vector<FragmentBytes> expected;
      for (const std::size_t index : lost_indexes) {
        columns[index] = {};
        expected.push_back(fragments[index]);
      }
      ASSERT_TRUE(recover_columns(columns, rows) == expected) << count << " of " << column_count;
    }
  }
}

}  // namespace
}  // namespace voxcast
