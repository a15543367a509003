#pragma once

#include <cstdint>

// Four-lane vectors for one position or color. Every target has them, so they need no dispatch.
namespace voxcast {

using Float4 = float __attribute__((vector_size(16)));
using Int4 = std::int32_t __attribute__((vector_size(16)));

using Uchar4 = std::uint8_t __attribute__((vector_size(4)));
using Ushort4 = std::uint16_t __attribute__((vector_size(8)));

inline Int4 truncate_lanes(Float4 values) { return __builtin_convertvector(values, Int4); }
inline Float4 to_float4(Int4 values) { return __builtin_convertvector(values, Float4); }

template <typename Vector>
Vector min_lanes(Vector first, Vector second) {
  return first < second ? first : second;
}

template <typename Vector>
Vector max_lanes(Vector first, Vector second) {
  return first > second ? first : second;
}

// True if a comparison holds for x, y and z.
inline bool is_true_in_xyz(Int4 mask) { return (mask[0] & mask[1] & mask[2]) != 0; }

}  // namespace voxcast
