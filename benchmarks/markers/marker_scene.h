#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "calibration/markers/marker_board.h"
#include "core/rig_image.h"

namespace voxcast {

struct MarkerSceneOptions {
  int camera_count = 12;
  double stage_radius_m = 2;  // The cameras stand 1.3 to 1.9 m outside it.
  std::uint64_t seed = 1;
  std::uint16_t width = 640, height = 576;
  double print_scale = 0.97;
  double depth_noise_m = 0.002;  // The standard deviation at 3 m. It grows with the distance.
  // The standard deviations of each camera's own errors.
  double depth_offset_m = 0.003, time_offset_s = 0.001;
  bool is_point_sampled = false;  // As after alignment with a sharper color camera.
  bool has_black_holes = false;   // Black cells have no depth, as with a time-of-flight camera.
};

struct SceneCamera {
  CameraCalibration calibration;
  double depth_offset_m, time_offset_s;
};

// The distance of the cameras, and the angle between their orientations.
struct PoseError {
  double distance_m, angle_deg;
};
PoseError measure_pose_error(const std::array<float, 12>& first,
                             const std::array<float, 12>& second);

// Cameras at random poses around a stage. Until time 0 the marker board lies at its center. Then
// someone carries it about, and hides a part of it from some cameras.
class MarkerScene {
 public:
  explicit MarkerScene(const MarkerSceneOptions& options);

  const std::vector<SceneCamera>& get_cameras() const { return cameras_; }
  // Draws the floor, or the board over an earlier picture. Both arrays have a value for each pixel.
  void draw_floor(int camera_index, std::vector<std::uint16_t>& depths,
                  std::vector<Color>& colors) const;
  void draw_board(int camera_index, double time_s, std::vector<std::uint16_t>& depths,
                  std::vector<Color>& colors) const;
  // Without the floor, the image is small and quick to search.
  RigImage render_image(int camera_index, double time_s, bool has_floor) const;

 private:
  MarkerSceneOptions options_;
  BoardCells cells_ = make_board_cells();
  std::vector<SceneCamera> cameras_;
};

}  // namespace voxcast
