#pragma once

#include <map>
#include <stop_token>

#include "harness/loadtest/cluster/cluster_layout.h"
#include "harness/loadtest/network/network_state.h"
#include "harness/loadtest/scheduling_delay.h"

namespace voxcast {

// Carries the IP packets between one browser's network namespace and the cluster's, through the
// relay's egress queue, the backbone, the emulated access link and a NAT.
class BrowserLink {
 public:
  BrowserLink(const NodeDirectory& nodes, NetworkState& network, int viewer_index);

  // Call in the cluster's namespace. Leaves the calling thread in a new one, for the browser.
  Status open_tunnels();
  // Runs until it is stopped. Only change_address() may be called meanwhile.
  void forward_packets(const std::stop_token& stop_token, TimePoint time_zero);
  // Packets leave from a new public address, and those to the old one are lost.
  void change_address() { ++address_change_count_; }

  // Bytes on the link in each second of the run.
  const std::vector<std::uint32_t>& get_received_sizes() const { return received_sizes_; }
  std::uint64_t get_received_udp_size() const { return received_udp_size_; }
  // How late packets were forwarded.
  const DelayHistogram& get_delays() const { return delays_; }

 private:
  enum class NextHop : std::uint8_t { Downlink, Browser, Node };
  struct Packet {
    NextHop next_hop;
    int node_index;
    Bytes bytes;
  };

  std::uint32_t get_public_ip() const;
  Duration get_backbone_delay(int node_index) const;
  void handle_browser_packet(RunTime now, Bytes bytes);
  void handle_node_packet(RunTime now, Bytes bytes);
  void queue_copies(const LinkDelivery& delivery, Duration extra_delay, const Packet& packet);
  void forward_packet(RunTime due_time, Packet packet);

  const NodeDirectory& nodes_;
  NetworkState& network_;
  const ViewerPlan& viewer_;
  std::uint32_t public_subnet_;
  std::atomic<std::uint32_t> address_change_count_ = 0;
  Random random_;
  EmulatedLink link_;
  FileDescriptor cluster_tunnel_;
  FileDescriptor browser_tunnel_;
  std::multimap<RunTime, Packet> packets_;  // By the time of their next hop.
  std::vector<std::uint32_t> received_sizes_;
  std::uint64_t received_udp_size_ = 0;
  DelayHistogram delays_;
};

}  // namespace voxcast
