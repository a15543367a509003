// Operations on groups of adjacent lanes. Highway includes this file once for each target.
#if defined(VOXCAST_PACKED_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef VOXCAST_PACKED_LANES_INL_H
#undef VOXCAST_PACKED_LANES_INL_H
#else
#define VOXCAST_PACKED_LANES_INL_H
#endif

#include <cstdint>

#include <hwy/highway.h>

#include "codec/color/color_vector.h"
#include "codec/simd_operations-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {

// A quad is four 16-bit lanes: a position, a motion vector or a color.
template <typename Tag>
HWY_INLINE Vec<Tag> repeat_quad(Tag i16, Int16x4 quad) {
  return BitCast(i16, Set(Repartition<std::uint64_t, Tag>(), to_bits(quad)));
}

// Copies one lane of each quad to its other lanes.
template <int lane, typename Vector>
HWY_INLINE Vector broadcast_in_quads(Vector quads) {
  constexpr std::int16_t low = 0x0100 + 0x0202 * lane, high = low + 0x0808;
  alignas(16) static constexpr std::int16_t bytes[] = {low, low, low, low, high, high, high, high};
  return shuffle_bytes(quads, LoadDup128(DFromV<Vector>(), bytes));
}

// multiply_byte_pairs multiplies the unsigned bytes of values by the signed bytes of weights, and
// adds the two products of each 16-bit lane. The sums must not overflow.
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_SSSE3

inline constexpr bool has_byte_product_instruction = true;

HWY_INLINE Vec128<std::int16_t> multiply_byte_pairs(Vec128<std::int16_t> values,
                                                    Vec128<std::int16_t> weights) {
  return {_mm_maddubs_epi16(values.raw, weights.raw)};
}

#if HWY_TARGET <= HWY_AVX2
HWY_INLINE Vec256<std::int16_t> multiply_byte_pairs(Vec256<std::int16_t> values,
                                                    Vec256<std::int16_t> weights) {
  return {_mm256_maddubs_epi16(values.raw, weights.raw)};
}
#endif

#else

inline constexpr bool has_byte_product_instruction = false;

template <typename Vector>
HWY_INLINE Vector multiply_byte_pairs(Vector values, Vector weights) {
  constexpr DFromV<Vector> i16;
  constexpr RebindToUnsigned<decltype(i16)> u16;
  return Add(Mul(And(values, Set(i16, 255)), ShiftRight<8>(ShiftLeft<8>(weights))),
             Mul(BitCast(i16, ShiftRight<8>(BitCast(u16, values))), ShiftRight<8>(weights)));
}

#endif

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
