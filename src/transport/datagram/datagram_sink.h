#pragma once

#include "core/bytes.h"
#include "core/time.h"
#include "transport/socket_address.h"

namespace voxcast {

// Where a DatagramEndpoint sends: a UdpSocket, or an emulated link.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;

  // datagram is valid only during the call, which must not call back into the endpoint.
  virtual void send_datagram(const SocketAddress& destination, ByteSpan datagram) = 0;
  // A sink may return max_datagram_size bytes in which to build the next datagram, to save a copy.
  virtual MutableByteSpan get_send_buffer() { return {}; }
  // True while over a quarter of the send buffer, which all destinations share, is in use.
  virtual bool is_congested() { return false; }
  // Returns the current time, to measure the duration of work. It is constant in virtual time.
  virtual TimePoint read_clock() const { return {}; }
};

}  // namespace voxcast
