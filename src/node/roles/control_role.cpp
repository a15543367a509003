#include "node/roles/control_role.h"

#include <nlohmann/json.hpp>

#include "cluster/outbound/gateway_service.h"
#include "control/checksummed_store.h"
#include "control/control_routes.h"
#include "control/control_service.h"
#include "control/etcd_store.h"
#include "control/recovering_store.h"
#include "control/relay_expiry.h"
#include "node/enrollment/enrollment_service.h"
#include "node/etcd/etcd_supervisor.h"
#include "node/provisioning.h"
#include "node/roles/viewing_hosting.h"
#include "security/relay_issuer.h"
#include "transport/resolver.h"

namespace voxcast {
namespace {

constexpr Duration member_api_timeout = 1500ms;

// Sets config_status to an error if this node turns out to run a second etcd beside the cluster's.
void add_member_routes(NodeProcess& process, const Address& etcd_address, KeyValueStore& store,
                       const ControlService& service, const EtcdSupervisor& supervisor,
                       Status& config_status) {
  Network& network = process.get_network();
  network.add_route(
      etcd_state_route, {Role::Control},
      [&](TimePoint, const HttpRequest& request, const HttpResponder& respond) {
        const NodeConfig* requester = process.get_config().find_node(request.peer_name);
        if (requester == nullptr &&
            process.get_config().get_advertised_addresses(Role::Control).size() == 1) {
          config_status = make_error(ErrorCode::Unavailable,
                                     process.get_config().path.string() + " lacks control node " +
                                         request.peer_name +
                                         "; list all control nodes in it and restart this node");
          return respond(make_http_response(config_status.error()));
        }
        const auto send_state = [&supervisor, requester, respond](
                                    TimePoint, const Result<TransactionResult>& result) {
          EtcdMemberState state = supervisor.get_state(result.has_value());
          if (result) state.revision = result->revision;
          if (requester != nullptr)
            state.requester_address = format_address(requester->get_advertised_address());
          respond({.body = format_member_state(state)});
        };
        if (!service.get_store_status()) return send_state({}, service.get_store_status().error());
        // A new linearizable read proves a quorum without the asking member, whose
        // etcd is stopped.
        store.execute_transaction({.reads = {{"/voxcast"}}}, send_state);
      });
  network.add_route(etcd_member_route, {Role::Control},
                    [&](TimePoint, HttpRequest request, const HttpResponder& respond) {
                      network.send_request(
                          etcd_address, Role::Control, std::move(request), member_api_timeout,
                          [respond](TimePoint, const Result<HttpResponse>& response) {
                            respond(response ? *response : make_http_response(response.error()));
                          });
                    });
}

// Fails if this node's file makes it the only etcd member, although nodes have restored the record
// of another control node. The quorum of the others would not have a change that this one confirms.
Status check_operator_request(const NodeProcess& process, const Membership& membership,
                              const HttpRequest& request) {
  if (request.peer_role != Role::Operator || request.target == control_routes::get_membership ||
      request.target == control_routes::remove_node ||
      process.get_config().get_advertised_addresses(Role::Control).size() > 1)
    return {};
  for (const NodeRecord& node : membership.nodes) {
    if (node.role != Role::Control || node.name == process.get_node().name) continue;
    return make_error(ErrorCode::InvalidInput,
                      process.get_config().path.string() + " lacks control node " + node.name +
                          "; list all control nodes in it and restart " + process.get_node().name +
                          ", or run `voxcast node remove " + node.name + "` if that node is lost");
  }
  return {};
}

// Returns none without a quorum: this node may be the one that is partitioned.
std::vector<NodeRecord> list_enrolled_relays(const ControlService& service) {
  std::vector<NodeRecord> relays = service.get_membership().nodes;
  std::erase_if(relays, [&](const NodeRecord& node) {
    return !service.get_store_status() || node.role != Role::Relay ||
           !node.name.starts_with(enrolled_name_prefix);
  });
  return relays;
}

// Returns none while no stage is live, and omits those that are connected through the gateway.
std::vector<NodeRecord> list_live_encoders(const Membership& membership,
                                           const GatewayService& gateway) {
  const bool is_live =
      std::ranges::count(membership.stages, StageState::Live, &StageRecord::state) > 0;
  std::vector<NodeRecord> encoders = membership.nodes;
  std::erase_if(encoders, [&](const NodeRecord& node) {
    return !is_live || node.role != Role::Encoder || gateway.is_connected(node);
  });
  return encoders;
}

Duration read_wall_clock() {
  return std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
}

}  // namespace

Status run_control_role(NodeProcess& process, bool forces_new_cluster) {
  Address etcd_address{"127.0.0.1"};
  const Result<SocketAddress> peer_address =
      resolve_local_address(process.get_node().control.peer_listen);
  VOXCAST_RETURN_IF_ERROR(peer_address);
  Network& network = process.get_network();
  EtcdStore etcd_store(network, etcd_address);
  std::function<void(const Error&)> handle_damage;
  ChecksummedStore checksummed_store(
      etcd_store, process.get_node().name,
      process.get_config().get_advertised_addresses(Role::Control).size(), std::ref(handle_damage));
  RecoveringStore store(checksummed_store);
  ControlService service(store, {.name = process.get_node().name,
                                 .configuration = make_initial_membership(process.get_config()),
                                 .signer = process.get_signer(),
                                 .seed = generate_run_seed(),
                                 .get_wall_time = read_wall_clock,
                                 .client = &network});
  EtcdSupervisor supervisor(
      process, store, etcd_address, to_address(*peer_address), forces_new_cluster,
      {.has_quorum = [&] { return static_cast<bool>(service.get_store_status()); },
       .handle_recovery = [&] { store.start_recovery(std::to_string(generate_run_seed())); }});
  handle_damage = std::bind_front(&EtcdSupervisor::report_damage, &supervisor);
  if (forces_new_cluster && !supervisor.has_data()) {
    return make_error(ErrorCode::InvalidInput, "cannot recover etcd from " +
                                                   process.get_data_directory().string() +
                                                   ", which has no intact etcd data");
  }

  Status config_status;
  add_member_routes(process, etcd_address, store, service, supervisor, config_status);
  network.add_route(
      "/control/",
      {Role::Rig, Role::Encoder, Role::Relay, Role::Archive, Role::Control, Role::Operator},
      [&](TimePoint, HttpRequest request, HttpResponder responder) {
        Status status = config_status;
        if (status) status = check_operator_request(process, service.get_membership(), request);
        if (!status) return responder(make_http_response(status.error()));
        service.handle_request(std::move(request), std::move(responder));
      });
  network.add_route(enrollment_route, {Role::Viewer},
                    [&](TimePoint, const HttpRequest& request, const HttpResponder& respond) {
                      respond(make_http_response(serve_enrollment(process.get_config(), request)));
                    });
  GatewayService gateway(network, generate_run_seed());
  network.add_route(gateway_routes::prefix,
                    {Role::Rig, Role::Encoder, Role::Archive, Role::Operator},
                    std::bind_front(&GatewayService::handle_request, &gateway));
  const auto viewings = serve_viewing_records(process);
  process.serve_status([&](TimePoint) {
    Status status = config_status;
    if (status) status = supervisor.get_member_status();
    if (status) status = service.get_store_status();
    return nlohmann::json{{"is_ready", static_cast<bool>(status)},
                          {"error", status ? viewings->get_error() : status.error().message}};
  });

  EventLoop& loop = process.get_loop();
  loop.add_state_machine(service);
  TaskTimer timer;
  TaskGroup tasks;
  tasks.start_task(service.keep_node_registered(make_node_record(process.get_node())));
  tasks.start_task(remove_expired_relays(
      network, timer, [&] { return list_enrolled_relays(service); },
      [&] { return list_live_encoders(service.get_membership(), gateway); },
      std::bind_front(&ControlService::remove_expired_node, &service)));
  loop.add_state_machine(timer);
  loop.add_state_machine(gateway);
  loop.run();
  loop.remove_state_machine(gateway);
  loop.remove_state_machine(timer);
  supervisor.stop_member();
  loop.remove_state_machine(service);
  return {};
}

}  // namespace voxcast
