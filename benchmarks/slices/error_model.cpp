#include "error_model.h"

#include <cmath>

#include "codec/color/level_steps.h"

namespace voxcast {

using namespace codec;

LumaVariances measure_luma_variances(std::span<const Voxel> voxels) {
  struct Sums {
    double luma = 0, count = 0;  // Of the current node.
    double energy = 0;           // Of the finished nodes' means.
  };
  std::array<Sums, LumaVariances().size()> sums;
  for (std::size_t index = 0; index < voxels.size(); ++index) {
    const Voxel& voxel = voxels[index];
    sums[0].luma =
        0.2126 * voxel.color.red + 0.7152 * voxel.color.green + 0.0722 * voxel.color.blue;
    sums[0].count = 1;
    const Voxel& next = voxels[(index + 1) % voxels.size()];
    const unsigned difference =
        index + 1 == voxels.size()
            ? ~0U
            : (voxel.x ^ next.x) | (voxel.y ^ next.y) | (voxel.z ^ next.z) | 1;
    for (std::size_t level = 0; level < sums.size() && difference >> level != 0; ++level) {
      Sums& node = sums[level];
      node.energy += node.luma * node.luma / node.count;
      if (level + 1 < sums.size()) {
        sums[level + 1].luma += node.luma;
        sums[level + 1].count += node.count;
      }
      node.luma = node.count = 0;
    }
  }
  LumaVariances variances{};
  for (std::size_t level = 1; level < sums.size() && !voxels.empty(); ++level)
    variances[level] = static_cast<float>((sums[0].energy - sums[level].energy) / voxels.size());
  return variances;
}

SliceError predict_slice_error(const LayerPlan& rung, int exact_level, int upsampling_depth,
                               const LumaVariances& variances, double voxel_size_m) {
  // RMS distances to the surface, in edges of the displayed and of the exact nodes.
  constexpr double lattice_error = 0.47, prediction_error = 0.15;
  // The shares of luma detail that interpolation restores, and that a predicted surface misplaces.
  constexpr double interpolated_share = 0.25, misplaced_share = 0.1;
  const auto get_variance = [&](int level) {
    return variances[std::min<std::size_t>(level, variances.size() - 1)];
  };
  const int color_level = rung.role.node_level;
  const int level = std::min(color_level, exact_level) - upsampling_depth;
  const double is_predicted = level < exact_level;
  const double squared_distance =
      std::pow(std::ldexp(lattice_error, level), 2) +
      is_predicted * std::pow(std::ldexp(prediction_error, exact_level), 2);
  double squared_luma =
      std::lerp(get_variance(color_level), get_variance(level), interpolated_share) +
      is_predicted * misplaced_share * get_variance(exact_level);
  // A level's coefficients lose their energy or a share of the squared step, whichever is less.
  const double step = std::exp2(rung.steps.luma_step_code / 12.0) / 16;
  double max_loss = 0.75 * step * step / 8;
  for (int detail_level = color_level; detail_level < color_level + 3;
       ++detail_level, max_loss /= 4) {
    const double energy = get_variance(detail_level + 1) - get_variance(detail_level);
    squared_luma += energy * max_loss / (energy + max_loss);
  }
  return {static_cast<float>(squared_distance * voxel_size_m * voxel_size_m),
          static_cast<float>(squared_luma)};
}

}  // namespace voxcast
