#include "delivery/wire/erasure_code.h"

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "delivery/wire/erasure_code.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace voxcast::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Adds a multiple of term to each of SumCount sums, which share the splitting of term into nibbles.
// An element of products has that multiple of each low nibble, then of each high nibble, and is
// aligned to 16 bytes.
template <std::size_t SumCount>
void add_to_sums(const std::uint8_t* const* products, ByteSpan term, FragmentBytes* sums) {
  const hn::ScalableTag<std::uint8_t> tag;
  const auto load_products = [&](std::size_t row, std::size_t offset) HWY_ATTR {
    return hn::LoadDup128(tag, products[std::min(row, SumCount - 1)] + offset);
  };
  // Some targets do not allow arrays of vectors.
  const auto low0 = load_products(0, 0), high0 = load_products(0, 16), low1 = load_products(1, 0),
             high1 = load_products(1, 16);
  const auto low2 = load_products(2, 0), high2 = load_products(2, 16), low3 = load_products(3, 0),
             high3 = load_products(3, 16);
  const auto add_vector = [&](std::size_t offset, auto bytes) HWY_ATTR {
    const auto low_nibbles = hn::And(bytes, hn::Set(tag, 15)),
               high_nibbles = hn::ShiftRight<4>(bytes);
    const auto add_product = [&](std::size_t row, auto low_products, auto high_products) HWY_ATTR {
      if (row >= SumCount) return;
      std::uint8_t* const sum = sums[row].data() + offset;
      const auto product = hn::Xor(hn::TableLookupBytes(low_products, low_nibbles),
                                   hn::TableLookupBytes(high_products, high_nibbles));
      hn::StoreU(hn::Xor(hn::LoadU(tag, sum), product), tag, sum);
    };
    add_product(0, low0, high0);
    add_product(1, low1, high1);
    add_product(2, low2, high2);
    add_product(3, low3, high3);
  };
  const std::size_t lane_count = hn::Lanes(tag);
  std::size_t index = 0;
  for (; index + lane_count <= term.size(); index += lane_count)
    add_vector(index, hn::LoadU(tag, term.data() + index));
  if (index > 0) {
    // The last vector overlaps bytes that have been added already.
    const std::size_t offset = term.size() - lane_count;
    return add_vector(offset, hn::IfThenZeroElse(hn::FirstN(tag, index - offset),
                                                 hn::LoadU(tag, term.data() + offset)));
  }
  for (; index < term.size(); ++index) {
    for (std::size_t row = 0; row < SumCount; ++row)
      sums[row][index] ^= products[row][term[index] & 15] ^ products[row][16 + (term[index] >> 4)];
  }
}

void add_multiples(const std::uint8_t* const* products, ByteSpan term,
                   std::span<FragmentBytes> sums) {
  std::size_t row = 0;
  for (; row + 4 <= sums.size(); row += 4) add_to_sums<4>(products + row, term, &sums[row]);
  for (; row < sums.size(); ++row) add_to_sums<1>(products + row, term, &sums[row]);
}

}  // namespace
}  // namespace voxcast::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast {
namespace {

HWY_EXPORT(add_multiples);

constexpr int nonzero_element_count = 255;
static_assert(max_parity_column_count + max_parity_row_count <= 256);

// The field's polynomial is x^8 + x^4 + x^3 + x^2 + 1, for which 2 is a generator.
constexpr std::uint8_t double_element(std::uint8_t element) {
  return static_cast<std::uint8_t>(element << 1 ^ (element >= 0x80 ? 0x1d : 0));
}

struct FieldTables {
  std::array<std::uint8_t, nonzero_element_count> powers{};
  std::array<std::uint8_t, nonzero_element_count + 1> logarithms{};
};

constexpr FieldTables field_tables = [] {
  FieldTables tables;
  std::uint8_t element = 1;
  for (int exponent = 0; exponent < nonzero_element_count; ++exponent) {
    tables.powers[exponent] = element;
    tables.logarithms[element] = static_cast<std::uint8_t>(exponent);
    element = double_element(element);
  }
  return tables;
}();

struct alignas(16) NibbleProducts {
  std::array<std::uint8_t, 32> bytes{};
};

// By the logarithm of the factor.
constexpr std::array<NibbleProducts, nonzero_element_count> nibble_products = [] {
  std::array<NibbleProducts, nonzero_element_count> tables;
  for (int exponent = 0; exponent < nonzero_element_count; ++exponent) {
    for (int nibble = 1; nibble < 16; ++nibble) {
      for (const int half : {0, 1}) {
        const int logarithm = exponent + field_tables.logarithms[nibble << 4 * half];
        tables[exponent].bytes[16 * half + nibble] =
            field_tables.powers[logarithm % nonzero_element_count];
      }
    }
  }
  return tables;
}();

const NibbleProducts& get_products(int exponent) {
  const int remainder = exponent % nonzero_element_count;
  return nibble_products[remainder < 0 ? remainder + nonzero_element_count : remainder];
}

// Returns the logarithm of left + right; 0 if they are equal, so that a product omits that factor.
int get_sum_logarithm(std::size_t left, std::size_t right) {
  return field_tables.logarithms[left ^ right];
}

// The matrix entry of a row and a column is 1 / (get_row_element(row_index) + column_index).
std::size_t get_row_element(std::size_t row_index) { return max_parity_column_count + row_index; }

void add_bytes(ByteSpan addend, FragmentBytes& sum) {
  for (std::size_t index = 0; index < addend.size(); ++index) sum[index] ^= addend[index];
}

// Returns the sum of terms[index] * 2^get_exponent(index).
template <typename Terms, typename GetExponent>
FragmentBytes combine_terms(const Terms& terms, GetExponent get_exponent) {
  FragmentBytes sum{};
  for (std::size_t index = 0; index < terms.size(); ++index) {
    const std::uint8_t* const products = get_products(get_exponent(index)).bytes.data();
    HWY_DYNAMIC_DISPATCH(add_multiples)(&products, terms[index], {&sum, 1});
  }
  return sum;
}

// The inverse of a Cauchy matrix is its transpose with each row and column scaled. Returns the
// logarithm of the scale of element, which is one of own_elements.
int compute_scale_logarithm(std::size_t element, std::span<const std::size_t> own_elements,
                            std::span<const std::size_t> other_elements) {
  int logarithm = 0;
  for (const std::size_t other : other_elements) logarithm += get_sum_logarithm(element, other);
  for (const std::size_t own : own_elements) logarithm -= get_sum_logarithm(element, own);
  return logarithm;
}

}  // namespace

FragmentBytes compute_parity(std::size_t row_index, std::span<const ByteSpan> columns) {
  return combine_terms(columns, [&](std::size_t column_index) {
    return -get_sum_logarithm(get_row_element(row_index), column_index);
  });
}

void add_parity_column(std::size_t column_index, ByteSpan column, std::size_t first_row_index,
                       std::span<FragmentBytes> sums) {
  std::array<const std::uint8_t*, max_parity_row_count> products;
  for (std::size_t offset = 0; offset < sums.size(); ++offset)
    products[offset] =
        get_products(-get_sum_logarithm(get_row_element(first_row_index + offset), column_index))
            .bytes.data();
  HWY_DYNAMIC_DISPATCH(add_multiples)(products.data(), column, sums);
}

std::vector<FragmentBytes> recover_columns(std::span<const ByteSpan> columns,
                                           std::span<const ParityFragment> rows) {
  std::vector<std::size_t> missing_indexes;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    if (columns[index].empty()) missing_indexes.push_back(index);
  }
  std::vector<std::size_t> row_elements;
  std::vector<FragmentBytes> syndromes;  // The parity of the missing columns alone.
  for (const ParityFragment& row : rows) {
    row_elements.push_back(get_row_element(row.row_index));
    add_bytes(row.bytes, syndromes.emplace_back(compute_parity(row.row_index, columns)));
  }
  std::array<int, max_parity_row_count> row_scales{};
  for (std::size_t index = 0; index < rows.size(); ++index)
    row_scales[index] = compute_scale_logarithm(row_elements[index], row_elements, missing_indexes);

  std::vector<FragmentBytes> recovered;
  for (const std::size_t column_index : missing_indexes) {
    const int column_scale = compute_scale_logarithm(column_index, missing_indexes, row_elements);
    recovered.push_back(combine_terms(syndromes, [&](std::size_t index) {
      return column_scale + row_scales[index] -
             get_sum_logarithm(row_elements[index], column_index);
    }));
  }
  return recovered;
}

}  // namespace voxcast
#endif
