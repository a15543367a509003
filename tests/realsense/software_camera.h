#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <string>

#include <librealsense2/hpp/rs_internal.hpp>
#include <librealsense2/rs.hpp>

namespace voxcast {

// librealsense's software device, with the streams and options of a D400. It sees a wall at 2 m,
// whose color encodes each color pixel's column and row, and the frame's number.
class SoftwareCamera {
 public:
  static constexpr int width = 96, height = 64, row_padding = 8;
  static constexpr float depth_unit_m = 0.0005F;
  static constexpr std::uint32_t frame_interval_us = 33'333, exposure_lead_us = 7000;
  static constexpr rs2_intrinsics depth_lens{
      width, height, 47.5F, 31.5F, 150, 150, RS2_DISTORTION_BROWN_CONRADY};
  static constexpr rs2_intrinsics color_lens{2 * width,
                                             2 * height,
                                             97,
                                             62,
                                             240,
                                             241,
                                             RS2_DISTORTION_INVERSE_BROWN_CONRADY,
                                             {-0.2F, 0.06F, 0.002F, -0.001F, -0.02F}};
  // A rotation of 3 degrees about the optical axis.
  static constexpr rs2_extrinsics depth_to_color{
      {0.99863F, 0.05234F, 0, -0.05234F, 0.99863F, 0, 0, 0, 1}, {0.05F, 0, 0}};

  explicit SoftwareCamera(const std::string& serial_number) {
    device.register_info(RS2_CAMERA_INFO_SERIAL_NUMBER, serial_number);
    depth_sensor.add_read_only_option(RS2_OPTION_DEPTH_UNITS, depth_unit_m);
    depth_sensor.add_option(RS2_OPTION_INTER_CAM_SYNC_MODE, {0, 2, 0, 1});
    color_sensor.add_option(RS2_OPTION_AUTO_EXPOSURE_PRIORITY, {0, 1, 1, 1});
    depth_profile_.register_extrinsics_to(color_profile_, depth_to_color);
  }

  // delay is the time since the readout.
  void send_frames(int frame_number, std::uint32_t readout_time_us,
                   std::chrono::microseconds delay = {}, bool has_color = true) {
    const double global_time_ms = std::chrono::duration<double, std::milli>(
                                      std::chrono::system_clock::now().time_since_epoch() - delay)
                                      .count();
    const auto send_frame = [&](rs2::software_sensor& sensor, const rs2::stream_profile& profile,
                                std::uint8_t* pixels, int stride, int pixel_size) {
      sensor.set_metadata(RS2_FRAME_METADATA_FRAME_TIMESTAMP, readout_time_us);
      sensor.set_metadata(RS2_FRAME_METADATA_SENSOR_TIMESTAMP, readout_time_us - exposure_lead_us);
      sensor.on_video_frame({pixels, [](void* data) { delete[] static_cast<std::uint8_t*>(data); },
                             stride, pixel_size, global_time_ms, RS2_TIMESTAMP_DOMAIN_GLOBAL_TIME,
                             frame_number, profile.get(), depth_unit_m});
    };
    constexpr int depth_stride = 2 * width + row_padding,
                  color_stride = 3 * color_lens.width + row_padding;
    auto* const depths = new std::uint8_t[std::size_t{depth_stride} * height]();
    for (std::ptrdiff_t row = 0; row < height; ++row)
      std::fill_n(reinterpret_cast<std::uint16_t*>(depths + row * depth_stride), width, 4000);
    send_frame(depth_sensor, depth_profile_, depths, depth_stride, 2);
    if (!has_color) return;
    auto* const colors = new std::uint8_t[std::size_t{color_stride} * color_lens.height]();
    for (int row = 0; row < color_lens.height; ++row) {
      for (int column = 0; column < color_lens.width; ++column) {
        const int index = row * color_stride + 3 * column;
        colors[index] = frame_number;
        colors[index + 1] = row;
        colors[index + 2] = column;
      }
    }
    send_frame(color_sensor, color_profile_, colors, color_stride, 3);
  }

  rs2::software_device device;
  rs2::software_sensor depth_sensor = device.add_sensor("Stereo Module");
  rs2::software_sensor color_sensor = device.add_sensor("RGB Camera");

 private:
  rs2::stream_profile depth_profile_ = depth_sensor.add_video_stream(
      {RS2_STREAM_DEPTH, 0, 0, width, height, 30, 2, RS2_FORMAT_Z16, depth_lens});
  rs2::stream_profile color_profile_ =
      color_sensor.add_video_stream({RS2_STREAM_COLOR, 0, 1, color_lens.width, color_lens.height,
                                     30, 3, RS2_FORMAT_BGR8, color_lens});
};

}  // namespace voxcast
