#pragma once

#include "core/rig_image.h"

// A simulated rig sends an image of one sample, whose color is the index of the scene frame.
namespace voxcast::simulation {

inline RigImage make_tagged_image(int scene_frame_index) {
  const auto get_byte = [&](int index) {
    return static_cast<std::uint8_t>(scene_frame_index >> 8 * index);
  };
  RigImage image{.calibration = {.width = 1, .height = 1}};
  image.append_sample(0, 0, 1, {get_byte(0), get_byte(1), get_byte(2)});
  return image;
}

inline int get_tagged_frame_index(const RigImage& image) {
  const Color color = image.colors.at(0);
  return color.red | color.green << 8 | color.blue << 16;
}

}  // namespace voxcast::simulation
