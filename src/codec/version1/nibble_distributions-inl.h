// The SIMD search, adaptation and reweighting of nibble distributions. Highway includes this file
// once for each target.
#if defined(VOXCAST_NIBBLE_DISTRIBUTIONS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef VOXCAST_NIBBLE_DISTRIBUTIONS_INL_H
#undef VOXCAST_NIBBLE_DISTRIBUTIONS_INL_H
#else
#define VOXCAST_NIBBLE_DISTRIBUTIONS_INL_H
#endif

#include <hwy/highway.h>

#include "codec/simd_operations-inl.h"

#include "codec/version1/occupancy_coder.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::version1::HWY_NAMESPACE {
using namespace codec::HWY_NAMESPACE;

constexpr std::uint32_t probability_mask = (1 << nibble_probability_bits) - 1;

// Each nibble moves its distribution 1/64 of the way toward itself.
constexpr int adaptation_shift = 6;
// Nodes between adaptations. Adapting at once would make each node wait for the one before it.
constexpr std::size_t adaptation_interval = 64;

// By nibble: the distribution in which every other nibble has the frequency 1.
constexpr auto adaptation_targets = [] {
  std::array<NibbleDistribution, 16> targets{};
  for (int nibble = 0; nibble < 16; ++nibble) {
    for (int other = 0; other < 16; ++other) {
      targets[nibble].starts[other] = other + (other > nibble ? probability_mask - 15 : 0);
    }
  }
  return targets;
}();

HWY_INLINE SymbolInterval make_interval(int start, int end) {
  return {static_cast<std::uint16_t>(start),
          static_cast<std::uint16_t>((end - start) & probability_mask)};
}

// A distribution of the key form. It must be an element of NibbleDistributions.
class SpatialDistribution {
 public:
  explicit SpatialDistribution(NibbleDistribution* table = nullptr)
      : starts_(reinterpret_cast<std::int16_t*>(table)) {}

  HWY_INLINE std::size_t find_nibble(std::int16_t offset) const {
    std::size_t nibble = 15;
    for (std::size_t index = 0; index < 16; index += Lanes(tag)) {
      nibble -= count_true_lanes(tag, Gt(Load(tag, starts_ + index), Set(tag, offset)));
    }
    return nibble;
  }

  HWY_INLINE SymbolInterval get_interval(std::size_t nibble) const {
    return make_interval(starts_[nibble], starts_[nibble + 1]);
  }

  // nibble_start points to the nibble's element of an aligned NibbleDistribution.
  static HWY_INLINE void adapt_to_nibble(std::int16_t* nibble_start) {
    const std::size_t nibble = reinterpret_cast<std::uintptr_t>(nibble_start) / 2 % 16;
    for (std::size_t index = 0; index < 16; index += Lanes(tag)) {
      const auto starts = Load(tag, nibble_start - nibble + index);
      const auto targets = Load(tag, &adaptation_targets[nibble].starts[index]);
      Store(Add(starts, ShiftRight<adaptation_shift>(Sub(targets, starts))), tag,
            nibble_start - nibble + index);
    }
  }

  std::int16_t* get_starts() const { return starts_; }

 private:
  static constexpr CappedTag<std::int16_t, 16> tag{};
  std::int16_t* starts_;
};

// Loads eight lanes from each of as many rows as the vector holds.
template <typename Tag>
HWY_INLINE Vec<Tag> load_rows(Tag tag, const std::uint16_t* const* rows, std::size_t offset) {
  if constexpr (MaxLanes(Tag()) == 8) {
    return LoadU(tag, rows[0] + offset);
  } else {
    return Combine(tag, load_rows(Half<Tag>(), rows + MaxLanes(tag) / 16, offset),
                   load_rows(Half<Tag>(), rows, offset));
  }
}

// The distributions of the delta form for a group of nodes: normalized products of spatial
// distributions and temporal weights. Each 128-bit block of a vector works on one node.
template <std::size_t size>
class WeightedGroup {
 public:
  struct Distribution {
    HWY_INLINE std::size_t find_nibble(std::int16_t offset) const {
      constexpr Full128<std::int16_t> tag;
      return 15 - count_true_lanes(tag, Gt(Load(tag, starts), Set(tag, offset))) -
             count_true_lanes(tag, Gt(Load(tag, starts + 8 * size), Set(tag, offset)));
    }
    HWY_INLINE SymbolInterval get_interval(std::size_t nibble) const {
      const auto get_start = [&](std::size_t index) {
        return starts[index + (index & 24) * (size - 1)];
      };
      return make_interval(get_start(nibble), get_start(nibble + 1));
    }
    const std::int16_t* starts;
  };

  HWY_INLINE WeightedGroup(const std::uint16_t* const* starts,
                           const std::uint16_t* const* weights) {
    for (std::size_t first = 0; first < size; first += Lanes(u16) / 8) {
      Vec<Tag> lower_sums[2], total = Zero(u16);
      for (int half = 0; half < 2; ++half) {
        const auto frequencies = And(Sub(load_rows(u16, starts + first, 8 * half + 1),
                                         load_rows(u16, starts + first, 8 * half)),
                                     Set(u16, probability_mask));
        const auto products = MulHigh(frequencies, load_rows(u16, weights + first, 8 * half));
        auto sums = Add(products, ShiftLeftLanes<1>(u16, products));
        sums = Add(sums, ShiftLeftLanes<2>(u16, sums));
        sums = Add(Add(sums, total), ShiftLeftLanes<4>(u16, sums));
        lower_sums[half] = Sub(sums, products);
        total = Broadcast<7>(sums);
      }
      const auto factor =
          Div(Set(f32, probability_mask - 16), convert_odd_lanes(Or(total, Set(u16, 1))));
      for (int half = 0; half < 2; ++half) {
        const auto minimums = LoadDup128(i16, &adaptation_targets[15].starts[8 * half]);
        Store(Add(scale_lanes(lower_sums[half], factor), minimums), i16,
              &starts_[8 * (half * size + first)]);
      }
      Store(Zero(i16), i16, &starts_[8 * (2 * size + first)]);
    }
  }

  Distribution get_distribution(std::size_t member) const { return {starts_ + 8 * member}; }

 private:
  using Tag = CappedTag<std::uint16_t, 8 * size>;
  static constexpr Tag u16{};
  static constexpr RebindToSigned<Tag> i16{};
  static constexpr Repartition<std::int32_t, Tag> i32{};
  static constexpr Repartition<float, Tag> f32{};

  // IEEE 754 defines each of these float operations exactly, so every target gets the same result.
  static HWY_INLINE auto convert_odd_lanes(auto lanes) {
    return ConvertTo(f32, ShiftRight<16>(BitCast(i32, lanes)));
  }
  static HWY_INLINE auto scale_lanes(Vec<Tag> lanes, auto factor) {
    const auto odd = ConvertTo(i32, Mul(convert_odd_lanes(lanes), factor));
    const auto even =
        ConvertTo(i32, Mul(ConvertTo(f32, And(BitCast(i32, lanes), Set(i32, 0xffff))), factor));
    return BitCast(i16, Or(ShiftLeft<16>(odd), even));
  }

  HWY_ALIGN std::int16_t starts_[3 * size * 8];  // Nibbles 0-7, 8-15 and 16 of each node.
};

}  // namespace voxcast::codec::version1::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
