#pragma once

#include "transport/stream/tcp_stream.h"

namespace voxcast {

struct TcpListenerOptions {
  SocketAddress address;
  bool is_shared = false;  // With other listeners, over which the kernel spreads the connections.
  std::size_t max_connection_count = 8192;  // A TLS connection holds about 120 KiB of buffers.
  std::size_t shard_count = 1;              // The listeners that share the port.
};

// A listener gets a quarter of the descriptors at most, and all listeners of one port half.
std::size_t compute_connection_limit(const TcpListenerOptions& options,
                                     std::size_t descriptor_limit);

// Accepts TCP connections, up to compute_connection_limit(). It first raises the process's file
// descriptor limit to the hard limit. One source address can hold half of those connections.
class TcpListener {
 public:
  using Callback =
      std::function<void(std::shared_ptr<TcpStream> stream, const SocketAddress& peer)>;

  // Port 0 selects a free port. A port in use gives Conflict.
  static Result<std::unique_ptr<TcpListener>> open(EventLoop& loop,
                                                   const TcpListenerOptions& options,
                                                   Callback callback);
  virtual ~TcpListener() = default;

  virtual std::uint16_t get_port() const = 0;
};

}  // namespace voxcast
