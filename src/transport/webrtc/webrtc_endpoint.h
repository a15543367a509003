#pragma once

#include <memory>

#include "runtime/idle_task.h"
#include "transport/datagram/datagram_sink.h"
#include "transport/datagram/dtls_context.h"
#include "transport/transport.h"

namespace voxcast {

// Accepts browsers' WebRTC connections on one UDP port, as a state machine without sockets or
// clocks. They reach the handler as viewers of TransportKind::Datagram. It opens no connections.
class WebRtcEndpoint : public StateMachine, public IdleTask {
 public:
  // One source address can hold half of them. OpenSSL keeps about 80 KiB for each.
  static constexpr std::size_t max_session_count = 8192;

  static std::unique_ptr<WebRtcEndpoint> create(std::shared_ptr<const DtlsContext> context,
                                                DatagramSink& sink,
                                                ConnectionId first_connection_id = 1);

  // Datagrams are dropped until a handler is set. The caller drives the handler's timeouts.
  virtual void set_handler(ConnectionHandler& handler) = 0;
  virtual void handle_datagram(TimePoint now, const SocketAddress& source, ByteSpan datagram) = 0;
  // True if a browser without a proof would now wait in vain for its handshake.
  virtual bool is_refusing(TimePoint now) = 0;
  // As in Transport.
  virtual void set_handshake_classifier(HandshakeClassifier& classifier) = 0;
  virtual void send_message(ConnectionId connection, std::span<const ByteSpan> parts) = 0;
  virtual void close_connection(ConnectionId connection) = 0;
};

}  // namespace voxcast
