#pragma once

#include <array>
#include <string>
#include <string_view>

namespace voxcast {

// In the order of the values of librealsense's option "Inter Cam Sync Mode".
inline constexpr std::array<std::string_view, 4> realsense_sync_modes = {"none", "master", "slave",
                                                                         "full_slave"};

// Of a rig with images = "realsense".
struct RealSenseSettings {
  std::string serial_number;  // Empty for the only connected camera.
  std::string sync_mode = "none";
  int depth_width = 848, depth_height = 480, color_width = 1280, color_height = 720;
  std::array<double, 12> camera_to_stage{};  // All zeros if the marker board gives the pose.
};

}  // namespace voxcast
