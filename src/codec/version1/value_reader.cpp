#include "codec/version1/value_reader.h"

#include <bit>
#include <cstring>

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/version1/value_reader.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::version1::HWY_NAMESPACE {
namespace {

// Scalar code, compiled per target for the bit manipulation instructions of newer processors.
class RunDecoder {
 public:
  HWY_INLINE explicit RunDecoder(ValueStream& stream)
      : stream_(stream), bytes_(stream.bytes.data()), position_(stream.bit_position) {}

  // Loads the bits for one value of each lane.
  HWY_INLINE void refill_bits() {
    std::memcpy(&bits_, bytes_ + position_ / 8, sizeof(bits_));
    bits_ >>= position_ % 8;
  }

  HWY_INLINE std::int16_t read_value(const ValueTables::DecoderEntry* table, std::size_t& state) {
    const ValueTables::DecoderEntry& entry = table[state];
    const std::size_t bit_count = entry.bit_count;
    state = entry.next_state_base + (bits_ & ((std::uint64_t{1} << bit_count) - 1));
    bits_ >>= bit_count;
    position_ += bit_count;
    if (HWY_LIKELY(entry.symbol != escape_symbol)) return entry.symbol;
    return read_escape(stream_.escapes);
  }

  // A position past the limit stays past it, and within the padding.
  HWY_INLINE void finish() { stream_.bit_position = std::min(position_, stream_.bit_limit + 1); }

 private:
  HWY_INLINE static std::int16_t read_escape(ByteSpan& escapes) {
    if (escapes.size() < 3) return 0;
    const bool is_long = static_cast<std::int8_t>(escapes[0]) == escape_symbol;
    const int value = is_long ? escapes[1] | escapes[2] << 8 : static_cast<std::int8_t>(escapes[0]);
    escapes = escapes.subspan(is_long ? 3 : 1);
    return static_cast<std::int16_t>(value);
  }

  ValueStream& stream_;
  const std::uint8_t* bytes_;
  std::size_t position_;
  std::uint64_t bits_ = 0;
};

template <std::size_t plane_count>
HWY_NOINLINE void read_planes(ValueStream& stream, std::span<const std::int16_t> indices,
                              const std::int16_t* scales,
                              std::array<std::int16_t*, plane_count> planes) {
  const ValueTables& tables = get_value_tables();
  RunDecoder decoder(stream);
  std::size_t states[] = {stream.states[0], stream.states[1], stream.states[2], stream.states[3]};
  constexpr std::size_t group_size = value_lane_count / plane_count;
  const auto read_group = [&](const std::int16_t* group,
                              std::size_t count) __attribute__((always_inline)) HWY_ATTR {
    decoder.refill_bits();
    for (std::size_t member = 0; member < group_size; ++member) {
      if (member >= count) continue;
      const std::ptrdiff_t index = group[member];
      const auto* table = &tables.decoder_entries[tables.first_entries[scales[index]]];
      for (std::size_t plane = 0; plane < plane_count; ++plane) {
        planes[plane][index] = decoder.read_value(table, states[member * plane_count + plane]);
      }
    }
  };
  const std::int16_t* group = indices.data();
  for (const auto* end = group + indices.size() / group_size * group_size; group != end;
       group += group_size) {
    read_group(group, group_size);
  }
  read_group(group, indices.size() % group_size);
  stream.states = {states[0], states[1], states[2], states[3]};
  decoder.finish();
}

}  // namespace

void read_values(ValueStream& stream, std::span<const std::int16_t> indices,
                 const std::int16_t* scales, std::int16_t* values, std::int16_t* second_values) {
  second_values == nullptr ? read_planes<1>(stream, indices, scales, {values})
                           : read_planes<2>(stream, indices, scales, {values, second_values});
}

}  // namespace voxcast::codec::version1::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec::version1 {
namespace {

constexpr auto identity_indices = [] {
  std::array<std::int16_t, 64> indices{};
  for (int index = 0; index < std::ssize(indices); ++index) indices[index] = index;
  return indices;
}();

void copy_with_padding(ByteSpan input, std::size_t padding_size,
                       AlignedBuffer<std::uint8_t>& output) {
  output.reserve(input.size() + padding_size);
  std::fill_n(std::ranges::copy(input, output.data()).out, sizeof(std::uint64_t), 0);
}

}  // namespace

HWY_EXPORT(read_values);

void ValueReader::reset(ByteSpan symbols, ByteSpan escapes) {
  copy_with_padding(symbols, 2 * max_run_size * value_state_bits / 8, stream_.bytes);
  copy_with_padding(escapes, escape_padding_size, escape_bytes_);
  stream_.escapes = {escape_bytes_.data(), escapes.size() + escape_padding_size};
  const int padding_bit_count = std::countr_zero(stream_.bytes[0]) + 1;
  std::uint64_t bits;
  std::memcpy(&bits, stream_.bytes.data(), sizeof(bits));
  for (int lane = 0; lane < value_lane_count; ++lane) {
    stream_.states[lane] =
        (bits >> (padding_bit_count + lane * value_state_bits)) % value_state_count;
  }
  stream_.bit_position = padding_bit_count + value_lane_count * value_state_bits;
  stream_.bit_limit = 8 * symbols.size();
}

void ValueReader::read_run(std::span<const std::int16_t> indices, const std::int16_t* scales,
                           std::int16_t* values, std::int16_t* second_values) {
  HWY_DYNAMIC_DISPATCH(read_values)(stream_, indices, scales, values, second_values);
}

void ValueReader::read_run(std::span<std::int16_t> values) {
  std::array<std::int16_t, identity_indices.size()> scales{run_header_scale};
  std::int16_t header = 0;
  read_run(std::span(identity_indices).first(1), scales.data(), &header, nullptr);
  scales.fill(get_run_scale(header));
  for (std::size_t begin = 0; begin < values.size(); begin += scales.size()) {
    read_run(std::span(identity_indices).first(std::min(scales.size(), values.size() - begin)),
             scales.data(), &values[begin], nullptr);
  }
}

bool ValueReader::is_complete() const {
  return stream_.bit_position == stream_.bit_limit &&
         stream_.escapes.size() == escape_padding_size &&
         std::ranges::count(stream_.states, 0U) == value_lane_count;
}

}  // namespace voxcast::codec::version1
#endif
