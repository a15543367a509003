// voxcast-realsense CONFIG_PATH NODE_NAME, which `voxcast rig` executes for images = "realsense".
// It is a program of its own, since librealsense may need a newer C++ library than the system's.
#include <cmath>

#include <fmt/core.h>

#include "config/config_file.h"
#include "node/roles/camera_rig.h"
#include "node/roles/rig_hosting.h"
#include "node/roles/roles.h"
#include "node/structured_log.h"
#include "realsense/realsense_driver.h"
#include "runtime/termination.h"

namespace voxcast {
namespace {

std::vector<rs2::device> list_devices(const rs2::context& context) {
  const rs2::device_list list = context.query_devices();
  std::vector<rs2::device> devices(list.size());
  for (std::uint32_t index = 0; index < list.size(); ++index) {
    try {
      devices[index] = list[index];
    } catch (const rs2::error&) {
      devices[index] =
          rs2::device();  // The failure of another rig's camera must not stop this one.
    }
  }
  return devices;
}

Status run_realsense_rig(const std::filesystem::path& config_path, const NodeName& name) {
  const Result<ClusterConfig> config = load_config(config_path);
  VOXCAST_RETURN_IF_ERROR(config);
  const auto process = NodeProcess::create(*config, name, Role::Rig);
  VOXCAST_RETURN_IF_ERROR(process);
  start_structured_log(name);
  stop_on_termination_signals((*process)->get_loop());
  const RigConfig& settings = (*process)->get_node().rig;
  if (!settings.images_path.empty() && !settings.realsense.serial_number.empty())
    return make_error(ErrorCode::InvalidInput,
                      "a rig has either serial_number or images_path, not both");
  if (settings.audio == "driver")
    return make_error(ErrorCode::InvalidInput,
                      "a rig with audio = \"driver\" is run through the capture API");
  auto audio_source = open_audio_source(settings);
  VOXCAST_RETURN_IF_ERROR(audio_source);

  RoleHost host(**process);
  CameraRig rig(host, *std::move(audio_source));
  const double frame_rate_hz = get_stage_settings(host, settings.stage).frame_rate_hz;
  const auto driver = start_realsense_driver(
      std::bind_front(list_devices, rs2::context()),
      {settings.realsense, settings.images_path, static_cast<int>(std::lround(frame_rate_hz))},
      rig);
  VOXCAST_RETURN_IF_ERROR(driver);
  rig.run_server();
  return (*process)->get_exit_status();
}

}  // namespace
}  // namespace voxcast

int main(int argument_count, char** arguments) {
  using namespace voxcast;
  Status status = make_error(ErrorCode::InvalidInput, "this program is started by `voxcast rig`");
  try {
    if (argument_count == 3) status = run_realsense_rig(arguments[1], arguments[2]);
  } catch (const rs2::error& error) {
    status = make_error(ErrorCode::Unavailable, std::string("librealsense: ") + error.what());
  }
  if (status) return EXIT_SUCCESS;
  write_final_output(EXIT_FAILURE,
                     [&] { fmt::print(stderr, "voxcast: {}\n", status.error().message); });
  return EXIT_FAILURE;
}
