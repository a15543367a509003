#pragma once

#include <string_view>

#include "core/rig_image.h"

// Refuses values that no real camera has, as after a mistake of units, order or handedness. Each
// error names the field of the capture API and its value.
namespace voxcast {

// Checks the size, the focal lengths and the center. prefix precedes each field's name.
Status validate_intrinsics(const CameraCalibration& camera, std::string_view prefix);
Status validate_depth_unit(float depth_unit_m);
// matrix is row-major, with three rows of four columns.
Status validate_stage_pose(const std::array<float, 12>& matrix, std::string_view name);
Status validate_color_pose(const std::array<float, 12>& depth_to_color);

// All of the above for one camera with aligned colors.
Status validate_camera(const CameraCalibration& camera);

}  // namespace voxcast
