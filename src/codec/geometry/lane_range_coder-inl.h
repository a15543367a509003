// Eight binary range coders in SIMD lanes. Highway includes this file once for each target.
//
// Each has a 32-bit range and moves 16 bits at a time. They share one stream of little-endian
// words, in the order in which the decoder reads them; it starts with two for each lane in use.
#if defined(VOXCAST_LANE_RANGE_CODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef VOXCAST_LANE_RANGE_CODER_INL_H
#undef VOXCAST_LANE_RANGE_CODER_INL_H
#else
#define VOXCAST_LANE_RANGE_CODER_INL_H
#endif

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include <hwy/highway.h>

#include "codec/geometry/geometry_coder.h"
#include "codec/simd_operations-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {

// The probability of a set flag. It is 0 in a lane that has nothing to code.
inline constexpr int flag_probability_bits = 12;

// With 128-bit vectors, the lanes form two parts, which are coded one after the other.
inline constexpr CappedTag<std::uint32_t, coder_lane_count> lane_tag;
inline constexpr std::size_t part_size = MaxLanes(lane_tag),
                             part_count = coder_lane_count / part_size;
using LaneVector = Vec<decltype(lane_tag)>;
using LaneMask = Mask<decltype(lane_tag)>;

// Keeps the part of each range that belongs to its flag. Returns the lanes that moved by a word.
HWY_INLINE LaneMask narrow_ranges(LaneMask flags, LaneVector splits, LaneVector& ranges) {
  ranges = IfThenElse(flags, splits, Sub(ranges, splits));
  const LaneMask is_small = Eq(ShiftRight<16>(ranges), Zero(lane_tag));
  ranges = IfThenElse(is_small, ShiftLeft<16>(ranges), ranges);
  return is_small;
}

class LaneRangeEncoder {
 public:
  explicit LaneRangeEncoder(std::vector<RangeShift>& shifts) : shifts_(shifts) {
    for (std::size_t part = 0; part < part_count; ++part) {
      ranges_[part] = Set(lane_tag, UINT32_MAX);
      increments_[part] = Zero(lane_tag);
    }
  }

  // Prepares for step_count calls of code_flags for each part.
  HWY_INLINE void reserve_steps(std::size_t step_count) {
    const std::size_t used_count = next_shift_ - shifts_.data();
    if (shifts_.size() < used_count + step_count * part_count)
      shifts_.resize(2 * (used_count + step_count * part_count));
    next_shift_ = shifts_.data() + used_count;
  }

  HWY_INLINE LaneMask code_flags(std::size_t part, LaneMask flags, LaneVector probabilities) {
    const LaneVector splits = Mul(ShiftRight<flag_probability_bits>(ranges_[part]), probabilities);
    const LaneVector increments = Add(increments_[part], IfThenZeroElse(flags, splits));
    const LaneMask has_moved = narrow_ranges(flags, splits, ranges_[part]);
    increments_[part] = IfThenZeroElse(has_moved, increments);
    StoreU(increments, lane_tag, next_shift_->increments + part * part_size);
    next_shift_->lane_bits = get_mask_bits(lane_tag, has_moved) << part * part_size;
    next_shift_ += next_shift_->lane_bits != 0;
    return flags;
  }

  // Adds up each lane's increments from the last to the first, which resolves all carries.
  HWY_INLINE void finish_stream(std::size_t lane_count, Bytes& output) {
    std::uint32_t sums[coder_lane_count];
    for (std::size_t part = 0; part < part_count; ++part)
      StoreU(increments_[part], lane_tag, sums + part * part_size);
    const std::span<const RangeShift> shifts(shifts_.data(), next_shift_);
    std::size_t end = output.size() + sizeof(sums[0]) * lane_count;
    for (const RangeShift& shift : shifts)
      end += sizeof(std::uint16_t) * bit_counts[shift.lane_bits];
    output.resize(end);
    for (auto shift = shifts.rbegin(); shift != shifts.rend(); ++shift) {
      for (std::size_t rank = bit_counts[shift->lane_bits]; rank-- > 0;) {
        const std::size_t lane = child_slots[shift->lane_bits][rank];
        std::memcpy(&output[end -= sizeof(std::uint16_t)], &sums[lane], sizeof(std::uint16_t));
        sums[lane] = (sums[lane] >> 16) + shift->increments[lane];
      }
    }
    std::memcpy(&output[end - sizeof(sums[0]) * lane_count], sums, sizeof(sums[0]) * lane_count);
  }

 private:
  LaneVector ranges_[part_count];
  LaneVector increments_[part_count];  // Of the range's lower end, since the lane last moved.
  std::vector<RangeShift>& shifts_;
  RangeShift* next_shift_ = shifts_.data();
};

class LaneRangeDecoder {
 public:
  // input is followed by 32 readable bytes.
  LaneRangeDecoder(ByteSpan input, std::size_t lane_count)
      : input_(input), read_size_(sizeof(std::uint32_t) * lane_count) {
    constexpr Repartition<std::uint8_t, decltype(lane_tag)> u8;
    for (std::size_t part = 0; part < part_count; ++part) {
      ranges_[part] = Set(lane_tag, UINT32_MAX);
      offsets_[part] = BitCast(lane_tag, LoadU(u8, input.data() + part * Lanes(u8)));
    }
  }

  // Has the signature of the encoder's, and ignores its flags.
  HWY_INLINE LaneMask code_flags(std::size_t part, LaneMask, LaneVector probabilities) {
    const LaneVector splits = Mul(ShiftRight<flag_probability_bits>(ranges_[part]), probabilities);
    const LaneMask flags = Lt(offsets_[part], splits);
    const LaneVector offsets = Min(offsets_[part], Sub(offsets_[part], splits));
    const LaneMask has_moved = narrow_ranges(flags, splits, ranges_[part]);
    offsets_[part] =
        Or(IfThenElse(has_moved, ShiftLeft<16>(offsets), offsets), read_words(has_moved));
    return flags;
  }

  // True if the input has the size of a stream of the flags decoded so far.
  bool is_complete() const { return read_size_ == input_.size(); }

 private:
  // Gives consecutive words to lanes, and 0 to the others.
  HWY_INLINE LaneVector read_words(LaneMask lanes) {
    const std::uint8_t* words = input_.data() + std::min(read_size_, input_.size());
    const std::size_t lane_bits = get_mask_bits(lane_tag, lanes);
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
    // This takes two table loads out of the dependency chain between steps.
    constexpr Full128<std::uint16_t> u16;
    read_size_ += sizeof(std::uint16_t) * std::popcount(lane_bits);
    return {_mm256_maskz_expand_epi32(
        lanes.raw, PromoteTo(lane_tag, BitCast(u16, LoadU(Full128<std::uint8_t>(), words))).raw)};
#else
    constexpr Repartition<std::uint8_t, decltype(lane_tag)> u8;
    read_size_ += sizeof(std::uint16_t) * bit_counts[lane_bits];
    return BitCast(lane_tag,
                   shuffle_bytes(LoadDup128(u8, words), Load(u8, word_shuffles[lane_bits].data())));
#endif
  }

  alignas(32) static constexpr auto word_shuffles = [] {
    std::array<std::array<std::uint8_t, 4 * part_size>, 1 << part_size> table{};
    for (std::size_t bits = 0; bits < table.size(); ++bits) {
      for (std::size_t byte = 0; byte < 4 * part_size; ++byte) {
        const bool has_word = (bits >> byte / 4 & 1) != 0 && byte % 4 < 2;
        table[bits][byte] = has_word ? byte % 4 + 2UL * child_ranks[bits][byte / 4] : 0x80;
      }
    }
    return table;
  }();

  LaneVector ranges_[part_count], offsets_[part_count];
  ByteSpan input_;
  std::size_t read_size_;
};

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
