#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "harness/loadtest/network/socket_group.h"

namespace voxcast {

// The UDP sockets of one thread's viewers. To a relay, each viewer has an address and port of its
// own. On loopback that is its own address in 127.128.0.0/9 on a shared socket; otherwise it is a
// socket of its own.
class ViewerSockets {
 public:
  struct Binding {
    SocketIndex socket_index = 0;
    std::uint32_t local_ipv4 = INADDR_ANY;
  };
  using Receiver =
      std::function<void(int viewer_index, TimePoint arrival_time, const DatagramRun& run)>;

  explicit ViewerSockets(bool is_loopback) : is_loopback_(is_loopback) {}

  // With a previous binding, which stops receiving, the port is one that the viewer never had.
  Result<Binding> bind_viewer(int viewer_index, std::optional<Binding> previous);

  void receive_runs(const Receiver& receiver);
  void queue_datagram(Binding binding, const SocketAddress& destination, ByteSpan datagram) {
    sockets_.queue_datagram(binding.socket_index, binding.local_ipv4, destination, datagram);
  }
  void flush_output() { sockets_.flush_output(); }

  std::uint64_t get_drop_count() const { return sockets_.get_drop_count(); }

 private:
  SocketIndex select_shared_socket() const;

  bool is_loopback_;
  SocketGroup sockets_;
  boost::unordered_flat_map<std::uint64_t, int> viewer_indices_;  // By binding.
};

}  // namespace voxcast
