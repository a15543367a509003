#pragma once

#include <functional>
#include <memory>

#include "realsense/realsense_stream.h"
#include "rig/camera_sink.h"

namespace voxcast {

// Returns the connected cameras, with an empty device for each that cannot be opened.
using DeviceLister = std::function<std::vector<rs2::device>()>;

// Publishes images from threads of its own, until it is destroyed.
class CameraDriver {
 public:
  virtual ~CameraDriver() = default;
};

// Publishes the images of a camera, or of a recording. It waits for a camera that is missing, and
// starts one again that has stopped. Only an unusable recording is an error.
Result<std::unique_ptr<CameraDriver>> start_realsense_driver(DeviceLister list_devices,
                                                             const RealSenseOptions& options,
                                                             CameraSink& sink);

}  // namespace voxcast
