#include "cli/cluster_options.h"
#include "config/config_file.h"
#include "node/control/control_role.h"
#include "node/roles/roles.h"
#include "node/structured_log.h"
#include "runtime/termination.h"

// The subcommands that run one node. They differ only in the role.
namespace voxcast {
namespace {

struct RoleOptions {
  std::filesystem::path config_path;
  NodeName name;
  bool forces_new_cluster = false;
};

Status run_role(NodeProcess& process, const RoleOptions& options) {
  const Role role = process.get_node().role;
  if (role == Role::Control) return run_control_role(process, options.forces_new_cluster);

  RoleHost host(process);
  if (role == Role::Rig) return run_rig_role(host);
  if (role == Role::Encoder) return run_encoder_role(host);
  if (role == Role::Relay) return run_relay_role(host);
  return run_archive_role(host);
}

Status run_node(const RoleOptions& options, Role role) {
  const Result<ClusterConfig> config = load_config(options.config_path);
  VOXCAST_RETURN_IF_ERROR(config);
  const auto process = NodeProcess::create(*config, options.name, role);
  VOXCAST_RETURN_IF_ERROR(process);
  start_structured_log(options.name);
  stop_on_termination_signals((*process)->get_loop());
  VOXCAST_RETURN_IF_ERROR(run_role(**process, options));
  return (*process)->get_exit_status();
}

template <Role role>
CommandRunner add_role_command(CLI::App& command) {
  const auto options = std::make_shared<RoleOptions>();
  add_config_option(command, options->config_path);
  command.add_option("--name", options->name, "The node's name in the configuration file")
      ->required();
  if (role == Role::Control) {
    command.add_flag("--recover", options->forces_new_cluster,
                     "Rebuild etcd from this member's data, after a permanent loss of its quorum");
  }
  return [options] { return report_status(run_node(*options, role)); };
}

const CommandRegistration registrations[] = {
    {"rig", "Run a rig: a source of depth images, color images or audio",
     add_role_command<Role::Rig>},
    {"encoder", "Run a fusion and encoder node", add_role_command<Role::Encoder>},
    {"relay", "Run a relay", add_role_command<Role::Relay>},
    {"archive", "Run an archive node", add_role_command<Role::Archive>},
    {"control", "Run a control node: one etcd member", add_role_command<Role::Control>}};

}  // namespace
}  // namespace voxcast
