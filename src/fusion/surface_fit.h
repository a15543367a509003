#pragma once

#include "fusion/cell_grid.h"

namespace voxcast::fusion {

// A planar cell's shape is the axis of its normal's largest component.
enum class CellShape : std::uint8_t { PlaneX, PlaneY, PlaneZ, Irregular, Particle, Finished };

// Fits a least-squares plane to the window of each cell. Where it fits, the cell yields one voxel
// for each of its four columns along the plane's main axis, so the surface is one voxel thick and
// has no holes. Each array has one element per SIMD lane, and is padded.
struct SurfaceFit {
  static constexpr int shape_shift = 28;

  // Replaces the contents, and sets plane_voxels, which may have duplicates.
  void fit_cells(const CellGrid& cells, std::vector<LocalVoxel>& plane_voxels);

  CellShape get_shape(int index) const {
    return static_cast<CellShape>(ranks[index] >> shape_shift);
  }

  // By cell index.
  // The shape, above the cell's own sample count, or above 0 if the cell is far from its plane.
  std::vector<std::int32_t> ranks;
  std::vector<std::int32_t> column_strides;  // 0 unless the cell is planar and inside the brick.
  std::vector<float> window_sample_counts;
  std::vector<LocalVoxel> first_voxels, centroid_voxels;
  std::array<std::vector<LocalVoxel>, 4> column_voxels;

  // The cells inside the brick that are not planar.
  std::vector<std::int32_t> nonplanar_indices;
  std::size_t nonplanar_count = 0;
};

}  // namespace voxcast::fusion
