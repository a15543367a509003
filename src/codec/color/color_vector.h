#pragma once

#include <bit>
#include <cstdint>

#include "codec/octree/packed_color.h"

// One 64-bit vector holds all channels of a color, so the color kernels need only the 128-bit SIMD
// that every target has without dispatch.
namespace voxcast::codec {

using Int16x4 [[gnu::vector_size(8)]] = std::int16_t;
using Int32x4 [[gnu::vector_size(16)]] = std::int32_t;
using Float4 [[gnu::vector_size(16)]] = float;

// Y, Cb and Cr in sixteenths of an 8-bit level, or differences of them. Lane 3 is 0,
// except on the levels above the leaves of a track; see TilePredictor.
using ColorVector = Int16x4;

inline Int16x4 broadcast_lane(int value) { return Int16x4{} + static_cast<std::int16_t>(value); }

inline Int16x4 make_int16x4(int first, int second, int third) {
  return __builtin_convertvector((Int32x4{first, second, third, 0}), Int16x4);
}

inline std::uint64_t to_bits(Int16x4 lanes) { return std::bit_cast<std::uint64_t>(lanes); }

// Returns left * right / 2^16, rounded down.
inline Int16x4 multiply_high(Int16x4 left, Int16x4 right) {
  const Int32x4 product =
      __builtin_convertvector(left, Int32x4) * __builtin_convertvector(right, Int32x4);
  return __builtin_convertvector(product >> 16, Int16x4);
}

// Returns value * fraction / 2^15, rounded. The magnitude of value is below 2^13.
inline Int16x4 multiply_fraction(Int16x4 value, Int16x4 fraction) {
  return (multiply_high(value << 2, fraction) + 1) >> 1;
}

inline Int16x4 get_minima(Int16x4 left, Int16x4 right) { return left < right ? left : right; }
inline Int16x4 get_maxima(Int16x4 left, Int16x4 right) { return left > right ? left : right; }

inline Int16x4 clamp_lanes(Int16x4 lanes, int min, int max) {
  return get_minima(get_maxima(lanes, broadcast_lane(min)), broadcast_lane(max));
}

// Returns the nearest multiple of steps in each channel.
inline Int16x4 divide_rounded(ColorVector color, ColorVector steps) {
  const ColorVector sums = color + (color < 0 ? -steps : steps) / 2;
  return make_int16x4(sums[0] / steps[0], sums[1] / steps[1], sums[2] / steps[2]);
}

inline ColorVector to_color_vector(PackedColor color) {
  const std::uint64_t bits = color;
  return std::bit_cast<ColorVector>((bits >> 20 & 0xffe) | (bits << 7 & 0xffc'0000) |
                                    (bits << 33 & 0xffc'0000'0000));
}

}  // namespace voxcast::codec
