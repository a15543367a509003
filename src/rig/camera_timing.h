#pragma once

#include <cmath>
#include <optional>

#include "core/time.h"

namespace voxcast {

// Judges one camera's frame rate and genlock from its capture times.
class CameraTiming {
 public:
  // If is_complete is false, the rig may have omitted images since the previous call.
  void add_capture(ClusterTime capture_time, double frame_rate_hz, bool is_complete) {
    if (previous_capture_time_ && is_complete) {
      const bool is_gap =
          to_seconds(capture_time - *previous_capture_time_) * frame_rate_hz > max_interval_ratio;
      gap_fraction_ += smoothing_factor * (is_gap - gap_fraction_);
      is_slow_ = gap_fraction_ > (is_slow_ ? max_gap_fraction / 3 : max_gap_fraction);
    }
    previous_capture_time_ = capture_time;
  }

  // For the images that belong to a frame. frame_time is any recent frame's capture time.
  void add_frame_offset(ClusterTime capture_time, ClusterTime frame_time, double frame_rate_hz) {
    if (frame_time > frame_time_) frame_spacing_s_ = to_seconds(frame_time - frame_time_);
    frame_time_ = frame_time;
    const double elapsed_s = to_seconds(capture_time - frame_time);
    double offset_s = std::abs(std::remainder(elapsed_s, 1 / frame_rate_hz));
    // Frames follow the exposures of faster cameras, whose rate need not be a multiple of the
    // stage's.
    if (frame_spacing_s_ > 0)
      offset_s = std::min(offset_s, std::abs(std::remainder(elapsed_s, frame_spacing_s_)));
    mean_offset_s_ += smoothing_factor * (offset_s - mean_offset_s_);
  }

  bool is_slow() const { return is_slow_; }
  bool is_synchronized() const { return mean_offset_s_ <= max_offset_s; }

 private:
  static constexpr double smoothing_factor = 1.0 / 32;
  static constexpr double max_interval_ratio = 1.15;
  static constexpr double max_gap_fraction = 0.12;
  static constexpr double max_offset_s = 0.004;  // A limb at 2 m/s moves by two voxels.

  std::optional<ClusterTime> previous_capture_time_;
  ClusterTime frame_time_;
  double frame_spacing_s_ = 0;
  double gap_fraction_ = 0;
  double mean_offset_s_ = 0;
  bool is_slow_ = false;
};

}  // namespace voxcast
