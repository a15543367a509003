#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "core/time.h"

namespace voxcast {

struct FrameTimestamps {
  TimePoint arrival_time;
  // Microseconds on the camera's clock, which wraps every 71 minutes.
  std::uint32_t readout_time_us = 0, exposure_time_us = 0;
  // From readout to arrival, by the camera's library. It is wrong for seconds around a wrap.
  std::optional<Duration> reported_delay;
};

// Converts a camera's timestamps to the local clock. The frames that arrive soonest give the offset
// between the clocks, and the median of the reported delays gives what even those frames take.
class ExposureClock {
 public:
  // Returns the middle of the frame's exposure, which is not after its arrival.
  TimePoint convert_time(const FrameTimestamps& frame);

 private:
  struct Sample {
    TimePoint arrival_time;
    Duration camera_time;  // Of the readout, without wraps.
  };

  Duration estimate_min_delay(std::optional<Duration> sample);

  std::deque<Sample> samples_;
  std::deque<Duration> min_delay_samples_;
};

}  // namespace voxcast
