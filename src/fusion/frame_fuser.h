#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "codec/frame_encoder.h"
#include "core/points.h"
#include "core/rig_image.h"

namespace voxcast {

struct FusionOptions {
  std::array<double, 3> volume_m = {4, 4, 3};  // Width (x), depth (z) and height (y).
  double voxel_size_m = 0.004;
  // Empty: all work runs on the calling thread. The output is the same either way.
  ParallelFor parallel_for;
  // fuse_images() finds the surface at this octree level, and gives each node only its first voxel.
  // One level saves about two thirds of the time, in the codec too.
  int node_level = 0;
};

struct FusedFrame {
  VoxelGrid grid;             // The same for every frame of one FrameFuser.
  std::vector<Voxel> voxels;  // A position may occur more than once.
  bool is_subsample = false;  // The voxels are a sparse sample of the surface.
  int node_level = 0;         // As in FusionOptions.
  std::size_t sample_count = 0;
  std::size_t outside_sample_count = 0;  // Dropped because they lie outside the volume.
  std::size_t outlier_sample_count = 0;  // Dropped because no other sample is near them.
};

// Merges the images of one stage into voxels, frame after frame: removes outliers and reduces
// overlapping noisy views to a thin surface. A frame may depend on the frames fused before it.
class FrameFuser {
 public:
  explicit FrameFuser(FusionOptions options = {});
  FrameFuser(FrameFuser&&) noexcept;
  FrameFuser& operator=(FrameFuser&&) noexcept;
  ~FrameFuser();

  // Does the part of fuse_images() that needs only this image, which then omits it for an equal
  // image. Another thread may call this at any time.
  void prepare_image(RigImage image);
  // The result takes over the memory of recycled_voxels.
  FusedFrame fuse_images(std::span<const RigImage> images, std::vector<Voxel> recycled_voxels = {});
  // A much cheaper substitute that suffices for the coarse layers: the voxels of a fraction of the
  // samples, without outliers or confetti.
  FusedFrame subsample_images(std::span<const RigImage> images);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Returns the voxel centers in stage coordinates.
PointCloud get_fused_points(const FusedFrame& frame);

}  // namespace voxcast
