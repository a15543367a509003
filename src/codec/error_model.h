#pragma once

#include <array>
#include <span>

#include "codec/slice_summary.h"

// Predicts the errors of a slice on every rung from a few numbers, without decoding it.
// journal/slice-design.md compares them with measured ones.
namespace voxcast::codec {

// By octree level: the mean squared difference between a voxel's luma and that of its node. Higher
// levels have the last value.
using LumaVariances = std::array<float, 9>;

// Of performers at 4 mm.
inline constexpr LumaVariances typical_luma_variances = {0,   40,   120,  250, 430,
                                                         680, 1000, 1300, 1600};

// The rung of one layer.
struct RungDescription {
  int node_level = 0;    // Displayed without upsampling.
  int exact_level = 0;   // The lowest level of exact geometry.
  int color_level = 0;   // The lowest level with coded colors.
  double luma_step = 0;  // Their quantizer step for one leaf, in 8-bit levels.
};

// Returns the rung of a layer with role, given those of the layers below it. luma_step_code is
// ignored for a geometry layer.
RungDescription describe_rung(std::span<const RungDescription> lower_rungs, const LayerRole& role,
                              int luma_step_code);

RungErrors predict_rung_errors(const RungDescription& rung, const LumaVariances& variances,
                               double voxel_size);

}  // namespace voxcast::codec
