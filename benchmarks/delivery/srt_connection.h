#pragma once

#include <netinet/in.h>

#include "callback_queue.h"
#include "core/bytes.h"
#include "harness/scenario/link/emulated_link.h"

namespace voxcast {

// An SRT sender and receiver in live mode, joined on loopback by a UDP proxy that applies a link.
// Errors throw std::runtime_error.
class SrtConnection {
 public:
  // Completes the handshake, without the link.
  explicit SrtConnection(int latency_ms);
  SrtConnection(const SrtConnection&) = delete;
  ~SrtConnection();

  void send_message(ByteSpan message);
  // Returns an empty span if no message is due.
  ByteSpan receive_message(MutableByteSpan buffer);
  // Reads the datagrams that wait at the proxy and schedules their delivery.
  void forward_datagrams(RunTime now, EmulatedLink* link, CallbackQueue& callbacks);

 private:
  int proxy_socket_ = -1;
  int sender_ = -1;
  int listener_ = -1;
  int receiver_ = -1;
  sockaddr_in sender_address_{};
  sockaddr_in receiver_address_{};
};

}  // namespace voxcast
