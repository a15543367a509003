#include "formats/vxc_bitrate.h"

#include "codec/frame_encoder.h"

namespace voxcast {
namespace {

// With colors up to this much coarser, a rung is still better than the one below it.
constexpr int max_rung_offset = 4, max_noisy_top_offset = 2 * max_lossless_luma_offset;
// These cover the largest gap between two rungs, and the range below the base layer.
constexpr int min_offset = -24, max_base_offset = 36;

}  // namespace

Result<OperatingPoint> choose_operating_point(double max_size, bool is_noisy,
                                              const SizeFunction& measure_size) {
  OperatingPoint point{.layer_limit = 1, .step_code_offset = max_rung_offset};
  // Moves a field of point toward excessive_value as far as the size fits.
  const auto bisect_field = [&](int OperatingPoint::* field, int excessive_value) -> Status {
    while (std::abs(excessive_value - point.*field) > 1) {
      OperatingPoint trial = point;
      trial.*field = (point.*field + excessive_value) / 2;
      const Result<std::size_t> size = measure_size(trial);
      VOXCAST_RETURN_IF_ERROR(size);
      (*size <= max_size ? point.*field : excessive_value) = trial.*field;
    }
    return {};
  };
  if (is_noisy) {
    const OperatingPoint top{.step_code_offset = max_noisy_top_offset};
    const Result<std::size_t> top_size = measure_size(top);
    VOXCAST_RETURN_IF_ERROR(top_size);
    if (*top_size <= max_size) point = top;
  }
  VOXCAST_RETURN_IF_ERROR(bisect_field(&OperatingPoint::layer_limit, max_layer_count + 1));
  if (point.layer_limit == 1) point.step_code_offset = max_base_offset;
  VOXCAST_RETURN_IF_ERROR(bisect_field(&OperatingPoint::step_code_offset, min_offset - 1));
  return point;
}

}  // namespace voxcast
