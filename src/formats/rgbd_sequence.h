#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "core/result.h"

namespace voxcast {

struct RgbdFrameFiles {
  double time_s = 0;  // Of the depth image.
  std::filesystem::path depth_path;
  std::filesystem::path color_path;
};

// In pixels.
struct RgbdIntrinsics {
  float focal_x = 0, focal_y = 0, center_x = 0, center_y = 0;
};

// True if directory has a frame list of the TUM RGB-D layout.
bool is_rgbd_directory(const std::filesystem::path& directory);

// Reads depth.txt and rgb.txt, whose lines are "TIME PATH" or "# comment", and pairs each depth
// image with the color image that is nearest in time. The result is sorted and not empty.
Result<std::vector<RgbdFrameFiles>> list_rgbd_frames(const std::filesystem::path& directory);

// Reads "FX FY CX CY" from intrinsics.txt. Returns nothing if the directory has no such file.
Result<std::optional<RgbdIntrinsics>> read_rgbd_intrinsics(const std::filesystem::path& directory);

}  // namespace voxcast
