#pragma once

#include "harness/scenario/plan_from_text.h"
#include "harness/simulator/kernel/kernel.h"
#include "harness/simulator/network/process.h"

namespace voxcast::simulation {

// Logs each transport event as "MILLISECONDS WHAT".
struct LoggingProcess : Process, ConnectionHandler {
  explicit LoggingProcess(Endpoint& endpoint) : Process(endpoint) { transport.set_handler(*this); }

  void log_event(std::string_view text) {
    log.push_back(std::to_string(endpoint.machine.get_time() / 1ms) + " " + std::string(text));
  }
  void handle_connected(TimePoint, ConnectionId id, const PeerInfo&) override {
    connection = id;
    log_event("connected");
  }
  void handle_message(TimePoint, ConnectionId, ByteSpan message) override {
    log_event(as_string_view(message));
  }
  void handle_closed(TimePoint, ConnectionId, const Error&) override { log_event("closed"); }
  void handle_timeout(TimePoint) override {}
  TimePoint get_next_timeout() const override { return no_timeout; }

  void connect_to(const Process& peer, TransportKind kind) {
    transport.open_connection({}, get_simulated_address(peer.endpoint.identity.name), kind,
                              peer.endpoint.identity.role);
  }
  void send_text(std::string_view text) { transport.send_bytes(connection, as_byte_span(text)); }

  ConnectionId connection = 0;
  std::vector<std::string> log;
};

// A simulated network whose relays are 10 ms from the stage and from the viewer.
struct TestSite {
  // name is that of a node, or "viewer".
  LoggingProcess& add_process(const NodeName& name) {
    const int index = plan.find_node_index(name).value_or(viewer_node_index);
    machines.emplace_back(kernel, LocalClock()).link =
        std::make_unique<EmulatedLink>(plan.links[0]);
    Endpoint& endpoint = endpoints.emplace_back(
        fabric, machines.back(),
        EndpointIdentity{name, index == viewer_node_index ? Role::Viewer : plan.nodes[index].role,
                         index});
    endpoint.start_process(std::make_unique<LoggingProcess>(endpoint));
    return static_cast<LoggingProcess&>(*endpoint.get_process());
  }

  void isolate_node(const NodeName& name) {
    fabric.faults.add_fault(plan.events[0], {*plan.find_node_index(name)});
  }
  void heal_partitions() { fabric.faults.remove_fault(plan.events[0]); }

  Plan plan = make_plan_from_text(R"(scale.test = {}
    regions = [{name = 'a', backbone_delay_ms = 10}]
    events = [{kind = 'partition', role = 'relay'}])");
  Kernel kernel{0s, 1};
  Fabric fabric{plan};
  std::deque<Machine> machines;
  std::deque<Endpoint> endpoints;
};

}  // namespace voxcast::simulation
