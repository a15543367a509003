#include "fusion/brick_fuser.h"

#include <algorithm>

namespace voxcast::fusion {
namespace {

// In an irregular cell, a voxel with a smaller share of the window's samples is noise.
constexpr float min_voxel_sample_fraction = 0.012F;
constexpr float max_noise_sample_count = 16;

}  // namespace

FusedBrick BrickFuser::fuse_brick(BrickKey key, SampleGroups sample_groups, std::size_t image_count,
                                  const StageGrid& grid) {
  cells_.assign_samples(key, sample_groups, grid.grid.voxel_size);
  surface_.fit_cells(cells_, selected_voxels_);
  const std::size_t outlier_count = select_nonplanar_voxels(image_count);
  return {colorizer_.colorize_voxels(selected_voxels_, cells_, get_margin_origin(key), grid),
          outlier_count, has_finished_voxels_};
}

std::size_t BrickFuser::select_nonplanar_voxels(std::size_t image_count) {
  // Confetti is as isolated as an outlier in each image, but several rigs agree on its position.
  // Two outliers sometimes coincide, so three samples are required where there are enough rigs.
  const int min_cluster_size = image_count >= 6 ? 3 : 2;
  const int scale = cells_.window_scale;
  const float min_sample_fraction = min_voxel_sample_fraction / static_cast<float>(scale * scale);
  std::size_t outlier_count = 0;
  has_finished_voxels_ = false;
  for (const int index : std::span(surface_.nonplanar_indices).first(surface_.nonplanar_count)) {
    const float window_sample_count = surface_.window_sample_counts[index];
    const CellShape shape = surface_.get_shape(index);
    const bool is_isolated = static_cast<Support>(cells_.supports[index]) == Support::Isolated;
    const LocalVoxel flags = is_isolated ? particle_flag : 0;
    if (window_sample_count < min_cluster_size && is_isolated) {
      outlier_count += cells_.sample_counts[index];
    } else if (shape == CellShape::Particle) {
      selected_voxels_.push_back(flags + surface_.centroid_voxels[index]);
    } else if (shape == CellShape::Finished) {
      has_finished_voxels_ = true;
      select_sampled_voxels(index, 0, unfiltered_color_flag);
    } else {
      select_sampled_voxels(index, min_sample_fraction * window_sample_count, flags);
    }
  }
  return outlier_count;
}

void BrickFuser::select_sampled_voxels(int index, float min_sample_count, LocalVoxel flags) {
  for (int child = 0; child < 8; ++child) {
    if ((cells_.colors[index].sums[child] >> color_count_shift) >
        std::min(min_sample_count, max_noise_sample_count)) {
      selected_voxels_.push_back(flags + surface_.first_voxels[index] +
                                 make_local_voxel(child >> 2, child >> 1 & 1, child & 1));
    }
  }
}

}  // namespace voxcast::fusion
