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

// Adds a multiple of term to sum. products has that multiple of each low nibble, then of each high
// nibble, and is aligned to 16 bytes.
void add_multiple(const std::uint8_t* products, ByteSpan term, std::uint8_t* sum) {
  const hn::ScalableTag<std::uint8_t> tag;
  const auto low_products = hn::LoadDup128(tag, products);
  const auto high_products = hn::LoadDup128(tag, products + 16);
  const std::size_t lane_count = hn::Lanes(tag);
  // The first done_count bytes at offset have been added already.
  const auto add_vector = [&](std::size_t offset, std::size_t done_count) HWY_ATTR {
    const auto bytes =
        hn::IfThenZeroElse(hn::FirstN(tag, done_count), hn::LoadU(tag, term.data() + offset));
    const auto product =
        hn::Xor(hn::TableLookupBytes(low_products, hn::And(bytes, hn::Set(tag, 15))),
                hn::TableLookupBytes(high_products, hn::ShiftRight<4>(bytes)));
    hn::StoreU(hn::Xor(hn::LoadU(tag, sum + offset), product), tag, sum + offset);
  };
  std::size_t index = 0;
  for (; index + lane_count <= term.size(); index += lane_count) add_vector(index, 0);
  if (index > 0) return add_vector(term.size() - lane_count, index + lane_count - term.size());
  for (; index < term.size(); ++index)
    sum[index] ^= products[term[index] & 15] ^ products[16 + (term[index] >> 4)];
}

}  // namespace
}  // namespace voxcast::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast {
namespace {

HWY_EXPORT(add_multiple);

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
  alignas(64) FragmentBytes sum{};
  for (std::size_t index = 0; index < terms.size(); ++index) {
    HWY_DYNAMIC_DISPATCH(add_multiple)
    (get_products(get_exponent(index)).bytes.data(), terms[index], sum.data());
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
