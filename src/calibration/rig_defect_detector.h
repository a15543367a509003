#pragma once

#include <optional>
#include <span>

#include "core/rig_image.h"

namespace voxcast {

// Only reported: neither changes what fusion does with the rig's images.
enum class RigDefect : std::uint8_t {
  None,
  // Its surfaces stay far from the others', even if no majority shows which of them is wrong.
  Misaligned,
  // Its images stay almost empty, while those of half of the rigs do not.
  Empty,
};

// Returns the upper median, or 0 without images.
std::size_t compute_median_sample_count(std::span<const RigImage* const> images);

// Judges one rig by absolute limits, over the frames of a RigCalibrator.
class RigDefectDetector {
 public:
  // surface_distance_m is as in RigCalibration.
  RigDefect add_frame(const RigImage& image, std::optional<float> surface_distance_m,
                      std::size_t median_sample_count);

 private:
  // Of consecutive frames, among those that could show the defect.
  int distant_frame_count_ = 0;
  int empty_frame_count_ = 0;
};

}  // namespace voxcast
