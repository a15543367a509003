#pragma once

#include "codec/version1/color_batch.h"
#include "codec/version1/occupancy_context.h"

// The key form codes the quantized coefficients. The delta form codes their residuals from the
// reference frame's coefficients, quantized with the same steps, so both give the same colors.
// errors and reference_errors come from analyze_colors.
namespace voxcast::codec::version1 {

// Sets batch.static_masks from the predictions of its nodes.
inline void mark_static_nodes(const NodePrediction* predictions, ColorBatch& batch) {
  std::transform(
      predictions, predictions + batch.lane_count, batch.static_masks.lanes,
      [](NodePrediction node) { return node.match_class == match_class_count - 1 ? -1 : 0; });
}

// Computes the coefficients from the residuals; the two may be the same object.
void add_temporal_prediction(const ColorBatch& batch, const CoefficientPlanes& reference_errors,
                             const TemporalModes& modes, const CoefficientPlanes& residuals,
                             CoefficientPlanes& coefficients);

// Lowers the activity of predicted tiles, whose residuals are smaller than their coefficients.
void attenuate_activities(const TemporalModes& modes, ColorBatch& batch);

}  // namespace voxcast::codec::version1
