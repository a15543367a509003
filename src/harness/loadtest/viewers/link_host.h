#pragma once

#include "harness/loadtest/cluster/cluster_layout.h"
#include "harness/loadtest/network/network_state.h"
#include "harness/loadtest/viewers/decoders.h"
#include "harness/loadtest/viewers/uplink_queue.h"
#include "harness/scenario/link/emulated_link.h"
#include "transport/datagram/dtls_context.h"

namespace voxcast {

// What all viewers of a process share.
struct AudienceContext {
  const Plan& plan;
  const NodeDirectory& directory;
  NetworkState& network;
  bool is_loopback = true;

  std::vector<std::string> tickets;  // By viewer index.
  DecodeCalibration calibration;
  TimePoint time_zero;
  Duration tick_interval = 1ms;  // Each tick of a viewer thread handles a batch of packets.
};

// What the links of one thread share.
struct ViewerThreadContext {
  AudienceContext& audience;
  std::shared_ptr<const DtlsContext> dtls_context;  // Not shared, since handshakes lock it.
  ViewerSockets sockets{audience.is_loopback};
  PacketPool packet_pool;
  UplinkQueue uplink_queue;
  Status status;  // A failure makes the run invalid.
  std::uint64_t delivered_size = 0;
};

// One access link with its viewers, between the real sockets and their DTLS endpoints. A viewer
// handles each packet and timeout with the time at which it was due, so the thread's tick interval
// does not distort what the viewer measures. Nothing crosses the link in less than half
// a round trip, so a viewer's events can be handled up to that much early or late with the same
// result, and also up to the arrival of the last packet in the link. That batches them, and loading
// a viewer into the cache costs more than running it.
class LinkHost {
 public:
  LinkHost(ViewerThreadContext& context, int first_viewer_index);
  ~LinkHost();

  // Takes a run that a node sent at send_time, and returns when advance_to() is needed.
  RunTime handle_run(RunTime send_time, int viewer_index, int node_index, DatagramRun run);
  // Handles everything that is due, and returns when to call it again.
  RunTime advance_to(RunTime now);
  void finish_viewers(RunTime end_time, std::vector<ViewerRecord>& records);

 private:
  class Viewer;

  void send_uplink(ViewerSockets::Binding binding, int viewer_index, int node_index,
                   ByteSpan datagram);
  void pass_backbone_packets(RunTime now);
  void pass_into_downlink(RunTime now, int node_index, int viewer_index, ByteSpan datagram);
  void deliver_packet(RunTime now, int node_index, int viewer_index, ByteSpan datagram);
  RunTime get_safe_time(RunTime now) const;
  RunTime advance_viewers(RunTime now);
  RunTime get_next_response_time() const;
  Duration get_backbone_delay(int node_index) const;

  ViewerThreadContext& context_;
  int first_viewer_index_;
  int region_index_;
  Random random_;
  Duration lookahead_;
  PacketQueue backbone_packets_;  // From the nodes to the link.
  PacketQueue downlink_packets_;
  RunTime viewer_time_{};
  std::vector<std::unique_ptr<Viewer>> viewers_;
  EmulatedLink link_;
};

}  // namespace voxcast
