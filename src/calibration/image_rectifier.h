#pragma once

#include <array>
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

// Turns the two cameras' images into one undistorted image with aligned colors.
class ImageRectifier {
 public:
  static Result<ImageRectifier> create(const RawCalibration& calibration);

  const RawCalibration& get_calibration() const { return calibration_; }
  // Each array has its camera's pixels in row-major order. Drops the samples that the color camera
  // cannot see.
  Result<RigImage> rectify_images(std::span<const std::uint16_t> depths,
                                  std::span<const Color> colors) const;

 private:
  RawCalibration calibration_;
  std::vector<int> depth_indices_;  // For each undistorted pixel; -1 outside the raw image.
};

}  // namespace voxcast
