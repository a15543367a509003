// Writes one second of a SoftwareCamera to the .bag file that its argument names.
#include <thread>

#include "realsense/software_camera.h"

int main(int argument_count, char** arguments) try {
  using voxcast::SoftwareCamera;
  if (argument_count != 2) return 2;
  SoftwareCamera camera("100");
  const rs2::recorder recorder(arguments[1], camera.device);
  const std::vector<rs2::sensor> sensors = recorder.query_sensors();
  for (const rs2::sensor& sensor : sensors) {
    sensor.open(sensor.get_stream_profiles());
    sensor.start([](const rs2::frame&) {});
  }
  const auto start_time = std::chrono::steady_clock::now();
  for (int index = 1; index <= 30; ++index) {
    const std::uint32_t time_us = index * SoftwareCamera::frame_interval_us;
    camera.send_frames(index, time_us);
    std::this_thread::sleep_until(start_time + std::chrono::microseconds(time_us));
  }
  for (const rs2::sensor& sensor : sensors) {
    sensor.stop();
    sensor.close();
  }
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
