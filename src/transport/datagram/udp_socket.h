#pragma once

#include <functional>
#include <memory>

#include "runtime/event_loop.h"
#include "transport/datagram/datagram_sink.h"
#include "transport/datagram/udp_counters.h"

namespace voxcast {

struct UdpSocketOptions {
  // Requested for each direction. The kernel grants at most net.core.rmem_max or wmem_max.
  int kernel_buffer_size = 4 << 20;
  bool uses_gro = true;
  // If not 0, this is one of that many sockets on the address of a socket that called share_port().
  // The kernel spreads viewers over them by session id, which survives an address change. Nodes'
  // sessions stay on the first socket.
  std::uint32_t shard_count = 0;
  // If not zero, a socket whose datagrams would wake the loop several times in this interval is
  // read once in each interval instead. A wakeup costs more than ten small datagrams.
  Duration polling_interval{};
  std::shared_ptr<UdpCounters> counters;  // Optional.
};

// A UDP socket on an EventLoop. Sends are batched (sendmmsg, GSO) until the end of the loop's
// iteration, and receives too (recvmmsg, GRO). The sockets of one loop share their buffers, so
// thousands of them are cheap. Datagrams hold at most max_datagram_size bytes.
class UdpSocket : public DatagramSink {
 public:
  // datagram is valid only during the call. The receiver may destroy the socket.
  using Receiver =
      std::function<void(TimePoint now, const SocketAddress& source, ByteSpan datagram)>;

  // Port 0 selects a free port. A port in use gives Conflict.
  static Result<std::unique_ptr<UdpSocket>> open(EventLoop& loop, const SocketAddress& address,
                                                 Receiver receiver,
                                                 const UdpSocketOptions& options = {});

  virtual SocketAddress get_local_address() const = 0;
  // Separate from open(), which must fail if another process has the port.
  virtual void share_port() = 0;
};

}  // namespace voxcast
