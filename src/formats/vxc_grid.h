#pragma once

#include <optional>
#include <span>

#include "core/points.h"
#include "core/result.h"
#include "formats/ply_header.h"

// Chooses voxel grids for clouds in any unit and at any offset.
namespace voxcast {

// The share of a voxel by which the conversion to float may move a point.
inline constexpr double max_rounding_fraction = 0.25;

// Suggests one voxel size for a sequence of clouds.
class VoxelSizeEstimator {
 public:
  void add_cloud(PointCloud points);

  // Returns 1 if every coordinate is an integer. Otherwise returns the largest 0.004 * 2^N that
  // gives at least 256 voxels across and merges under 1% of the largest cloud's distinct points, as
  // far as the grid's extent allows. Stray points may raise it up to fourfold if that merges
  // under 5%; otherwise they do not fit the grid.
  double estimate_voxel_size() const;

 private:
  bool has_only_integers_ = true;
  double max_extent_ = 0;  // Without stray points, like largest_cloud_.
  double max_extent_with_strays_ = 0;
  PointCloud largest_cloud_;
};

// Returns a grid that holds every point and has voxel centers at multiples of voxel_size. It is
// previous_grid whenever that qualifies, so that the next frame can be a delta. An error
// message adds offset to the coordinates.
Result<VoxelGrid> fit_voxel_grid(std::span<const Point> points, double voxel_size,
                                 const std::optional<VoxelGrid>& previous_grid = {},
                                 const CoordinateOffset& offset = {});

}  // namespace voxcast
