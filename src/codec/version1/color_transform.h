#pragma once

#include "codec/version1/color_batch.h"
#include "codec/version1/neighbors.h"

// The SIMD kernels of the color transform. child_colors has the layout of Level::child_colors and
// starts at the batch's first node.
namespace voxcast::codec::version1 {

// Fills batch for nodes, whose occupancy is known. nodes starts at a tile and fits a batch.
void prepare_color_batch(const Level& level, const Neighbors& neighbors, NodeRange nodes,
                         ColorSteps steps, ColorBatch& batch);

// Computes each split's prediction error in sixteenths of a step.
void analyze_colors(const ColorBatch& batch, const PackedColor* child_colors,
                    CoefficientPlanes& errors);

// The inverse, from quantized coefficients in whole steps.
void reconstruct_colors(const ColorBatch& batch, const CoefficientPlanes& coefficients,
                        const std::uint8_t* occupancy, PackedColor* child_colors);

}  // namespace voxcast::codec::version1
