#pragma once

#include <algorithm>
#include <deque>

#include "runtime/clock.h"

namespace voxcast {

// Converts past times of the C API's clock to get_monotonic_time(). Their offset changes while a
// time service slews the former, so it is taken from the readings before and after each time.
class CaptureTimeConverter {
 public:
  // Returns the earliest time at which the capture can have happened. capture_time must increase
  // from call to call, and be at most now.system_time.
  TimePoint convert_time(const ClockReading& now, TimePoint capture_time) {
    readings_.push_back(now);
    while (readings_.size() > max_reading_count ||
           (readings_.size() > 1 && readings_[1].system_time < capture_time)) {
      readings_.pop_front();
    }
    const ClockReading& before = readings_.front();
    const ClockReading& after = readings_[readings_.size() > 1 ? 1 : 0];
    Duration offset = std::min(before.get_offset(), after.get_offset());
    // Linux slews by at most 10%. That is the tighter bound after a pause of the camera.
    offset = std::max(offset, after.get_offset() - (after.system_time - capture_time) / 8);
    newest_time_ = std::max(capture_time + offset, newest_time_ + 1us);
    return newest_time_;
  }

 private:
  static constexpr std::size_t max_reading_count = 64;  // max_frame_age at 120 fps, with slack.

  std::deque<ClockReading> readings_;
  TimePoint newest_time_ = TimePoint::min();
};

}  // namespace voxcast
