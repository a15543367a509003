#pragma once

#include <array>
#include <span>
#include <vector>

#include "codec/encoded_frame.h"

// What a relay needs to choose a rung for each slice without decoding.
namespace voxcast {

// Means over a slice's surface. Distances are in the units of the points, and luma has 8 bits.
struct SliceError {
  float squared_distance_m2 = 0, squared_luma = 0;
};

// By upsampling depth. Only the depths up to LayerRole::upsampling_depth can be displayed.
using RungErrors = std::array<SliceError, max_upsampling_depth + 1>;

inline constexpr std::uint8_t head_priority = 4;

struct SliceSummary {
  Bounds bounds;
  // The nodes of the last unsliced layer in the slice, which it displays if it has no unit. 0 for
  // an unused index, and for the isolated voxels.
  std::uint32_t trunk_point_count = 0;
  float area_m2 = 0;          // One face of each of those nodes, or of each isolated voxel.
  std::uint8_t priority = 1;  // A factor on both errors.
  std::array<RungErrors, max_layer_count> errors;  // By the top layer of the slice's rung.
};

// Returns one summary for each slice of a frame's sliced layers, or a single one if layers, a
// non-empty prefix of the frame, has none. The values are those of EncodedLayer::slice_table. If
// that is absent or invalid, as in old archives, they are estimated from the layers' sizes.
std::vector<SliceSummary> summarize_slices(std::span<const SharedLayer> layers);

// Returns the slice_table of a frame with layer_count layers. The bounds and areas are not part of
// it, and errors are rounded to steps of 0.25 dB.
Bytes serialize_slice_table(std::span<const SliceSummary> summaries, int layer_count,
                            double voxel_size);

}  // namespace voxcast
