#pragma once

#include "codec/version1/subtree.h"

// The colors of a node's children are coded as the differences of up to seven splits: the two x
// halves, the y halves of each, and the z halves of those. A split has a coefficient only if both
// halves have a child. Every array here has one lane per node, so all kernels are plain SIMD.
namespace voxcast::codec::version1 {

inline constexpr int split_count = 7;

// Nodes per batch. Part of the format, since contexts do not cross batches.
inline constexpr std::uint32_t batch_size = 512;

// Luma has one context; Cb and Cr share the other.
inline constexpr int context_group_count = 2;
constexpr int get_context_group(int channel) { return channel == 0 ? 0 : 1; }

// Quantizer steps in sixteenths of an 8-bit level, by context group. The limits keep every kernel
// within 16 bits.
using ColorSteps = std::array<int, context_group_count>;
inline constexpr int min_color_step = 12;
inline constexpr int max_color_step = 4096;

struct alignas(64) Plane {
  // The padding takes whole-vector stores and keeps planes in different cache sets.
  std::int16_t lanes[batch_size + 32];
};

using SplitPlanes = std::array<Plane, split_count>;
using CoefficientPlanes = std::array<SplitPlanes, channel_count>;

// How much of the reference frame's coefficients a tile subtracts in the delta form.
inline constexpr int temporal_mode_count = 4;
using TemporalModes = std::array<std::int16_t, batch_size / tile_size>;

inline constexpr int min_activity = 7, max_activity = 8191;

struct ColorBatch {
  std::uint32_t lane_count = 0;  // A multiple of tile_size.
  ColorSteps steps{};
  SplitPlanes shapes;   // The product of the halves' child counts, at most 15.
  SplitPlanes weights;  // The upper half's share of the children; 15 fraction bits.
  std::array<Plane, channel_count> node_colors;
  CoefficientPlanes predictions;  // Each split's difference, predicted from the node's neighbors.
  Plane static_masks;  // Delta form: -1 where the reference predicts the block's geometry exactly.
  std::array<Plane, context_group_count> activities;  // Contrast with the neighbors, in steps / 16.
};

}  // namespace voxcast::codec::version1
