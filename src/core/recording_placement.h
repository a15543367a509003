#pragma once

#include <array>
#include <string>
#include <string_view>

namespace voxcast {

inline constexpr std::array<std::string_view, 6> up_axis_names = {"y", "-y", "z", "-z", "x", "-x"};

// How the coordinates of a recording map to the stage.
struct RecordingPlacement {
  // Of a PLY coordinate or an RGB-D depth value. With 0, it is one voxel for integer coordinates, a
  // meter for others and 0.2 mm for depths, and a recording that exceeds the volume is scaled to
  // fit.
  double unit_m = 0;
  std::string up_axis = "y";           // In an RGB-D image, y points up and x to the right.
  std::array<double, 3> position_m{};  // Of the center of the recording's base, on the stage.
};

}  // namespace voxcast
