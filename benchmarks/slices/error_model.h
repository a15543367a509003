#pragma once

#include <span>

#include "codec/encoder/ladder_plan.h"
#include "codec/slice_summary.h"
#include "core/points.h"

// Predicts the errors of a slice at every level from a few numbers, without decoding it.
namespace voxcast {

// By octree level: the mean squared difference between a voxel's luma and that of its node.
using LumaVariances = std::array<float, 7>;

// voxels is in Morton order.
LumaVariances measure_luma_variances(std::span<const Voxel> voxels);

// rung is the base layer or a color track. The decoder displays its nodes, upsampled by
// upsampling_depth levels, on geometry that is exact down to exact_level.
SliceError predict_slice_error(const codec::LayerPlan& rung, int exact_level, int upsampling_depth,
                               const LumaVariances& variances, double voxel_size_m);

}  // namespace voxcast
