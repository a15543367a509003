#pragma once

#include "core/time.h"
#include "transport/datagram/datagram_sink.h"

namespace voxcast {

// Keeps the messages to silent peers from filling a socket's send buffer. The kernel holds those to
// a vanished host of its own subnet there, for as long as it tries to resolve the host's address.
class SilentPeerGate {
 public:
  explicit SilentPeerGate(DatagramSink& sink) : sink_(sink) {}

  // Call with the time of each datagram and timeout of the endpoint.
  void update_time(TimePoint now) { now_ = now; }
  bool may_send(TimePoint last_receive_time, bool is_viewer) const {
    return now_ < last_receive_time + (is_viewer ? viewer_timeout : node_timeout) ||
           !sink_.is_congested();
  }

 private:
  // A viewer with a stream sends feedback at least every 250 ms.
  static constexpr Duration viewer_timeout = 300ms;
  static constexpr Duration node_timeout = 3s;  // An idle node sends only keepalives.

  DatagramSink& sink_;
  TimePoint now_ = TimePoint::min();
};

}  // namespace voxcast
