#include <fmt/core.h>

#include "cli/cluster_options.h"

namespace voxcast {
namespace {

CommandRunner add_init_command(CLI::App& command) {
  const auto prepare_config = add_cluster_directory_options(
      command, {.initial_state = StageState::Rehearsal, .allows_rewind = false});
  return [prepare_config] {
    const Result<ClusterConfig> config = prepare_config();
    if (!config) return report_status(config.error());
    fmt::print(
        "Configuration: {}\nCredentials for {} nodes: {}\nAfter adding a node to the file, run "
        "this command again.\n",
        config->path.string(), config->nodes.size(), config->credentials_directory.string());
    return 0;
  };
}

const CommandRegistration registration(
    "init",
    "Create a cluster's configuration, CA and certificates, or issue those that are missing",
    add_init_command);

}  // namespace
}  // namespace voxcast
