#pragma once

#include "transport/datagram/datagram_sink.h"

namespace voxcast {

// Keeps the messages to silent peers from filling a socket's send buffer. The kernel holds those to
// a vanished host of its own subnet there, for as long as it tries to resolve the host's address.
class SilentPeerGate {
 public:
  void record_packet() { silent_tick_count_ = 0; }
  // Call once per transport_tick_interval.
  void handle_tick() { ++silent_tick_count_; }
  bool may_send(DatagramSink& sink) const {
    return silent_tick_count_ < min_silent_tick_count || !sink.is_congested();
  }

 private:
  static constexpr int min_silent_tick_count = 3;  // Linux probes a known neighbor for 3 s.

  int silent_tick_count_ = 0;
};

}  // namespace voxcast
