#include "realsense/realsense_driver.h"

#include <mutex>
#include <thread>

#include <gmock/gmock.h>
#include <librealsense2/rsutil.h>

#include "calibration/camera_geometry.h"
#include "realsense/software_camera.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

using testing::HasSubstr;

constexpr Duration transfer_delay = 20ms;

struct RealSenseDriverTest : testing::Test, CameraSink {
  Status publish_raw_images(TimePoint capture_time, RawCalibration calibration,
                            const std::uint16_t* depths, const Color* colors) override {
    calibration.depth_to_stage = CameraCalibration().camera_to_stage;
    const auto count_pixels = [](const LensCalibration& lens) {
      return std::size_t{lens.width} * lens.height;
    };
    const std::scoped_lock lock(mutex);
    image = *ImageRectifier::create(calibration)
                 ->rectify_images({depths, count_pixels(calibration.depth)},
                                  {colors, count_pixels(calibration.color)});
    capture_times.push_back(capture_time);
    frame_numbers.push_back(colors[0].blue);
    return {};
  }

  void set_driver_error(std::string message) override {
    const std::scoped_lock lock(mutex);
    error = std::move(message);
  }

  SoftwareCamera& connect_camera(const std::string& serial_number) {
    const std::scoped_lock lock(mutex);
    return *cameras.emplace_back(std::make_unique<SoftwareCamera>(serial_number));
  }

  // A context of librealsense 2.56 does not list its software devices.
  std::vector<rs2::device> list_devices() {
    const std::scoped_lock lock(mutex);
    std::vector<rs2::device> devices(cameras.size());
    std::ranges::transform(cameras, devices.begin(),
                           [](const auto& camera) -> rs2::device { return camera->device; });
    return devices;
  }

  void start_driver() {
    driver = *start_realsense_driver([this] { return list_devices(); }, options, *this);
  }

  // Sends frames from camera, if given, in real time until is_done(). The clock wraps at frame 20.
  void run_until(SoftwareCamera* camera, const std::function<bool()>& is_done,
                 bool has_color = true) {
    const TimePoint deadline = read_clocks().system_time + 15s;
    while (!(std::scoped_lock(mutex), is_done())) {
      ASSERT_LT(read_clocks().system_time, deadline) << error;
      const Duration interval(SoftwareCamera::frame_interval_us);
      const auto index = static_cast<int>((read_clocks().system_time - start_time) / interval + 1);
      const TimePoint readout_time = start_time + index * interval - transfer_delay;
      std::this_thread::sleep_for(readout_time + transfer_delay - read_clocks().system_time);
      if (camera)
        camera->send_frames(index, (index - 20) * SoftwareCamera::frame_interval_us,
                            read_clocks().system_time - readout_time, has_color);
    }
  }

  void run_until_error(SoftwareCamera* camera, const std::string& text, bool has_color = true) {
    run_until(camera, [&] { return error.find(text) != std::string::npos; }, has_color);
  }

  void run_until_images(SoftwareCamera& camera, std::size_t count) {
    count += (std::scoped_lock(mutex), capture_times.size());
    run_until(&camera, [&] { return capture_times.size() >= count && error.empty(); });
  }

  const TimePoint start_time = read_clocks().system_time;
  RealSenseOptions options{{.serial_number = "100",
                            .depth_width = SoftwareCamera::width,
                            .depth_height = SoftwareCamera::height,
                            .color_width = SoftwareCamera::color_lens.width,
                            .color_height = SoftwareCamera::color_lens.height}};
  std::vector<std::unique_ptr<SoftwareCamera>> cameras;
  std::mutex mutex;
  std::string error;
  RigImage image;
  std::vector<TimePoint> capture_times;
  std::vector<int> frame_numbers;
  std::unique_ptr<CameraDriver> driver;
};

TEST_F(RealSenseDriverTest, AlignsColorsAsTheLibraryProjectsThem) {
  SoftwareCamera& camera = connect_camera("100");
  start_driver();
  run_until_images(camera, 1);
  driver.reset();
  ASSERT_EQ(image.depths.size(), std::size_t{SoftwareCamera::width} * SoftwareCamera::height);
  visit_sample_rays(image, [&](std::size_t index, PixelRay ray) {
    const float depth_m = image.depths[index] * image.calibration.depth_unit_m;
    ASSERT_FLOAT_EQ(depth_m, 2);
    Position3 position{};
    std::array<float, 2> pixel{};
    rs2_transform_point_to_point(position.data(), &SoftwareCamera::depth_to_color,
                                 ray.get_position(depth_m).data());
    rs2_project_point_to_pixel(pixel.data(), &SoftwareCamera::color_lens, position.data());
    ASSERT_NEAR(image.colors[index].red, pixel[0], 0.55);
    ASSERT_NEAR(image.colors[index].green, pixel[1], 0.55);
  });
}

TEST_F(RealSenseDriverTest, StampsImagesWithTheirExposuresAcrossTheWrap) {
  SoftwareCamera& camera = connect_camera("100");
  start_driver();
  run_until_images(camera, 45);
  driver.reset();
  std::vector<Duration> errors;
  for (std::size_t index = 1; index < capture_times.size(); ++index) {
    const Duration exposure_time(frame_numbers[index] * SoftwareCamera::frame_interval_us -
                                 SoftwareCamera::exposure_lead_us);
    EXPECT_GT(capture_times[index], capture_times[index - 1]);
    errors.push_back(
        std::chrono::abs(capture_times[index] - (start_time + exposure_time - transfer_delay)));
  }
  // A busy machine delays a few frames between the two clocks' readings.
  ASSERT_FALSE(errors.empty());
  std::ranges::sort(errors);
  EXPECT_LT(errors[errors.size() * 3 / 4], 3ms);
}

TEST_F(RealSenseDriverTest, SelectsItsCameraAndSetsItsSyncMode) {
  const SoftwareCamera& other = connect_camera("200");
  options.settings.sync_mode = "slave";
  start_driver();
  run_until_error(nullptr,
                  "RealSense camera 100: set serial_number to that of a connected camera: 200");
  SoftwareCamera& camera = connect_camera("100");
  run_until_images(camera, 1);
  EXPECT_EQ(camera.depth_sensor.get_option(RS2_OPTION_INTER_CAM_SYNC_MODE), 2);
  EXPECT_EQ(camera.color_sensor.get_option(RS2_OPTION_AUTO_EXPOSURE_PRIORITY), 0);
  EXPECT_EQ(other.depth_sensor.get_option(RS2_OPTION_INTER_CAM_SYNC_MODE), 0);
}

TEST_F(RealSenseDriverTest, ReconnectsToACameraThatWasUnplugged) {
  options.settings.serial_number = "";
  start_driver();
  run_until_error(nullptr, "no camera is connected");
  run_until_images(connect_camera("100"), 3);
  {
    const std::scoped_lock lock(mutex);
    cameras.clear();
  }
  run_until_error(nullptr, "no camera is connected");
  run_until_images(connect_camera("100"), 3);
}

TEST_F(RealSenseDriverTest, RestartsACameraWhoseColorFramesHaveStopped) {
  SoftwareCamera& camera = connect_camera("100");
  start_driver();
  run_until_images(camera, 3);
  run_until_error(&camera, "frames have stopped", /*has_color=*/false);
  run_until_images(camera, 3);
}

TEST_F(RealSenseDriverTest, NamesASettingThatTheCameraLacks) {
  connect_camera("100");
  options.settings.sync_mode = "full_slave";
  start_driver();
  run_until_error(nullptr, "does not support sync_mode \"full_slave\"");
  options.settings.depth_width = 848;
  start_driver();
  run_until_error(
      nullptr,
      "no depth stream with depth_width 848 and depth_height 64 at 30 fps, only 96x64 at 30");
}

TEST_F(RealSenseDriverTest, RefusesAMissingRecording) {
  options.recording_path = "absent.bag";
  EXPECT_THAT(start_realsense_driver({}, options, *this).error().message,
              HasSubstr("absent.bag: "));
}

}  // namespace
}  // namespace voxcast
