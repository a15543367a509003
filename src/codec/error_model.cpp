#include "codec/error_model.h"

#include <algorithm>
#include <cmath>

namespace voxcast::codec {

RungDescription describe_rung(std::span<const RungDescription> lower_rungs, const LayerRole& role,
                              int luma_step_code) {
  RungDescription rung{role.node_level, role.node_level, role.node_level,
                       std::exp2(luma_step_code / 12.0) / 16};
  if (lower_rungs.empty()) return rung;
  if (role.kind == LayerKind::Geometry) {
    rung.color_level = lower_rungs.back().color_level;
    rung.luma_step = lower_rungs.back().luma_step;
  } else if (role.is_predicted) {
    rung.exact_level = lower_rungs.back().exact_level;
  }
  return rung;
}

RungErrors predict_rung_errors(const RungDescription& rung, const LumaVariances& variances,
                               double voxel_size) {
  // RMS distances to the surface, in edges of the displayed and of the exact nodes.
  constexpr double lattice_error = 0.47, prediction_error = 0.15;
  // The shares of luma detail that interpolation restores, and that a predicted surface misplaces.
  constexpr double interpolated_share = 0.25, misplaced_share = 0.1;
  const auto get_variance = [&](int level) -> double {
    return variances[std::min<std::size_t>(level, variances.size() - 1)];
  };
  // Each level's quantization error approaches the lesser of its coefficients' energy and max_loss,
  // a fraction of the squared step.
  double quantization_error = 0, max_loss = 0.75 * rung.luma_step * rung.luma_step / 8;
  for (int level = rung.color_level; level < rung.color_level + 3; ++level, max_loss /= 4) {
    const double energy = std::max(get_variance(level + 1) - get_variance(level), 0.0);
    quantization_error += energy * max_loss / (energy + max_loss);
  }
  const double prediction_distance = prediction_error * (1 << rung.exact_level);
  RungErrors errors;
  for (int depth = 0; depth <= max_upsampling_depth; ++depth) {
    const int level = std::max(rung.node_level - depth, 0);
    const double lattice_distance = lattice_error * (1 << level);
    double squared_distance = lattice_distance * lattice_distance;
    double squared_luma =
        quantization_error + std::lerp(get_variance(std::max(rung.color_level, level)),
                                       get_variance(level), interpolated_share);
    if (level < rung.exact_level) {
      squared_distance += prediction_distance * prediction_distance;
      squared_luma += misplaced_share * get_variance(rung.exact_level);
    }
    errors[depth] = {static_cast<float>(squared_distance * voxel_size * voxel_size),
                     static_cast<float>(squared_luma)};
  }
  return errors;
}

}  // namespace voxcast::codec
