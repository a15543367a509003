#pragma once

#include <vector>

#include "calibration/rig_correction.h"
#include "core/identity.h"
#include "core/rig_image.h"
#include "core/time.h"

namespace voxcast {

struct ImageCalibration {
  RigCorrection correction;  // The rig's current one.
  // The image has that correction, and was exposed together with the other images of its frame.
  bool is_comparable = true;
};

// The images that a stage's rigs captured at one instant and delivered on time.
struct CapturedFrame {
  ClusterTime capture_time;         // The earliest timestamp of the images.
  std::vector<NodeName> rig_names;  // Sorted; one per image.
  std::vector<RigImage> images;
  bool is_subsampled = false;  // Most images have only enough samples for the base layer.
  std::vector<ImageCalibration> calibrations;  // One per image, or none.
  TimePoint send_time = {};  // When the slowest rig sent its image, on the local clock.
  // The ImageCrop::start_time of each image that a rig has cropped.
  std::vector<ClusterTime> crop_times = {};
};

}  // namespace voxcast
