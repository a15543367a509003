#pragma once

#include <memory>
#include <vector>

#include "runtime/idle_task.h"
#include "transport/datagram/datagram_sink.h"
#include "transport/datagram/dtls_context.h"
#include "transport/transport.h"

namespace voxcast {

struct DatagramEndpointOptions {
  bool accepts_connections = false;  // Requires credentials with a certificate.
  ConnectionId first_connection_id = 1;
  // One source address can hold half of them. A session takes about 3 KiB.
  std::size_t max_accepted_session_count = 65536;
};

// Any number of DTLS-SRTP sessions over one UDP port, as a state machine without sockets or
// clocks. It implements only TransportKind::Datagram. One that accepts connections needs idle
// steps.
class DatagramEndpoint : public Transport, public StateMachine, public IdleTask {
 public:
  static std::unique_ptr<DatagramEndpoint> create(std::shared_ptr<const DtlsContext> context,
                                                  DatagramSink& sink,
                                                  const DatagramEndpointOptions& options = {});

  // Call before the first datagram or timeout. The caller drives the handler's own timeouts.
  virtual void set_handler(ConnectionHandler& handler) = 0;
  virtual void handle_datagram(TimePoint now, const SocketAddress& source, ByteSpan datagram) = 0;
  // A connection that was opened to a DNS name waits for this call. addresses is never empty.
  virtual void set_resolved_addresses(TimePoint now, ConnectionId connection,
                                      const Result<std::vector<SocketAddress>>& addresses) = 0;
};

}  // namespace voxcast
