#pragma once

#include <vector>

#include <librealsense2/rs.hpp>

#include "calibration/image_rectifier.h"

// Converts librealsense's frames. Like that library, these functions may throw rs2::error.
namespace voxcast {

bool is_supported_color_format(rs2_format format);

// The pose, depth_to_stage, is left unknown.
Result<RawCalibration> read_raw_calibration(const rs2::depth_frame& depth,
                                            const rs2::video_frame& color);
// Both write rows without padding.
void copy_depths(const rs2::depth_frame& frame, std::vector<std::uint16_t>& depths);
void copy_colors(const rs2::video_frame& frame, std::vector<Color>& colors);

}  // namespace voxcast
