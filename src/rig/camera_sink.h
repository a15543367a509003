#pragma once

#include <string>

#include "calibration/image_rectifier.h"
#include "core/time.h"

namespace voxcast {

// Takes the images of a camera's driver. Thread-safe.
class CameraSink {
 public:
  virtual ~CameraSink() = default;
  // capture_time is on the clock of ClockReading::system_time.
  virtual Status publish_raw_images(TimePoint capture_time, RawCalibration calibration,
                                    const std::uint16_t* depths, const Color* colors) = 0;
  // The rig's status shows message until the next call.
  virtual void set_driver_error(std::string message) = 0;
};

}  // namespace voxcast
