#pragma once

#include "core/rig_image.h"

// A simulated rig sends an image of one sample. The index of the capture is in its calibration,
// which a crop keeps.
namespace voxcast::simulation {

inline RigImage make_tagged_image(int frame_index) {
  RigImage image{
      .calibration = {.width = 1, .height = 1, .center_y = static_cast<float>(frame_index)}};
  image.append_sample(0, 0, 1, {});
  return image;
}

inline int get_tagged_frame_index(const RigImage& image) {
  return static_cast<int>(image.calibration.center_y);
}

}  // namespace voxcast::simulation
