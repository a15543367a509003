#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "config/credential_directory.h"
#include "config/web_exposure.h"
#include "encoder/heap_reserve.h"
#include "node/roles/relay_list_route.h"
#include "node/roles/relay_rewind.h"
#include "node/roles/relay_status_json.h"
#include "node/roles/roles.h"
#include "node/roles/threaded_relay.h"
#include "node/roles/viewing_hosting.h"
#include "node/status_group.h"
#include "node/web_assets.h"
#include "runtime/clock.h"
#include "runtime/file.h"
#include "runtime/machine_governor.h"
#include "security/tickets.h"

namespace voxcast {
namespace {

// Until its first membership, a relay refuses the stages that its files do not list. It is ready
// without one after this time, since etcd may be down.
constexpr Duration membership_timeout = 2s;

Result<std::unique_ptr<AccessVerifier>> load_access_verifier(const ClusterConfig& config) {
  const CredentialDirectory paths{config.credentials_directory};
  const Result<std::string> ticket_key = read_text_file(paths.get_ticket_public_key());
  VOXCAST_RETURN_IF_ERROR(ticket_key);
  const Result<std::string> resume_key = read_text_file(paths.get_resume_key());
  VOXCAST_RETURN_IF_ERROR(resume_key);
  return create_access_verifier(*ticket_key, *resume_key, config.ticket_audience);
}

Status serve_browsers(Network& network, const NodeConfig& node) {
  const RelayConfig& relay = node.relay;
  if (!relay.web_listen) return {};
  VOXCAST_RETURN_IF_ERROR(
      network.open_web_listener({*relay.web_listen, relay.web_certificate, relay.web_private_key,
                                 node.get_advertised_address()}));
  // Without the page, the listener still serves browsers that loaded it from another relay.
  Result<HttpHandler> assets = load_web_assets(get_web_asset_directory(), "/index.html");
  if (assets) {
    network.add_web_route("/", std::move(*assets));
  } else {
    spdlog::warn("{}", assets.error().message);
  }
  return {};
}

void serve_status_group(Network& network, TaskTimer& timer, TaskGroup& tasks) {
  network.add_route(group_status_route, {Role::Operator},
                    [&](TimePoint, HttpRequest request, HttpResponder responder) {
                      tasks.start_task(
                          serve_group_status(network, timer, std::move(request.body)),
                          [responder = std::move(responder)](Result<std::string> body) {
                            responder(make_http_response(std::move(body)));
                          });
                    });
  network.add_route(member_status_route, {Role::Relay},
                    [&](TimePoint now, const HttpRequest&, HttpResponder responder) {
                      network.route_request(now,
                                            {.target = status_route, .peer_role = Role::Operator},
                                            std::move(responder));
                    });
}

RelayOptions make_relay_options(RoleHost& host, ViewingUploadHost& viewings) {
  const NodeConfig& node = host.get_process().get_node();
  return {.name = node.name,
          .admission = {.egress_mbps = node.relay.egress_mbps,
                        .max_viewer_count = node.relay.get_max_viewer_count(),
                        .failover_reserve_fraction = node.relay.failover_reserve_fraction,
                        .max_sessions_per_ticket =
                            static_cast<std::size_t>(node.relay.max_sessions_per_ticket),
                        .lease_duration = node.relay.lease_duration_s * 1s},
          .timebase = host.get_timebase_options(),
          .seed = generate_run_seed(),
          .log = &host.get_log_replica(),
          .handle_viewing_snapshot = viewings.make_snapshot_callback()};
}

}  // namespace

Status run_relay_role(RoleHost& host) {
  configure_heap();
  NodeProcess& process = host.get_process();
  VOXCAST_RETURN_IF_ERROR(check_web_exposure(process.get_node()));
  const auto verifier = load_access_verifier(process.get_config());
  VOXCAST_RETURN_IF_ERROR(verifier);
  VOXCAST_RETURN_IF_ERROR(serve_browsers(process.get_network(), process.get_node()));
  serve_relay_list(host);
  ViewingUploadHost viewings(host);
  const auto rewind = RelayRewind::start(process);
  VOXCAST_RETURN_IF_ERROR(rewind);
  RelayOptions options = make_relay_options(host, viewings);
  options.part_cache = &(*rewind)->get_cache();
  MachineGovernor governor;
  options.get_rate_cap_mbps = [&governor] { return governor.get_rate_cap_mbps(); };
  ThreadedRelay relay(process.get_loop(), process.get_network(),
                      host.get_connectivity().get_transport(), **verifier, options);
  VOXCAST_RETURN_IF_ERROR(relay.start_threads(process.get_node().relay.thread_count));
  RelayNode& node = relay.get_node();
  const TimePoint membership_deadline = get_monotonic_time() + membership_timeout;
  process.get_timing_route().set_frame_source(node.get_timing_log(), node.get_timebase());
  TaskTimer timer;
  TaskGroup tasks;
  serve_status_group(process.get_network(), timer, tasks);
  process.get_loop().add_state_machine(timer);
  const auto governor_timer = process.get_loop().start_periodic_timer(
      MachineGovernor::update_interval,
      [&governor](TimePoint now) { governor.add_sample(now, read_machine_load()); });
  host.run_role(
      node,
      [&](TimePoint now) {
        const RelayStatus status = node.get_status();
        nlohmann::json description = describe_relay(status);
        const PartCacheStatus cache = (*rewind)->get_cache().get_status();
        description["rewind_cache_bytes"] = cache.size;
        description["rewind_fetches_total"] = cache.fetched_part_count;
        viewings.add_status(description);
        description["egress_limit_mbps"] = process.get_node().relay.egress_mbps;
        if (!status.has_started || (!host.is_membership_confirmed() && now < membership_deadline))
          description["is_ready"] = false;
        return description;
      },
      [&] { return viewings.poll_last_uploads(); });
  process.get_loop().cancel_timer(governor_timer);
  process.get_loop().remove_state_machine(timer);
  return {};
}

}  // namespace voxcast
