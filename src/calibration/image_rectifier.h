#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "core/rig_image.h"

namespace voxcast {

// A camera with OpenCV's rational lens model.
struct LensCalibration {
  std::uint16_t width = 0, height = 0;
  float focal_x = 1, focal_y = 1, center_x = 0, center_y = 0;  // In pixels.
  std::array<float, 8> distortion{};                           // k1, k2, p1, p2, k3, k4, k5, k6.
  bool operator==(const LensCalibration&) const = default;
};

// A depth camera and a separate color camera.
struct RawCalibration {
  LensCalibration depth, color;
  float depth_unit_m = 0.001F;
  std::array<float, 12> depth_to_stage{}, depth_to_color{};  // Row-major 3x4 matrices.
  bool operator==(const RawCalibration&) const = default;
};

// Turns the two cameras' images into one undistorted image with aligned colors. It has the
// depth camera's whole field of view, and is therefore larger after barrel distortion.
class ImageRectifier {
 public:
  static Result<ImageRectifier> create(const RawCalibration& calibration);

  const RawCalibration& get_calibration() const { return calibration_; }
  // Each array has its camera's pixels in row-major order. Drops the samples that the color camera
  // cannot see.
  Result<RigImage> rectify_images(std::span<const std::uint16_t> depths,
                                  std::span<const Color> colors);

 private:
  struct Sample {
    int cell_index;
    float color_depth_m;  // From the color camera.
    std::uint16_t column, row, depth;
    Color color;
  };

  void project_block(int first_column, int row, std::span<const std::uint16_t> depths,
                     std::span<const Color> colors);
  // Occlusion is tested within square cells of the color image.
  int get_cell_index(int color_column, int color_row) const {
    return cell_coordinates_[color_row] * (cell_coordinates_[calibration_.color.width] + 1) +
           cell_coordinates_[color_column];
  }

  RawCalibration calibration_;
  CameraCalibration pinhole_;  // Of the undistorted image.
  float max_squared_color_slope_ = 0;
  std::vector<int> depth_indices_;     // For each undistorted pixel; -1 outside the raw image.
  std::vector<int> cell_coordinates_;  // For each column or row of the color image.
  // Of the current image; the next one reuses their memory.
  std::vector<Sample> samples_;
  std::vector<float> min_depths_m_;  // For each cell.
};

}  // namespace voxcast
