#pragma once

#include <cmath>
#include <filesystem>

#include "cut_planner.h"
#include "fusion/frame_fuser.h"
#include "scene/scene_generator.h"

namespace voxcast {

using StagePosition = std::array<float, 3>;

struct ShowOptions {
  SceneDescription scene;
  double voxel_size_m = 0.004;
  // If not empty, the frames are these files, whose unit is one voxel, instead of the scene.
  std::vector<std::filesystem::path> inputs;
  std::filesystem::path picture_directory;  // Empty: no pictures.
};

// Consecutive frames at 30 Hz, generated and fused or read from files.
class Show {
 public:
  explicit Show(ShowOptions options);

  void advance_frame();

  const ShowOptions& get_options() const { return options_; }
  const VoxelGrid& get_grid() const { return frame_.grid; }
  // Distinct, and in Morton order.
  const std::vector<Voxel>& get_voxels() const { return frame_.voxels; }
  const std::vector<RigImage>& get_images() const { return images_; }
  int get_cell_level() const { return std::max(get_head_level() + 1, 4); }
  double get_cell_size_m() const { return std::ldexp(options_.voxel_size_m, get_cell_level()); }
  // The level whose nodes suit HeadFinder.
  int get_head_level() const { return static_cast<int>(std::log2(0.035 / options_.voxel_size_m)); }
  bool is_generated() const { return options_.inputs.empty(); }
  const SceneGenerator& get_generator() const { return generator_; }
  double get_time_s() const { return 2 + frame_index_ / 30.0; }

  // Returns the noise-free samples that the view error uses; of files, a subset of the voxels.
  PointCloud select_reference() const;
  // Returns the true heads; of files, the median voxel.
  std::vector<StagePosition> locate_heads() const;
  PointCloud get_points() const { return get_fused_points(frame_); }

  StagePosition to_stage(const VoxelCoordinates& voxel) const;
  VoxelCoordinates to_voxel(const Point& point) const;
  // Writes NAME.png of the points within radius_m of center, if there is a picture directory.
  void save_picture(const std::string& name, const PointCloud& points, const StagePosition& center,
                    float radius_m) const;

 private:
  ShowOptions options_;
  SceneGenerator generator_;
  FrameFuser fuser_;
  std::vector<std::vector<Voxel>> file_frames_;
  int frame_index_ = -1;
  std::vector<RigImage> images_;
  FusedFrame frame_;
};

// Returns the distinct nodes of level, in Morton order.
std::vector<codec::Position> list_nodes(std::span<const Voxel> voxels, int level);
std::vector<Voxel> select_voxels(std::span<const Voxel> voxels, const codec::VoxelBox& box);

}  // namespace voxcast
