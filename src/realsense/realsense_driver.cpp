#include "realsense/realsense_driver.h"

#include <algorithm>
#include <thread>

#include <fmt/format.h>

#include "realsense/realsense_images.h"
#include "realsense/realsense_stream.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr Duration poll_interval = 50ms;
constexpr Duration first_frame_timeout = 5s, frame_timeout = 1s;
constexpr Duration retry_interval = 500ms;

class RealSenseDriver final : public CameraDriver {
 public:
  RealSenseDriver(DeviceLister list_devices, RealSenseOptions options, CameraSink& sink)
      : list_devices_(std::move(list_devices)), options_(std::move(options)), sink_(sink) {}

  // Plays a recording up to its first pair of frames.
  Status check_recording() {
    return call_library([&]() -> Status {
      const Result<rs2::device> device = open_device();
      VOXCAST_RETURN_IF_ERROR(device);
      RealSenseStream stream;
      VOXCAST_RETURN_IF_ERROR(stream.start_sensors(*device, options_));
      if (stream.wait_for_frames({}, first_frame_timeout)) return {};
      return make_error(ErrorCode::InvalidInput, "it has no simultaneous depth and color frames");
    });
  }

  void start_thread() {
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      std::mutex mutex;
      std::unique_lock lock(mutex);
      while (!stop_token.stop_requested()) {
        const Status status = call_library([&] { return publish_until_stopped(stop_token); });
        if (status) continue;
        sink_.set_driver_error(status.error().message);
        std::condition_variable_any().wait_for(lock, stop_token, retry_interval,
                                               [] { return false; });
      }
    });
  }

 private:
  bool is_recording() const { return !options_.recording_path.empty(); }

  // Turns an exception into an error, and names the camera.
  Status call_library(const std::function<Status()>& function) const {
    Status status;
    try {
      status = function();
    } catch (const std::exception& error) {
      status = make_error(ErrorCode::Unavailable, error.what());
    }
    if (status) return status;
    const std::string& serial_number = options_.settings.serial_number;
    const std::string name =
        is_recording() ? options_.recording_path.string()
                       : "RealSense camera" + (serial_number.empty() ? "" : " " + serial_number);
    return make_error(status.error().code, name + ": " + status.error().message);
  }

  Result<rs2::device> open_device() {
    if (is_recording()) {
      if (recording_context_) recording_context_->unload_device(options_.recording_path.string());
      if (!recording_context_) recording_context_.emplace();
      return rs2::device(recording_context_->load_device(options_.recording_path.string()));
    }
    const std::string& expected = options_.settings.serial_number;
    std::vector<std::string> serial_numbers;
    std::vector<rs2::device> matches;
    for (const rs2::device& device : list_devices_()) {
      const bool has_serial_number = device && device.supports(RS2_CAMERA_INFO_SERIAL_NUMBER);
      serial_numbers.emplace_back(has_serial_number ? device.get_info(RS2_CAMERA_INFO_SERIAL_NUMBER)
                                                    : "one that cannot be opened");
      if (has_serial_number && (expected.empty() || serial_numbers.back() == expected))
        matches.push_back(device);
    }
    if (matches.size() == 1 && (!expected.empty() || serial_numbers.size() == 1))
      return matches.front();
    if (serial_numbers.empty()) return make_error(ErrorCode::NotFound, "no camera is connected");
    return make_error(ErrorCode::NotFound,
                      fmt::format("set serial_number to that of a connected camera: {}",
                                  fmt::join(serial_numbers, ", ")));
  }

  // Succeeds at the end of a recording, and when the driver stops.
  Status publish_until_stopped(const std::stop_token& stop_token) {
    Result<rs2::device> device = open_device();
    VOXCAST_RETURN_IF_ERROR(device);
    RealSenseStream stream;
    VOXCAST_RETURN_IF_ERROR(stream.start_sensors(*device, options_));
    bool has_frames = false;
    for (TimePoint deadline = get_monotonic_time() + first_frame_timeout;
         !stop_token.stop_requested();) {
      if (const auto frames = stream.wait_for_frames(stop_token, poll_interval)) {
        has_frames = true;
        const Status status = call_library([&] { return publish_frames(*frames); });
        sink_.set_driver_error(status ? "" : status.error().message);
        deadline = get_monotonic_time() + frame_timeout;
      } else if (is_recording() && has_frames &&
                 device->as<rs2::playback>().current_status() == RS2_PLAYBACK_STATUS_STOPPED) {
        break;
      } else if (get_monotonic_time() >= deadline && !(is_recording() && has_frames)) {
        // Resets a camera that has delivered no frame since its sensors were started.
        if (!has_frames && !is_recording())
          std::ignore = call_library([&] {
            device->hardware_reset();
            return Status();
          });
        return make_error(
            ErrorCode::Timeout,
            "its depth or color frames have stopped; check its USB 3 cable and power");
      }
    }
    return {};
  }

  Status publish_frames(const RealSenseStream::FramePair& frames) {
    // A restart of the camera's clock can repeat a time.
    if (frames.exposure_time <= newest_exposure_time_) return {};
    newest_exposure_time_ = frames.exposure_time;
    Result<RawCalibration> calibration = read_raw_calibration(frames.depth, frames.color);
    VOXCAST_RETURN_IF_ERROR(calibration);
    std::ranges::transform(options_.settings.camera_to_stage, calibration->depth_to_stage.begin(),
                           [](double value) { return static_cast<float>(value); });
    copy_depths(frames.depth, depths_);
    copy_colors(frames.color, colors_);
    return sink_.publish_raw_images(frames.exposure_time, *calibration, depths_.data(),
                                    colors_.data());
  }

  DeviceLister list_devices_;
  RealSenseOptions options_;
  CameraSink& sink_;
  std::optional<rs2::context> recording_context_;  // Destroying one takes up to 2 s.
  TimePoint newest_exposure_time_ = TimePoint::min();
  std::vector<std::uint16_t> depths_;
  std::vector<Color> colors_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<CameraDriver>> start_realsense_driver(DeviceLister list_devices,
                                                             const RealSenseOptions& options,
                                                             CameraSink& sink) {
  auto driver = std::make_unique<RealSenseDriver>(std::move(list_devices), options, sink);
  if (!options.recording_path.empty()) VOXCAST_RETURN_IF_ERROR(driver->check_recording());
  driver->start_thread();
  return {std::move(driver)};
}

}  // namespace voxcast
