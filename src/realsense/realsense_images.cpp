#include "realsense/realsense_images.h"

#include <algorithm>
#include <cstring>

#include <fmt/core.h>

namespace voxcast {
namespace {

// librealsense projects by all three Brown-Conrady models in the same direction as OpenCV. They
// differ only in the product of the radial and the tangential terms.
Result<LensCalibration> read_lens(const rs2::video_frame& frame) {
  const rs2_intrinsics intrinsics =
      frame.get_profile().as<rs2::video_stream_profile>().get_intrinsics();
  if (intrinsics.model == RS2_DISTORTION_FTHETA ||
      intrinsics.model == RS2_DISTORTION_KANNALA_BRANDT4) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("the lens model {} is not supported",
                                  rs2_distortion_to_string(intrinsics.model)));
  }
  // The size is 0 for a frame whose buffer the library does not own.
  const std::int64_t size = std::int64_t{frame.get_stride_in_bytes()} * frame.get_height();
  if (frame.get_data() == nullptr ||
      frame.get_stride_in_bytes() < frame.get_width() * frame.get_bytes_per_pixel() ||
      (frame.get_data_size() != 0 && frame.get_data_size() < size) ||
      std::max(frame.get_width(), frame.get_height()) > UINT16_MAX) {
    return make_error(ErrorCode::Corrupt,
                      fmt::format("a frame of {} x {} pixels has {} bytes", frame.get_width(),
                                  frame.get_height(), frame.get_data_size()));
  }
  LensCalibration lens{static_cast<std::uint16_t>(frame.get_width()),
                       static_cast<std::uint16_t>(frame.get_height()),
                       intrinsics.fx,
                       intrinsics.fy,
                       intrinsics.ppx,
                       intrinsics.ppy};
  if (intrinsics.model != RS2_DISTORTION_NONE)
    std::ranges::copy(intrinsics.coeffs, lens.distortion.begin());
  return lens;
}

const std::uint8_t* get_row(const rs2::video_frame& frame, int row) {
  return static_cast<const std::uint8_t*>(frame.get_data()) +
         std::ptrdiff_t{row} * frame.get_stride_in_bytes();
}

}  // namespace

bool is_supported_color_format(rs2_format format) {
  return format == RS2_FORMAT_RGB8 || format == RS2_FORMAT_BGR8 || format == RS2_FORMAT_RGBA8 ||
         format == RS2_FORMAT_BGRA8;
}

Result<RawCalibration> read_raw_calibration(const rs2::depth_frame& depth,
                                            const rs2::video_frame& color) {
  if (depth.get_bytes_per_pixel() != 2 || color.get_bytes_per_pixel() < 3)
    return make_error(ErrorCode::Corrupt, "a frame's pixel size does not match its format");
  const Result<LensCalibration> depth_lens = read_lens(depth), color_lens = read_lens(color);
  VOXCAST_RETURN_IF_ERROR(depth_lens);
  VOXCAST_RETURN_IF_ERROR(color_lens);
  RawCalibration calibration{*depth_lens, *color_lens, depth.get_units()};
  const rs2_extrinsics extrinsics = depth.get_profile().get_extrinsics_to(color.get_profile());
  for (int row = 0; row < 3; ++row) {
    // The library's rotation is column-major.
    for (int column = 0; column < 3; ++column)
      calibration.depth_to_color[4 * row + column] = extrinsics.rotation[3 * column + row];
    calibration.depth_to_color[4 * row + 3] = extrinsics.translation[row];
  }
  return calibration;
}

void copy_depths(const rs2::depth_frame& frame, std::vector<std::uint16_t>& depths) {
  const auto width = static_cast<std::size_t>(frame.get_width());
  depths.resize(width * frame.get_height());
  for (int row = 0; row < frame.get_height(); ++row)
    std::memcpy(depths.data() + row * width, get_row(frame, row), width * sizeof(std::uint16_t));
}

void copy_colors(const rs2::video_frame& frame, std::vector<Color>& colors) {
  const rs2_format format = frame.get_profile().format();
  const int red_index = format == RS2_FORMAT_BGR8 || format == RS2_FORMAT_BGRA8 ? 2 : 0;
  const auto width = static_cast<std::size_t>(frame.get_width());
  const int pixel_size = frame.get_bytes_per_pixel();
  colors.resize(width * frame.get_height());
  for (int row = 0; row < frame.get_height(); ++row) {
    const std::uint8_t* pixel = get_row(frame, row);
    for (std::size_t column = 0; column < width; ++column, pixel += pixel_size)
      colors[row * width + column] = {pixel[red_index], pixel[1], pixel[2 - red_index]};
  }
}

}  // namespace voxcast
