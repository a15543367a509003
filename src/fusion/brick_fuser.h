#pragma once

#include <vector>

#include "fusion/surface_fit.h"
#include "fusion/voxel_colorizer.h"

namespace voxcast::fusion {

struct FusedBrick {
  std::span<const ColoredVoxel> voxels;  // A voxel may lie just outside the brick.
  std::size_t outlier_count = 0;         // Samples that were dropped.
  bool has_finished_voxels = false;      // Of a point cloud, which no filter may change.
};

// One thread's workspace: turns the samples of a brick into voxels. Where no plane fits (fingers,
// creases, sparse samples), the samples' own voxels are kept.
class BrickFuser {
 public:
  // The result is valid until the next call.
  FusedBrick fuse_brick(BrickKey key, SampleGroups sample_groups, std::size_t image_count,
                        const StageGrid& grid);

 private:
  // Returns the number of outliers.
  std::size_t select_nonplanar_voxels(std::size_t image_count);
  void select_sampled_voxels(int index, float min_sample_count, LocalVoxel flags);

  CellGrid cells_;
  SurfaceFit surface_;
  VoxelColorizer colorizer_;
  std::vector<LocalVoxel> selected_voxels_;  // With duplicates.
  bool has_finished_voxels_ = false;
};

}  // namespace voxcast::fusion
