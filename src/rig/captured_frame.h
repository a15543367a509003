#pragma once

#include <vector>

#include "core/identity.h"
#include "core/rig_image.h"
#include "core/time.h"

namespace voxcast {

// The images that a stage's rigs captured at one instant and delivered on time.
struct CapturedFrame {
  ClusterTime capture_time;         // The earliest timestamp of the images.
  std::vector<NodeName> rig_names;  // Sorted; one per image.
  std::vector<RigImage> images;
  bool is_subsampled = false;  // Most images have only enough samples for the base layer.
};

}  // namespace voxcast
