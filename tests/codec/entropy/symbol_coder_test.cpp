#include "codec/entropy/symbol_coder.h"

#include <cmath>
#include <vector>

#include <gtest/gtest.h>

#include "codec/color/coefficient_model.h"
#include "core/random.h"

namespace voxcast::codec {
namespace {

struct Record {
  std::size_t context;
  int value;
};

Bytes encode_records(const SymbolTables& tables, const std::vector<Record>& records) {
  SymbolEncoder encoder;
  for (const Record& record : records)
    encoder.reserve_values(1).code_value(record.context, record.value);
  Bytes stream;
  encoder.finish_stream(tables, stream);
  return stream;
}

bool decodes_to_records(const SymbolTables& tables, const Bytes& stream,
                        const std::vector<Record>& records) {
  AlignedBuffer<std::uint8_t> buffer;
  SymbolReader reader(tables, stream, buffer);
  bool is_equal = true;
  for (const Record& record : records)
    is_equal &= reader.code_value(record.context, 0) == record.value;
  return is_equal && reader.is_complete();
}

TEST(SymbolCoderTest, Every16BitValueRoundTripsAmongSmallOnes) {
  Random random(1);
  std::vector<Record> records;
  for (int value = -32768; value <= 32767; ++value) {
    records.push_back({random.draw_index(coefficient_context_count), value});
    if (random.draw_index(2) == 0)
      records.push_back({random.draw_index(coefficient_context_count), value % 4});
  }
  const SymbolTables& tables = get_coefficient_tables();
  EXPECT_TRUE(decodes_to_records(tables, encode_records(tables, records), records));
}

TEST(SymbolCoderTest, RejectsEveryTruncationAndATrailingByte) {
  const SymbolTables& tables = get_coefficient_tables();
  Random random(2);
  for (std::vector<Record> records; records.size() < 40;
       records.push_back({random.draw_index(coefficient_context_count), 1})) {
    Bytes stream = encode_records(tables, records);
    EXPECT_TRUE(decodes_to_records(tables, stream, records)) << records.size();
    for (auto end = stream.begin(); end != stream.end(); ++end)
      EXPECT_FALSE(decodes_to_records(tables, {stream.begin(), end}, records));
    stream.push_back(0);
    EXPECT_FALSE(decodes_to_records(tables, stream, records));
  }
}

TEST(SymbolCoderTest, SizeIsWithinOnePercentOfTheEntropy) {
  constexpr int value_frequencies[] = {200, 40, 12, 3};
  SymbolFrequencies frequencies{1};
  std::vector<Record> records;
  double expected_size = 0;
  for (int value = 0; const int frequency : value_frequencies) {
    frequencies[to_symbol(value)] = frequency;
    records.insert(records.end(), 400 * frequency, {0, value++});
    expected_size += 400 * frequency * std::log2(255.0 / frequency) / 8;
  }
  Random(3).shuffle_range(records);
  const std::uint8_t index = 0;
  const SymbolTables tables({{&frequencies, 1}, {&index, 1}});
  EXPECT_NEAR(encode_records(tables, records).size(), expected_size, 0.01 * expected_size);
}

}  // namespace
}  // namespace voxcast::codec
