#pragma once

#include <span>

#include "codec/version1/color_batch.h"

namespace voxcast::codec::version1 {

// Estimates the magnitude of each value of a batch from the node's activity and from earlier splits
// of the node and of the nodes beside it. No estimate depends on a value of the same run, so the
// estimates are computed with SIMD and the entropy decoder never waits for one.
struct ColorContexts {
  static constexpr std::size_t margin = 32;
  // The magnitudes coded so far, by context group, with zeros on both sides.
  alignas(64) std::int16_t magnitude_sums[context_group_count][batch_size + 2 * margin];
  Plane contexts;
  Plane indices;
  // If bit 8G + T is clear, the values of context group G in tile T are all 0 and are not coded.
  std::uint16_t coded_tiles;
};

// Returns the lanes in which split has a coded value of context_group, and sets their
// state.contexts, converted to scales by gain. values holds every run that precedes this one.
std::span<const std::int16_t> prepare_color_run(const ColorBatch& batch,
                                                const CoefficientPlanes& values, int split,
                                                int context_group, int gain, ColorContexts& state);

}  // namespace voxcast::codec::version1
