#include <unistd.h>

#include <cstring>

#include <fmt/core.h>

#include "cli/cluster_options.h"
#include "config/config_file.h"
#include "encoder/heap_reserve.h"
#include "node/enrollment/enrolled_relay.h"
#include "node/roles/control_role.h"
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
  EnrolledRelayOptions enrollment;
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

// Returns only if that optional program is missing.
Error execute_realsense_driver(const RoleOptions& options) {
  const std::filesystem::path path =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("voxcast-realsense");
  execl(path.c_str(), path.c_str(), options.config_path.c_str(), options.name.c_str(), nullptr);
  return make_error(
      ErrorCode::NotFound,
      fmt::format(
          "images = \"realsense\" needs the optional driver that `make realsense` builds; {}: {}",
          path.string(), std::strerror(errno)));
}

Status run_node(const RoleOptions& options, Role role) {
  if (role == Role::Encoder) restart_with_tcmalloc();
  const Result<ClusterConfig> config = load_config(options.config_path);
  VOXCAST_RETURN_IF_ERROR(config);
  if (const NodeConfig* node = config->find_node(options.name);
      role == Role::Rig && node && node->rig.images == "realsense")
    return execute_realsense_driver(options);
  const auto process = NodeProcess::create(*config, options.name, role);
  VOXCAST_RETURN_IF_ERROR(process);
  start_structured_log(options.name);
  stop_on_termination_signals((*process)->get_loop());
  VOXCAST_RETURN_IF_ERROR(run_role(**process, options));
  return (*process)->get_exit_status();
}

CLI::Option* add_address_option(CLI::App& command, const std::string& name,
                                const std::function<void(const Address&)>& set_address,
                                const std::string& description) {
  return command.add_option(name, description)
      ->type_name("HOST:PORT")
      ->each([set_address](const std::string& text) {
        const Result<Address> address = parse_address(text);
        if (!address) throw CLI::ValidationError(address.error().message);
        set_address(*address);
      });
}

void add_enrollment_options(CLI::App& command, EnrolledRelayOptions& options) {
  NodeConfig& node = options.node;
  RelayConfig& relay = node.relay;
  CLI::Option* const join =
      add_address_option(
          command, "--join",
          [&](const Address& address) { options.control_addresses.push_back(address); },
          "Enroll at this control node; may be repeated")
          ->take_all()
          ->excludes("--name", "--config");
  CLI::Option* const token = command.add_option("--token-file", options.token_path,
                                                "File with the output of `voxcast node token`");
  join->needs(token);
  for (CLI::Option* option :
       {token,
        command.add_option("--directory", options.directory,
                           "Directory for the relay's identity and data"),
        add_address_option(
            command, "--listen", [&](const Address& address) { node.listen = address; },
            "UDP and TCP listener")
            ->default_str(format_address(node.listen)),
        add_address_option(
            command, "--advertise", [&](const Address& address) { node.advertise = address; },
            "Public address, behind NAT"),
        add_address_option(
            command, "--web-listen", [&](const Address& address) { relay.web_listen = address; },
            "Listener for browsers"),
        command.add_option(
            "--web-url", relay.web_url,
            "Origin at which browsers reach this relay; {ip} becomes its address, as in 192-0-2-7"),
        command.add_option("--web-certificate", relay.web_certificate,
                           "Certificate chain for browsers"),
        command.add_option("--web-private-key", relay.web_private_key, "Key of --web-certificate"),
        command.add_option("--egress-mbps", relay.egress_mbps, "Egress limit")
            ->check(CLI::Range(1.0, 1e6)),
        command.add_option("--max-viewer-count", relay.max_viewer_count, "Viewer limit")
            ->check(CLI::Range(1, 1'000'000))})
    option->needs(join);
}

template <Role role>
CommandRunner add_role_command(CLI::App& command) {
  const auto options = std::make_shared<RoleOptions>();
  add_config_option(command, options->config_path);
  command.add_option("--name", options->name, "The node's name in the configuration file")
      ->required(role != Role::Relay);
  if (role == Role::Relay) add_enrollment_options(command, options->enrollment);
  if (role == Role::Control) {
    command.add_flag("--recover", options->forces_new_cluster,
                     "Rebuild etcd from this member's data, after a permanent loss of its quorum");
  }
  command.callback([options] {
    if (options->name.empty() && options->enrollment.control_addresses.empty())
      throw CLI::RequiredError("--name");
  });
  return [options] {
    const Status status =
        options->name.empty() ? run_enrolled_relay(options->enrollment) : run_node(*options, role);
    if (status) return EXIT_SUCCESS;
    write_final_output(EXIT_FAILURE, [&] { report_status(status); });
    return EXIT_FAILURE;
  };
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
