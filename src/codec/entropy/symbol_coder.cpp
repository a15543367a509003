#include "codec/entropy/symbol_coder.h"

#include <bit>

// A stream is read from the low bit of its first byte: zeros, a 1, the two initial states, and the
// bits of each state transition. Both final states are 0.
namespace voxcast::codec {
namespace {

constexpr int digit_bits = 4, max_digit_count = 4;
constexpr unsigned continuation_flag = 1 << digit_bits;

constexpr SymbolFrequencies digit_frequencies = [] {
  SymbolFrequencies frequencies{};
  std::fill_n(&frequencies[to_symbol(0)], 2 * continuation_flag,
              symbol_state_count / (2 * continuation_flag));
  return frequencies;
}();

// Returns the symbol of each state. Those of one symbol are evenly spaced.
std::array<std::uint32_t, symbol_state_count> spread_symbols(const SymbolFrequencies& frequencies) {
  std::array<std::uint32_t, symbol_state_count> keys{};
  for (std::uint32_t symbol = 0, count = 0; symbol < symbol_count; ++symbol) {
    for (std::uint32_t rank = 0; rank < frequencies[symbol]; ++rank)
      keys[count++] = ((2 * rank + 1) << 16) / frequencies[symbol] * symbol_count + symbol;
  }
  std::ranges::sort(keys);
  for (std::uint32_t& key : keys) key %= symbol_count;
  // Escapes are rarer than any frequency can express, and the last state is the least probable.
  const auto escape = std::ranges::find(keys, 0U);
  if (escape != keys.end()) std::rotate(escape, escape + 1, keys.end());
  return keys;
}

void add_distribution(const SymbolFrequencies& frequencies, SymbolTables& tables) {
  auto& encoder_entries = tables.encoder_entries.emplace_back();
  auto offset = static_cast<int>(tables.next_encoder_states.size());
  for (int symbol = 0; symbol < symbol_count; offset += frequencies[symbol++]) {
    const int frequency = frequencies[symbol];
    if (frequency == 0) continue;
    const int max_bit_count = symbol_state_bits + 1 - std::bit_width(frequencies[symbol]);
    encoder_entries[symbol] = {(max_bit_count << 16) - (frequency << max_bit_count),
                               offset - frequency};
  }
  tables.next_encoder_states.resize(offset);
  auto& decoder_entries = tables.decoder_entries.emplace_back();
  SymbolFrequencies ranks = frequencies;
  for (int state = 0; const int symbol : spread_symbols(frequencies)) {
    const std::uint16_t rank = ranks[symbol]++;
    const int bit_count = symbol_state_bits + 1 - std::bit_width(rank);
    tables.next_encoder_states[encoder_entries[symbol].next_state_offset + rank] = state;
    decoder_entries[state++] = {
        static_cast<std::int8_t>(symbol + escape_value), static_cast<std::uint8_t>(bit_count),
        static_cast<std::uint16_t>((rank << bit_count) - symbol_state_count)};
  }
}

// Writes a stream from its end to its start.
class ReverseWriter {
 public:
  ReverseWriter(const SymbolTables& tables, std::uint8_t* end)
      : next_states_(tables.next_encoder_states.data()), start_(end) {}

  void prepend_symbol(SymbolTables::EncoderEntry entry) {
    const int state = symbol_state_count + state_;
    const int bit_count = (state + entry.bit_count_offset) >> 16;
    const int rank = state >> bit_count;
    prepend_bits(state - (rank << bit_count), bit_count);
    state_ = next_state_;
    next_state_ = next_states_[entry.next_state_offset + rank];
  }

  // Call at least once for every six symbols.
  void flush_bytes() {
    const std::uint64_t word = bits_ << 1 << (63 - bit_count_);
    std::memcpy(start_ - sizeof(word), &word, sizeof(word));
    start_ -= bit_count_ / 8;
    bit_count_ %= 8;
  }

  // Returns the start of the stream.
  std::uint8_t* finish_stream() {
    prepend_bits(state_, symbol_state_bits);
    prepend_bits(2 * next_state_ + 1, symbol_state_bits + 1);
    prepend_bits(0, -bit_count_ % 8);
    flush_bytes();
    return start_;
  }

 private:
  void prepend_bits(std::uint32_t bits, int count) {
    bits_ = bits_ << count | bits;
    bit_count_ += count;
  }

  const std::uint8_t* next_states_;
  std::uint8_t* start_;
  std::uint64_t bits_ = 0;
  unsigned bit_count_ = 0;
  int state_ = 0, next_state_ = 0;
};

[[gnu::noinline]] ReverseWriter prepend_escape(ReverseWriter writer, const SymbolTables& tables,
                                               SymbolTables::EncoderEntry escape, int value) {
  const unsigned code = value < 0 ? -2 * value - 1 : 2 * value;
  const int last_shift = (std::bit_width(code | 1) - 1) / digit_bits * digit_bits;
  writer.flush_bytes();
  for (int shift = last_shift; shift >= 0; shift -= digit_bits) {
    const unsigned digit =
        (code >> shift) % continuation_flag + (shift < last_shift ? continuation_flag : 0);
    writer.prepend_symbol(tables.encoder_entries.back()[to_symbol(static_cast<int>(digit))]);
  }
  writer.prepend_symbol(escape);
  writer.flush_bytes();
  return writer;
}

int get_value(std::uint32_t record) { return static_cast<std::int32_t>(record) >> 16; }
std::size_t get_context(std::uint32_t record) { return record & 0xffff; }

}  // namespace

SymbolTables::SymbolTables(const SymbolModel& model)
    : distribution_indices(model.distribution_indices.data()) {
  for (const SymbolFrequencies& frequencies : model.distributions)
    add_distribution(frequencies, *this);
  add_distribution(digit_frequencies, *this);
}

SymbolReader::SymbolReader(const SymbolTables& tables, ByteSpan input,
                           AlignedBuffer<std::uint8_t>& buffer)
    : distribution_indices_(tables.distribution_indices),
      entries_(tables.decoder_entries.data()),
      digit_entries_(&tables.decoder_entries.back()),
      size_(input.size()) {
  std::uint32_t bits;
  buffer.reserve(input.size());
  std::fill_n(std::ranges::copy(input, buffer.data()).out, sizeof(bits), 0);
  bytes_ = buffer.data();
  std::memcpy(&bits, bytes_, sizeof(bits));
  const int padding_bit_count = std::countr_zero(bytes_[0]) + 1;
  state_ = (bits >> padding_bit_count) % symbol_state_count;
  next_state_ = (bits >> (padding_bit_count + symbol_state_bits)) % symbol_state_count;
  position_ = padding_bit_count + 2 * symbol_state_bits;
}

std::int16_t SymbolReader::read_digits() {
  unsigned code = 0, digit = continuation_flag;
  for (int index = 0; index < max_digit_count && digit >= continuation_flag; ++index) {
    digit = read_symbol(*digit_entries_);
    code |= digit % continuation_flag << (digit_bits * index);
  }
  return static_cast<std::int16_t>(code >> 1 ^ -(code & 1));
}

SymbolWriter& SymbolEncoder::reserve_values(std::size_t max_value_count) {
  const std::size_t count = get_records().size();
  if (count + max_value_count > records_.size()) {
    records_.resize(count + count / 2 + max_value_count);
    writer_.end_ = records_.data() + count;
  }
  return writer_;
}

void SymbolEncoder::count_symbols(SymbolCounts& counts) const {
  for (const std::uint32_t record : get_records())
    ++counts[get_context(record)][to_symbol(get_value(record))];
}

void SymbolEncoder::finish_stream(const SymbolTables& tables, Bytes& output) {
  constexpr std::size_t max_value_size = ((1 + max_digit_count) * symbol_state_bits + 7) / 8;
  const std::span<const std::uint32_t> records = get_records();
  const std::size_t max_size = (records.size() + 3) * max_value_size;
  bytes_.reserve(max_size);
  ReverseWriter writer(tables, &bytes_[max_size]);
  const auto prepend_record = [&, indices = tables.distribution_indices,
                               all_entries = tables.encoder_entries.data()](
                                  std::uint32_t record) __attribute__((always_inline)) {
    const int value = get_value(record);
    const auto& entries = all_entries[indices[get_context(record)]];
    if (to_symbol(value) != 0 && entries[value - escape_value].bit_count_offset != 0) [[likely]]
      return writer.prepend_symbol(entries[value - escape_value]);
    writer = prepend_escape(writer, tables, entries[0], value);
  };
  constexpr std::size_t group_size = 4;
  std::size_t index = records.size();
  while (index % group_size != 0) prepend_record(records[--index]);
  for (writer.flush_bytes(); index > 0; writer.flush_bytes()) {
#pragma GCC unroll 4
    for (std::size_t count = 0; count < group_size; ++count) prepend_record(records[--index]);
  }
  output.insert(output.end(), writer.finish_stream(), &bytes_[max_size]);
  writer_.end_ = records_.data();
}

}  // namespace voxcast::codec
