#pragma once

#include <compare>
#include <functional>

#include "codec/encoded_frame.h"
#include "core/result.h"

namespace voxcast {

// The defaults give lossless geometry at the requested color quality.
struct OperatingPoint {
  int layer_limit = max_layer_count;  // See FrameParameters.
  int step_code_offset = 0;           // See FrameEncoderOptions.
  auto operator<=>(const OperatingPoint&) const = default;
};

using SizeFunction = std::function<Result<std::size_t>(const OperatingPoint&)>;

// Returns the highest rung that fits max_size, with its colors adjusted to use the remaining bytes.
// If nothing fits, returns the smallest operating point. Calls measure_size about ten times.
// Prediction fails on a noisy surface, so there exact geometry is worth much coarser colors.
Result<OperatingPoint> choose_operating_point(double max_size, bool is_noisy,
                                              const SizeFunction& measure_size);

}  // namespace voxcast
