#pragma once

#include <span>
#include <vector>

#include "calibration/camera_geometry.h"

namespace voxcast {

// What a pinhole camera sees of the empty stage: the floor, walls and fixed equipment.
class BackgroundModel {
 public:
  // Enough for a median and a noise estimate in each pixel.
  static constexpr std::size_t recommended_image_count = 15;

  // images must not be empty, and must all have the first one's size.
  static BackgroundModel from_empty_stage(std::span<const RigImage> images);

  // Each depth of limits is that from which a sample in its pixel is background.
  explicit BackgroundModel(RigImage limits);
  const RigImage& get_limits() const { return limits_; }

  // image may have other intrinsics than the model.
  RigImage remove_background(const RigImage& image) const;

 private:
  float get_inverse_limit(PixelRay ray) const;

  RigImage limits_;
  // In 1/m, which is linear across a plane; 0 without background. Has a border of one pixel.
  std::vector<float> inverse_limits_;
};

// Returns the samples of a pinhole image that are inside the volume and at or above min_height_m.
RigImage crop_to_volume(const RigImage& image, const std::array<double, 3>& volume_m,
                        float min_height_m = 0);

}  // namespace voxcast
