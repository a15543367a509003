#include "harness/simulator/network/endpoint.h"

#include "harness/simulator/network/process.h"

namespace voxcast::simulation {
namespace {

constexpr std::uint16_t listen_port = 7000;

struct TaskInput : Input {
  void deliver() override { task(); }
  std::function<void()> task;
};

}  // namespace

Address get_simulated_address(const NodeName& name) { return {name, listen_port}; }

Endpoint::Endpoint(Fabric& fabric, Machine& machine, EndpointIdentity identity)
    : fabric(fabric),
      machine(machine),
      identity(identity),
      egress(fabric.plan.scale.relay_egress_mbps),
      random_(Random(fabric.plan.seed).derive_stream("loss").derive_stream(identity.name)) {
  machine.add_endpoint(*this);
  fabric.endpoints.push_back(this);
  if (identity.role != Role::Viewer) fabric.listeners[get_simulated_address(identity.name)] = this;
}

Endpoint::~Endpoint() {
  machine.is_powered = false;
  stop_process();
}

void Endpoint::start_process(std::unique_ptr<Process> process) {
  process_ = std::move(process);
  machine.update_alarm();
}

void Endpoint::stop_process() {
  if (process_ && machine.is_powered) {
    process_->transport.reset_streams();
    process_->http.reset_requests();
  }
  is_stopping_ = true;  // A killed process runs no destructor, so what those send is dropped.
  process_.reset();
  is_stopping_ = false;
  ++run_index_;
}

void Endpoint::send_packet(std::unique_ptr<Packet> packet) {
  if (const auto time = route_datagram(*packet->destination, packet->datagrams.front().size))
    post_packet(std::move(packet), *time);
}

void Endpoint::post_packet(std::unique_ptr<Packet> packet, RunTime time) {
  Endpoint& peer = *packet->destination;
  packet->source = this;
  packet->source_port = port;
  packet->needs_downlink = peer.identity.role == Role::Viewer;
  packet->datagrams.front().time = time;
  machine.post_event(peer.machine, time + peer.machine.get_lookahead(), std::move(packet));
}

std::optional<RunTime> Endpoint::route_datagram(const Endpoint& peer, std::size_t size) {
  if (is_stopping_) return std::nullopt;
  ++counters.sent_packet_count;
  counters.sent_size += size;
  if (machine.is_metered()) {
    // Consecutive datagrams to one peer cross the kernel's network stack as one.
    const std::pair send(&peer, machine.get_time());
    if (std::exchange(last_send_, send) != send) machine.charge_operation(CpuOperation::BurstSent);
    machine.charge_operation(CpuOperation::DatagramSent);
  }
  RunTime time = machine.spend_packet_time();
  double loss_probability = 0;
  if (identity.role == Role::Viewer) {
    const LinkDelivery delivery = machine.link->send_uplink(time, size);
    if (delivery.copy_count == 0) return std::nullopt;
    time = delivery.arrival_time;
  } else if (peer.identity.role == Role::Viewer) {
    const std::optional<RunTime> departure_time = egress.enqueue_packet(time, size);
    if (!departure_time) return std::nullopt;
    time = *departure_time + min_host_delay;
    loss_probability =
        fabric.faults.get_viewer_loss_probability(identity.node_index, peer.identity.region_index);
  } else {
    loss_probability =
        fabric.faults.get_loss_probability(identity.node_index, peer.identity.node_index);
  }
  if (!can_reach(peer) || (loss_probability > 0 && random_.draw_bernoulli(loss_probability))) {
    return std::nullopt;
  }
  return time + get_backbone_delay(peer);
}

bool Endpoint::is_stopping() const { return is_stopping_; }

bool Endpoint::can_reach(const Endpoint& peer) const {
  return !fabric.faults.is_blocked(identity.node_index, peer.identity.node_index);
}

Duration Endpoint::get_backbone_delay(const Endpoint& peer) const {
  if (identity.node_index == viewer_node_index || peer.identity.node_index == viewer_node_index) {
    return fabric.plan.get_region_delay(identity.region_index, peer.identity.region_index);
  }
  return fabric.plan.get_node_delay(identity.node_index, peer.identity.node_index) +
         fabric.faults.get_extra_delay(identity.node_index, peer.identity.node_index);
}

void Endpoint::post_input(Host& source, RunTime time, std::function<void()> task) {
  auto input = std::make_unique<TaskInput>();
  input->destination = this;
  input->task = std::move(task);
  source.post_event(machine, time, std::move(input));
}

void Endpoint::schedule_task(Duration delay, std::function<void()> task) {
  post_input(machine, machine.get_time() + delay,
             [this, run_index = run_index_, task = std::move(task)] {
               if (run_index == run_index_) task();
             });
}

}  // namespace voxcast::simulation
