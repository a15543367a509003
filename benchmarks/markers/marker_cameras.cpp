// Runs the rigs camera-1 to camera-N through the capture API, with rendered images of the marker
// board and without poses. It prints the true poses, lifts the board after one line of standard
// input, and exits at the end of that input.
#include <atomic>
#include <iostream>
#include <thread>

#include <fmt/format.h>
#include <voxcast/voxcast.h>
#include <CLI/CLI.hpp>

#include "markers/marker_scene.h"

namespace voxcast {
namespace {

// The camera runs freely, at a phase of its own.
void publish_images(const std::stop_token& stop_token, voxcast_rig* rig, const MarkerScene& scene,
                    int index, std::int64_t frame_interval_us,
                    const std::atomic<std::int64_t>& lift_time_us) {
  const CameraCalibration& camera = scene.get_cameras()[index].calibration;
  const voxcast_calibration calibration{camera.width,       camera.height,   camera.focal_x,
                                        camera.focal_y,     camera.center_x, camera.center_y,
                                        camera.depth_unit_m};
  std::vector<std::uint16_t> floor_depths(std::size_t{camera.width} * camera.height), depths;
  std::vector<Color> floor_colors(floor_depths.size()), colors;
  scene.draw_floor(index, floor_depths, floor_colors);
  const std::int64_t phase_us = std::int64_t{7919} * index;
  while (!stop_token.stop_requested()) {
    const std::int64_t now_us = voxcast_get_time_us();
    const std::int64_t time_us =
        now_us + frame_interval_us - (now_us + phase_us) % frame_interval_us;
    depths = floor_depths;
    colors = floor_colors;
    scene.draw_board(index, static_cast<double>(time_us - lift_time_us) / 1e6, depths, colors);
    std::this_thread::sleep_for(std::chrono::microseconds(time_us + 1 - voxcast_get_time_us()));
    if (voxcast_rig_publish_image(rig, time_us, &calibration, depths.data(), &colors[0].red) !=
        VOXCAST_OK)
      fmt::print(stderr, "camera-{}: {}\n", index + 1, voxcast_get_last_error());
  }
}

int run_cameras(int argument_count, char** arguments) {
  CLI::App app("Cameras that see a marker board");
  std::string config_path;
  MarkerSceneOptions options;
  double frame_rate_hz = 30;
  app.add_option("config", config_path)->required();
  app.add_option("--cameras", options.camera_count)->check(CLI::Range(1, 64));
  app.add_option("--stage-radius", options.stage_radius_m)->check(CLI::Range(0.5, 10.0));
  app.add_option("--frame-rate", frame_rate_hz)->check(CLI::Range(1.0, 120.0));
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argument_count, arguments);

  const MarkerScene scene(options);
  std::atomic<std::int64_t> lift_time_us = INT64_MAX / 2;
  std::vector<std::unique_ptr<voxcast_rig, decltype(&voxcast_rig_close)>> rigs;
  std::vector<std::jthread> threads;
  for (int index = 0; index < options.camera_count; ++index) {
    voxcast_rig* rig = nullptr;
    if (voxcast_rig_open(config_path.c_str(), fmt::format("camera-{}", index + 1).c_str(), &rig) !=
        VOXCAST_OK) {
      fmt::print(stderr, "{}\n", voxcast_get_last_error());
      return 1;
    }
    rigs.emplace_back(rig, voxcast_rig_close);
    threads.emplace_back(publish_images, rig, std::cref(scene), index,
                         std::llround(1e6 / frame_rate_hz), std::cref(lift_time_us));
    std::cout << fmt::format(
                     "[{}]",
                     fmt::join(scene.get_cameras()[index].calibration.camera_to_stage, ", "))
              << '\n'
              << std::flush;
  }
  for (std::string line; std::getline(std::cin, line);) lift_time_us = voxcast_get_time_us();
  return 0;
}

}  // namespace
}  // namespace voxcast

int main(int argument_count, char** arguments) {
  return voxcast::run_cameras(argument_count, arguments);
}
