#include "operator/local/local_show.h"

#include <csignal>

#include <fmt/format.h>
#include <boost/algorithm/string/replace.hpp>

#include "cluster/topology.h"
#include "config/config_file.h"
#include "config/credential_directory.h"
#include "node/provisioning.h"
#include "node/roles/roles.h"
#include "operator/dashboard_server.h"
#include "operator/local/local_cluster.h"
#include "operator/stage_control.h"
#include "runtime/directory.h"
#include "runtime/file.h"
#include "runtime/port_allocator.h"
#include "runtime/termination.h"

namespace voxcast {
namespace {

constexpr Duration start_timeout = 60s;
constexpr std::size_t relay_batch_size = 50;
constexpr Duration restart_interval = 1s;
constexpr Duration archive_stop_timeout = 3s;
constexpr Duration exit_poll_interval = 20ms;
constexpr std::chrono::days demo_ticket_lifetime{7};
// Everyone at a demonstration shares one ticket.
constexpr std::uint32_t demo_seat_count = 1000;

// Edits only the addresses in the file's text, which keeps the user's comments and layout.
Status move_taken_ports(ClusterConfig& config) {
  const Result<std::string> original_text = read_text_file(config.path);
  VOXCAST_RETURN_IF_ERROR(original_text);
  std::string text = *original_text;
  PortAllocator allocator;
  for (NodeConfig& node : config.nodes) {
    for (Address* listener : node.get_listeners()) {
      const Result<Address> address = allocator.allocate_address(listener->host, listener->port);
      VOXCAST_RETURN_IF_ERROR(address);
      if (address->port == listener->port) continue;
      if (listener == &node.control.peer_listen &&
          config.get_advertised_addresses(Role::Control).size() > 1 &&
          std::filesystem::exists(config.data_directory / node.name / "etcd")) {
        return make_error(ErrorCode::Conflict,
                          fmt::format("port {} of {} is in use, and cannot change because etcd has "
                                      "stored it; stop the program that uses it",
                                      listener->port, node.name));
      }
      fmt::print("Port {} of {} is in use, so {} now has port {}\n", listener->port, node.name,
                 config.path.string(), address->port);
      for (const char quote : {'"', '\''})
        boost::replace_all(text, format_address(*listener) + quote,
                           format_address(*address) + quote);
    }
  }
  if (text == *original_text) return {};
  VOXCAST_RETURN_IF_ERROR(write_file(config.path, as_byte_span(text)));
  Result<ClusterConfig> edited = load_config(config.path);
  VOXCAST_RETURN_IF_ERROR(edited);
  config = std::move(*edited);
  return {};
}

// The rigs log the same notes.
Status print_recording_notes(const ClusterConfig& config) {
  const Membership membership = make_initial_membership(config);
  for (const NodeConfig& node : config.nodes) {
    const StageRecord* stage = find_stage(membership, node.rig.stage);
    if (node.role != Role::Rig || node.rig.images != "recording" || !stage) continue;
    const auto source = open_image_source(node.rig, *stage);
    VOXCAST_RETURN_IF_ERROR(source);
    for (const std::string& note : (*source)->get_notes()) fmt::print("{}: {}\n", node.name, note);
  }
  return {};
}

Result<std::string> write_demo_ticket(const ClusterConfig& config) {
  Result<std::string> ticket =
      sign_ticket(config, {.stages = {StageName(any_stage)}, .seat_count = demo_seat_count},
                  demo_ticket_lifetime);
  VOXCAST_RETURN_IF_ERROR(ticket);
  VOXCAST_RETURN_IF_ERROR(
      write_file(CredentialDirectory{config.credentials_directory}.get_demo_ticket(),
                 as_byte_span(*ticket), {.is_private = true}));
  return ticket;
}

Result<LocalShowEndpoints> start_nodes(LocalCluster& cluster, const ClusterConfig& config) {
  const Result<std::string> ticket = write_demo_ticket(config);
  VOXCAST_RETURN_IF_ERROR(ticket);
  LocalShowEndpoints endpoints;
  std::vector<NodeName> relay_names;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::Rig && node.rig.images == "camera") continue;
    if (node.role == Role::Relay) {
      relay_names.push_back(node.name);
    } else {
      VOXCAST_RETURN_IF_ERROR(cluster.start_node(node.name));
    }
    ++endpoints.node_count;
    const std::string web_url = make_node_record(node).web_url;
    if (endpoints.viewer_url.empty() && !web_url.empty())
      endpoints.viewer_url = web_url + "/#ticket=" + *ticket;
  }
  // Hundreds of processes that start together on a few cores starve etcd and the encoders, for
  // which they all wait.
  for (std::size_t index = 0; index < relay_names.size(); ++index) {
    if (index > 0 && index % relay_batch_size == 0)
      VOXCAST_RETURN_IF_ERROR(cluster.wait_until_ready(start_timeout));
    VOXCAST_RETURN_IF_ERROR(cluster.start_node(relay_names[index]));
  }
  VOXCAST_RETURN_IF_ERROR(cluster.wait_until_ready(start_timeout));
  return endpoints;
}

Result<std::string> open_dashboard(DashboardServer& dashboard) {
  const Result<Address> address =
      PortAllocator().allocate_address("127.0.0.1", default_dashboard_port);
  VOXCAST_RETURN_IF_ERROR(address);
  return dashboard.open_listener({*address});
}

void restart_exited_nodes(LocalCluster& cluster) {
  for (const NodeName& name : cluster.list_exited_nodes()) {
    const Status status = cluster.start_node(name);
    fmt::print(stderr, "{} exited (see {}); {}\n", name, cluster.get_log_path(name).string(),
               status ? "restarted it" : status.error().message);
  }
}

// Lets the archive nodes commit their last segments. The other nodes hold nothing to save.
void stop_archive_nodes(LocalCluster& cluster, const ClusterConfig& config, EventLoop& loop) {
  std::vector<NodeName> names;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::Rig) cluster.kill_node(node.name);
    if (node.role == Role::Archive) names.push_back(node.name);
  }
  std::ranges::sort(names);
  for (const NodeName& name : names) cluster.signal_node(name, SIGTERM);
  loop.start_periodic_timer(exit_poll_interval, [](TimePoint) {});
  loop.run_until([&] { return std::ranges::includes(cluster.list_exited_nodes(), names); },
                 archive_stop_timeout);
}

}  // namespace

Status run_local_show(ClusterConfig config,
                      const std::function<void(const LocalShowEndpoints&)>& handle_ready) {
  const Result<FileDescriptor> lock = lock_directory(config.path.parent_path());
  VOXCAST_RETURN_IF_ERROR(lock);
  VOXCAST_RETURN_IF_ERROR(move_taken_ports(config));
  VOXCAST_RETURN_IF_ERROR(print_recording_notes(config));
  const auto client = OperatorClient::create(config);
  VOXCAST_RETURN_IF_ERROR(client);

  LocalCluster cluster(config);
  Result<LocalShowEndpoints> endpoints = start_nodes(cluster, config);
  VOXCAST_RETURN_IF_ERROR(endpoints);
  VOXCAST_RETURN_IF_ERROR((*client)->run_task(apply_configured_membership(**client)));
  DashboardServer dashboard(**client);
  if (const Result<std::string> url = open_dashboard(dashboard)) {
    endpoints->dashboard_url = *url;
  } else {
    fmt::print(stderr, "no dashboard: {}\n", url.error().message);
  }

  EventLoop& loop = (*client)->get_loop();
  stop_on_termination_signals(loop);
  handle_ready(*endpoints);
  const EventLoop::TimerId restart_timer = loop.start_periodic_timer(
      restart_interval, [&](TimePoint) { restart_exited_nodes(cluster); });
  loop.run();
  loop.cancel_timer(restart_timer);
  stop_archive_nodes(cluster, config, loop);
  return {};
}

}  // namespace voxcast
