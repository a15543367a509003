#pragma once

#include <cstddef>

namespace voxcast {

// Bounds the memory that a payload can make a decoder allocate.
inline constexpr std::size_t max_frame_point_count = 16'000'000;

// Bitstream versions 1 and 2 have at most this many slices.
inline constexpr int max_version2_slice_count = 16;

// The operator's boxes on one stage, and the highest factor on the errors within one.
inline constexpr int max_priority_box_count = 8, max_box_priority = 16;

// Voxel coordinates have 16 bits.
inline constexpr int max_grid_extent = 65536;

// Gives 38 dB luma PSNR even on noise, apart from frames of few points and regular patterns.
inline constexpr int default_quality = 60;

// 1 Mbit/s at 30 frames per second is 4,166 bytes a frame, including four packets' headers.
inline constexpr std::size_t default_base_layer_cap = 3600;

// Holds the frame header and the root of the octree.
inline constexpr std::size_t min_base_layer_cap = 256;

}  // namespace voxcast
