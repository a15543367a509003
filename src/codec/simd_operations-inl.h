// Operations that Highway 1.0.3 emulates with scalar code in WebAssembly, although the instruction
// set has them. Highway includes this file once for each target.
#if defined(VOXCAST_SIMD_OPERATIONS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef VOXCAST_SIMD_OPERATIONS_INL_H
#undef VOXCAST_SIMD_OPERATIONS_INL_H
#else
#define VOXCAST_SIMD_OPERATIONS_INL_H
#endif

#include <array>
#include <bit>

#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {

using namespace hwy::HWY_NAMESPACE;

#if HWY_TARGET == HWY_WASM

template <typename Lane>
HWY_INLINE unsigned get_mask_bits(auto, Mask128<Lane> mask) {
  static_assert(sizeof(Lane) == 2 || sizeof(Lane) == 4);
  return sizeof(Lane) == 2 ? wasm_i16x8_bitmask(mask.raw) : wasm_i32x4_bitmask(mask.raw);
}

// By mask bits: the indices of the selected lanes' bytes.
template <int lane_size>
inline constexpr auto compression_shuffles = [] {
  std::array<std::array<std::uint8_t, 16>, 1 << 16 / lane_size> shuffles{};
  for (std::size_t bits = 0; bits < shuffles.size(); ++bits) {
    for (int byte = 0, count = 0; byte < 16; ++byte) {
      if (bits >> byte / lane_size & 1) shuffles[bits][count++] = byte;
    }
  }
  return shuffles;
}();

template <typename Indices>
HWY_INLINE Indices shuffle_bytes(auto bytes, Indices indices) {
  return {wasm_i8x16_swizzle(bytes.raw, indices.raw)};
}

HWY_INLINE std::size_t count_true_lanes(auto tag, auto mask) {
  return std::popcount(get_mask_bits(tag, mask));
}

template <typename Lane>
HWY_INLINE Vec128<Lane> compress_lanes(Vec128<Lane> lanes, Mask128<Lane> mask) {
  return shuffle_bytes(
      lanes, Vec128<Lane>{wasm_v128_load(
                 &compression_shuffles<sizeof(Lane)>[get_mask_bits(Full128<Lane>(), mask)])});
}

#else

HWY_INLINE unsigned get_mask_bits(auto tag, auto mask) {
  std::uint64_t bits = 0;
  StoreMaskBits(tag, mask, reinterpret_cast<std::uint8_t*>(&bits));
  return bits;
}

template <typename Indices>
HWY_INLINE Indices shuffle_bytes(auto bytes, Indices indices) {
  return TableLookupBytes(bytes, indices);
}

HWY_INLINE std::size_t count_true_lanes(auto tag, auto mask) { return CountTrue(tag, mask); }

template <typename Vector>
HWY_INLINE Vector compress_lanes(Vector lanes, auto mask) {
  return Compress(lanes, mask);
}

#endif

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
