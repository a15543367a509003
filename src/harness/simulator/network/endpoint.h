#pragma once

#include <map>

#include "harness/scenario/faults/network_faults.h"
#include "harness/scenario/link/egress_queue.h"
#include "harness/simulator/network/machine.h"

namespace voxcast::simulation {

class Process;

// The initial values of Linux. Each doubles after every attempt.
inline constexpr Duration tcp_connect_timeout = 1s;
inline constexpr Duration tcp_retransmission_timeout = 200ms;

// What all endpoints share. It changes only while the kernel is not running.
struct Fabric {
  const Plan& plan;
  NetworkFaults faults{plan};
  std::vector<const Endpoint*> endpoints;
  std::map<Address, Endpoint*> listeners;
};

struct EndpointIdentity {
  NodeName name;
  Role role = Role::Viewer;
  int node_index = viewer_node_index;
  int region_index = 0;
};

// Totals over all the runs of an endpoint's process.
struct TrafficCounters {
  std::uint64_t sent_packet_count = 0;
  std::uint64_t received_packet_count = 0;
  std::uint64_t sent_size = 0;
  std::uint64_t backbone_size = 0;  // Media and its feedback, sent to nodes.
  std::uint64_t control_size = 0;   // Other datagram messages sent to nodes.
  std::uint64_t keyframe_request_count = 0;
};

Address get_simulated_address(const NodeName& name);

// The address of one node or viewer, and the process that runs there, if any. Other hosts may
// read only its constant members.
class Endpoint {
 public:
  Endpoint(Fabric& fabric, Machine& machine, EndpointIdentity identity);
  ~Endpoint();

  Process* get_process() const { return process_.get(); }
  // Counts the processes that have stopped here.
  std::uint32_t get_run_index() const { return run_index_; }
  void start_process(std::unique_ptr<Process> process);
  // Kills the process. If the machine is powered, its TCP connections are reset.
  void stop_process();
  bool is_stopping() const;

  // Sends packet to its destination, through the faults, queues and links on the way.
  void send_packet(std::unique_ptr<Packet> packet);
  // The first step of that. Returns when a datagram reaches peer's machine, or nothing if it is
  // lost.
  std::optional<RunTime> route_datagram(const Endpoint& peer, std::size_t size);
  // The second step: time is the result of the first.
  void post_packet(std::unique_ptr<Packet> packet, RunTime time);
  // Returns the packet sent last while datagrams may still be added to it; otherwise null.
  Packet* get_open_burst() const { return dynamic_cast<Packet*>(machine.get_pending_output()); }
  bool can_reach(const Endpoint& peer) const;
  Duration get_backbone_delay(const Endpoint& peer) const;
  // Runs task on this endpoint's machine, as an input. source is the host that is running.
  void post_input(Host& source, RunTime time, std::function<void()> task);
  // Runs task as an input, unless the current process has stopped by then.
  void schedule_task(Duration delay, std::function<void()> task);

  const Fabric& fabric;
  Machine& machine;
  const EndpointIdentity identity;
  alignas(cache_line_size)
      TrafficCounters counters;  // Not in the cache line that other threads read.
  std::uint16_t port = 0;        // Changes with each NAT rebinding.
  EgressQueue egress;            // Toward viewers.

 private:
  std::unique_ptr<Process> process_;
  std::uint32_t run_index_ = 0;
  bool is_stopping_ = false;
  Random random_;
  std::pair<const Endpoint*, RunTime> last_send_{};  // The peer and time of the last datagram.
};

}  // namespace voxcast::simulation
