#include "cli/command.h"
#include "harness/loadtest/rig/rig_player.h"

namespace voxcast {
namespace {

CommandRunner add_loadtest_rig_command(CLI::App& command) {
  struct Arguments {
    std::string config_path, name, feed_path;
  };
  auto arguments = std::make_shared<Arguments>();
  command.group("");  // Hidden: only `voxcast loadtest` starts it.
  command.add_option("--config", arguments->config_path)->required();
  command.add_option("--name", arguments->name)->required();
  command.add_option("--feed", arguments->feed_path)->required();
  return [arguments] {
    return report_status(
        run_rig_player(arguments->config_path, arguments->name, arguments->feed_path));
  };
}

const CommandRegistration registration(rig_player_command_name, "Run one rig of a load test",
                                       add_loadtest_rig_command);

}  // namespace
}  // namespace voxcast
