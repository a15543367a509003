#include "realsense/realsense_stream.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <set>

#include <fmt/format.h>

#include "realsense/realsense_images.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

// The library drops frames while an application holds 16 of one sensor.
constexpr std::size_t max_held_frame_count = 4;

struct StreamMode {
  rs2_stream type;
  int width, height, frame_rate_hz;  // All 0 for whatever a recording has.
};

struct SensorProfile {
  rs2::sensor sensor;
  rs2::stream_profile profile;
};

Result<SensorProfile> find_profile(const rs2::device& device, const StreamMode& mode) {
  std::optional<SensorProfile> match;
  std::set<std::string> mode_names;
  for (const rs2::sensor& sensor : device.query_sensors()) {
    for (const rs2::stream_profile& profile : sensor.get_stream_profiles()) {
      const auto video = profile.as<rs2::video_stream_profile>();
      if (!video || video.stream_type() != mode.type) continue;
      if (mode.type == RS2_STREAM_DEPTH ? video.format() != RS2_FORMAT_Z16
                                        : !is_supported_color_format(video.format()))
        continue;
      mode_names.insert(fmt::format("{}x{} at {}", video.width(), video.height(), video.fps()));
      const bool is_match =
          mode.width == 0 || (video.width() == mode.width && video.height() == mode.height &&
                              video.fps() == mode.frame_rate_hz);
      if (is_match && (!match || video.format() == RS2_FORMAT_RGB8)) match = {sensor, profile};
    }
  }
  if (match) return *match;
  const bool is_depth = mode.type == RS2_STREAM_DEPTH;
  const char* const name = is_depth ? "depth" : "color";
  if (mode_names.empty()) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("it has no {} stream in the format {}", name,
                                  is_depth ? "Z16" : "RGB8, BGR8, RGBA8 or BGRA8"));
  }
  return make_error(
      ErrorCode::InvalidInput,
      fmt::format("it has no {0} stream with {0}_width {1} and {0}_height {2} at {3} fps, only {4}",
                  name, mode.width, mode.height, mode.frame_rate_hz, fmt::join(mode_names, ", ")));
}

void set_option_if_supported(const rs2::sensor& sensor, rs2_option option, float value) {
  if (sensor.supports(option) && !sensor.is_option_read_only(option))
    sensor.set_option(option, value);
}

Status configure_sensors(const rs2::sensor& depth, const rs2::sensor& color,
                         const std::string& sync_mode) {
  const auto mode_index =
      std::ranges::find(realsense_sync_modes, sync_mode) - realsense_sync_modes.begin();
  if (mode_index > 0 &&
      (!depth.supports(RS2_OPTION_INTER_CAM_SYNC_MODE) ||
       depth.get_option_range(RS2_OPTION_INTER_CAM_SYNC_MODE).max < static_cast<float>(mode_index)))
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("it does not support sync_mode \"{}\"", sync_mode));
  set_option_if_supported(depth, RS2_OPTION_INTER_CAM_SYNC_MODE, static_cast<float>(mode_index));
  set_option_if_supported(depth, RS2_OPTION_GLOBAL_TIME_ENABLED, 1);
  // Otherwise, dim light lowers the frame rate.
  set_option_if_supported(color, RS2_OPTION_AUTO_EXPOSURE_PRIORITY, 0);
  return {};
}

// Without the kernel's support for the camera's metadata, the library has only arrival times.
std::uint32_t get_readout_time_us(const rs2::frame& frame) {
  return static_cast<std::uint32_t>(
      frame.supports_frame_metadata(RS2_FRAME_METADATA_FRAME_TIMESTAMP)
          ? frame.get_frame_metadata(RS2_FRAME_METADATA_FRAME_TIMESTAMP)
          : std::llround(1000 * frame.get_timestamp()));
}

Duration get_time_after(const rs2::frame& frame, const rs2::frame& reference) {
  return Duration(
      static_cast<std::int32_t>(get_readout_time_us(frame) - get_readout_time_us(reference)));
}

}  // namespace

RealSenseStream::~RealSenseStream() {
  for (const rs2::sensor& sensor : open_sensors_) {
    // rs2_stop and rs2_close fail for a disconnected camera. Unlike the C++ methods, they do not
    // throw.
    for (const auto release_sensor : {rs2_stop, rs2_close}) {
      rs2_error* error = nullptr;
      release_sensor(sensor.get().get(), &error);
      if (error != nullptr) rs2_free_error(error);
    }
  }
}

Status RealSenseStream::start_sensors(const rs2::device& device, const RealSenseOptions& options) {
  const RealSenseSettings& settings = options.settings;
  is_recording_ = !options.recording_path.empty();
  const auto select_profile = [&](rs2_stream type, int width, int height) {
    return find_profile(device, is_recording_
                                    ? StreamMode{type}
                                    : StreamMode{type, width, height, options.frame_rate_hz});
  };
  const auto depth = select_profile(RS2_STREAM_DEPTH, settings.depth_width, settings.depth_height);
  VOXCAST_RETURN_IF_ERROR(depth);
  const auto color = select_profile(RS2_STREAM_COLOR, settings.color_width, settings.color_height);
  VOXCAST_RETURN_IF_ERROR(color);
  if (!is_recording_)
    VOXCAST_RETURN_IF_ERROR(configure_sensors(depth->sensor, color->sensor, settings.sync_mode));
  frame_interval_ = from_seconds(1.0 / std::max(color->profile.fps(), 1));

  // The D405 has one sensor for both streams.
  const std::vector<rs2::stream_profile> profiles = depth->sensor.get_stream_profiles();
  const bool has_one_sensor = std::ranges::any_of(profiles, [](const rs2::stream_profile& profile) {
    return profile.stream_type() == RS2_STREAM_COLOR;
  });
  depth->sensor.open(has_one_sensor ? std::vector{depth->profile, color->profile}
                                    : std::vector{depth->profile});
  open_sensors_.push_back(depth->sensor);
  if (!has_one_sensor) {
    color->sensor.open(color->profile);
    open_sensors_.push_back(color->sensor);
  }
  for (const rs2::sensor& sensor : open_sensors_)
    sensor.start([this](const rs2::frame& frame) { handle_frame(frame); });
  return {};
}

void RealSenseStream::handle_frame(const rs2::frame& frame) {
  FrameTimestamps timestamps{read_clocks().system_time, get_readout_time_us(frame)};
  const auto wall_time =
      std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
  const std::scoped_lock lock(mutex_);
  if (frame.get_profile().stream_type() == RS2_STREAM_COLOR) {
    color_frames_.push_back(frame);
    if (color_frames_.size() > max_held_frame_count) color_frames_.pop_front();
  } else {
    timestamps.exposure_time_us = frame.supports_frame_metadata(RS2_FRAME_METADATA_SENSOR_TIMESTAMP)
                                      ? static_cast<std::uint32_t>(frame.get_frame_metadata(
                                            RS2_FRAME_METADATA_SENSOR_TIMESTAMP))
                                      : timestamps.readout_time_us;
    if (!is_recording_ && frame.get_frame_timestamp_domain() == RS2_TIMESTAMP_DOMAIN_GLOBAL_TIME)
      timestamps.reported_delay = wall_time - from_milliseconds(frame.get_timestamp());
    depth_frames_.push_back({clock_.convert_time(timestamps), frame});
    // Two depth frames are kept, since the older one may still wait for its color frame.
    if (depth_frames_.size() > 2) depth_frames_.pop_front();
  }
  frame_event_.notify_one();
}

bool RealSenseStream::has_pair() const {
  return !depth_frames_.empty() && !color_frames_.empty() &&
         (depth_frames_.size() > 1 ||
          get_time_after(color_frames_.back(), depth_frames_.front().depth) >=
              -frame_interval_ / 2);
}

std::optional<RealSenseStream::FramePair> RealSenseStream::wait_for_frames(
    const std::stop_token& stop_token, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  std::unique_lock lock(mutex_);
  while (frame_event_.wait_until(lock, stop_token, deadline, [this] { return has_pair(); })) {
    FramePair pair = std::move(depth_frames_.front());
    depth_frames_.pop_front();
    const auto get_distance = [&](const rs2::frame& color) {
      return std::chrono::abs(get_time_after(color, pair.depth));
    };
    pair.color = *std::ranges::min_element(color_frames_, {}, get_distance);
    // A color frame that is further from the depth frame means that the color sensor has stopped.
    if (get_distance(pair.color) <= 2 * frame_interval_) return pair;
  }
  return std::nullopt;
}

}  // namespace voxcast
