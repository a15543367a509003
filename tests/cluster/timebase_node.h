#pragma once

#include "cluster/timebase.h"
#include "cluster/topology.h"
#include "cluster/virtual_network.h"

namespace voxcast {

// A node that runs only a Timebase.
struct TimebaseNode : ConnectionHandler {
  TimebaseNode(VirtualNetwork::Host& host, TimebaseOptions options)
      : timebase(host, host.record.name, std::move(options)) {}
  void set_membership(TimePoint now, const Membership& membership) {
    timebase.set_membership(now, membership);
  }
  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override {
    timebase.handle_connected(now, connection, peer);
  }
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override {
    timebase.handle_message(now, connection, message);
  }
  void handle_closed(TimePoint now, ConnectionId connection, const Error&) override {
    timebase.handle_closed(now, connection);
  }
  void handle_timeout(TimePoint now) override { timebase.handle_timeout(now); }
  TimePoint get_next_timeout() const override { return timebase.get_next_timeout(); }

  Timebase timebase;
};

// UTC is the time of network. The wall clock is wrong by the current value of error, and its time
// service states an error of 2 ms.
inline TimeServiceOptions make_virtual_time_service(const VirtualNetwork& network,
                                                    const VirtualNetwork::Host& host,
                                                    const Duration& error,
                                                    std::string_view clock_name) {
  const auto read_utc_offset = [&network, &host, &error] {
    const Duration offset = network.get_time() + error - host.get_time().time_since_epoch();
    return OffsetRange{offset - 2ms, offset + 2ms};
  };
  return {read_utc_offset, compute_rank("clock", clock_name)};
}

}  // namespace voxcast
