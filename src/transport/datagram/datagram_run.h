#pragma once

#include <algorithm>

#include "core/bytes.h"
#include "core/time.h"
#include "transport/socket_address.h"

namespace voxcast {

// Consecutive datagrams to or from one address, which cross the kernel in one piece (UDP GSO and
// GRO). All but the last have segment_size bytes.
struct DatagramRun {
  SocketAddress address;
  std::size_t segment_size = 0;
  ByteSpan bytes;
  // In host byte order. Received only with IP_PKTINFO; 0 sends from the socket's own address.
  std::uint32_t local_ipv4 = 0;
  std::chrono::sys_time<Duration> kernel_timestamp{};  // Of the arrival; only with SO_TIMESTAMP.

  std::size_t count_datagrams() const { return (bytes.size() + segment_size - 1) / segment_size; }

  ByteSpan pop_datagram() {
    const ByteSpan datagram = bytes.first(std::min(bytes.size(), segment_size));
    bytes = bytes.subspan(datagram.size());
    return datagram;
  }
};

}  // namespace voxcast
