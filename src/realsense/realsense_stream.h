#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include <librealsense2/rs.hpp>

#include "core/realsense_settings.h"
#include "core/result.h"
#include "rig/exposure_clock.h"

namespace voxcast {

struct RealSenseOptions {
  RealSenseSettings settings;
  std::filesystem::path recording_path;  // A .bag file to loop, instead of a camera.
  int frame_rate_hz = 30;
};

// The depth and color sensors of one device, from their start until this object's destruction. Like
// librealsense, its methods may throw rs2::error.
class RealSenseStream {
 public:
  struct FramePair {
    TimePoint exposure_time;
    rs2::frame depth, color;
  };

  RealSenseStream() = default;
  ~RealSenseStream();

  Status start_sensors(const rs2::device& device, const RealSenseOptions& options);
  // Returns the newest depth frame with the color frame that is nearest in time, or nothing after
  // timeout. The library's own synchronizer would hide the frames' arrival times.
  std::optional<FramePair> wait_for_frames(const std::stop_token& stop_token, Duration timeout);

 private:
  void handle_frame(const rs2::frame& frame);
  bool has_pair() const;

  std::vector<rs2::sensor> open_sensors_;
  bool is_recording_ = false;
  Duration frame_interval_{};
  std::mutex mutex_;  // Guards the rest.
  std::condition_variable_any frame_event_;
  ExposureClock clock_;
  std::deque<FramePair> depth_frames_;  // Without their colors.
  std::deque<rs2::frame> color_frames_;
};

}  // namespace voxcast
