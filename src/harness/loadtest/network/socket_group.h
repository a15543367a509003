#pragma once

#include <functional>
#include <vector>

#include "harness/loadtest/network/ipv4_endpoint.h"
#include "runtime/file_descriptor.h"
#include "transport/datagram/receive_batch.h"
#include "transport/datagram/send_batch.h"

namespace voxcast {

using SocketIndex = std::uint32_t;

// The UDP sockets of one thread of the emulated network. The thread polls them on a timer, so a
// sender never pays for waking it; the kernel's timestamps keep arrival times exact. A socket that
// is bound to INADDR_ANY sends and receives on any address of 127.0.0.0/8.
class SocketGroup {
 public:
  using Receiver =
      std::function<void(SocketIndex socket_index, TimePoint arrival_time, const DatagramRun& run)>;

  SocketGroup();

  // Indices count from 0. May be called from a Receiver.
  Result<SocketIndex> open_socket(Ipv4Endpoint local_endpoint, bool is_loopback_only = true);
  std::size_t get_socket_count() const { return sockets_.size(); }
  SocketAddress get_local_address(SocketIndex socket_index) const;
  // Without CAP_NET_ADMIN, net.core.rmem_max limits this.
  std::size_t get_receive_buffer_size(SocketIndex socket_index) const;
  // Returns the runs that the kernel dropped because a receive buffer was full.
  std::uint64_t get_drop_count() const;

  // Passes everything that arrived before the call to receiver, without blocking. It returns even
  // if datagrams arrive faster than receiver handles them.
  void receive_runs(const Receiver& receiver);

  // Whatever the kernel refuses to send is lost, as on a network.
  void send_run(SocketIndex socket_index, const DatagramRun& run);
  // Copies datagram, which is sent no later than flush_output().
  void queue_datagram(SocketIndex socket_index, std::uint32_t local_ipv4,
                      const SocketAddress& destination, ByteSpan datagram);
  void flush_output();

 private:
  void drain_socket(SocketIndex socket_index, TimePoint end_time, const Receiver& receiver);

  FileDescriptor epoll_;
  std::vector<FileDescriptor> sockets_;
  ReceiveBatch receive_batch_;
  SendBatch send_batch_;
  SocketIndex sending_socket_index_ = 0;  // Whose datagrams send_batch_ holds.
};

}  // namespace voxcast
