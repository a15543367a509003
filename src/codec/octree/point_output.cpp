#include "codec/octree/point_output.h"

#include <cstring>

namespace voxcast::codec {
namespace {

using Uint16x4 [[gnu::vector_size(8)]] = std::uint16_t;
using Uint8x4 [[gnu::vector_size(4)]] = std::uint8_t;

// Returns red, green and blue in the first three lanes. The factors have 14 fraction bits.
Uint8x4 convert_to_rgb(ColorVector color) {
  const Int16x4 chroma = (color - 2048) << 2;
  const Int16x4 sums = broadcast_lane(color[0]) + 8 +
                       multiply_high(broadcast_lane(chroma[1]), Int16x4{0, -3069, 30402, 0}) +
                       multiply_high(broadcast_lane(chroma[2]), Int16x4{25802, -7670, 0, 0});
  return __builtin_convertvector(clamp_lanes(sums >> 4, 0, 255), Uint8x4);
}

}  // namespace

void write_points(const TreeLevel& nodes, const LevelTransform& transform, Point* output) {
  const auto [scale, offsets, size_log2] = transform;
  const Float4 offset_lanes = {offsets[0], offsets[1], offsets[2], 0};
  const ColorVector* colors = nodes.colors.data();
  for (const Position position : nodes.get_positions()) {
    const Float4 center =
        __builtin_convertvector(std::bit_cast<Uint16x4>(position), Float4) * scale + offset_lanes;
    const Uint8x4 color = convert_to_rgb(*colors++);
    auto* bytes = reinterpret_cast<std::uint8_t*>(output);
    std::memcpy(bytes, &center, sizeof(center));
    std::memcpy(bytes + offsetof(Point, color), &color, sizeof(color));
    output++->size_log2 = size_log2;
  }
}

}  // namespace voxcast::codec
