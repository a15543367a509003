#pragma once

#include <functional>

#include "codec/encoded_frame.h"
#include "core/result.h"

namespace voxcast {

// The defaults give lossless geometry at the requested color quality.
struct OperatingPoint {
  int layer_limit = max_layer_count;  // See FrameParameters.
  int step_code_offset = 0;           // See FrameEncoderOptions.
};

using SizeFunction = std::function<Result<std::size_t>(const OperatingPoint&)>;

// Returns the highest rung that fits max_size, with its colors adjusted to use the remaining bytes.
// If nothing fits, returns the smallest operating point. Calls measure_size about ten times.
Result<OperatingPoint> choose_operating_point(double max_size, const SizeFunction& measure_size);

}  // namespace voxcast
