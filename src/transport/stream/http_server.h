#pragma once

#include "transport/stream/http_router.h"
#include "transport/stream/tcp_listener.h"
#include "transport/stream/websocket_transport.h"

namespace voxcast {

// Serves HTTP/1.1 on one TCP port, and hands WebSocket upgrades to a WebSocketTransport. TLS
// handshakes and the requests of clients without a certificate wait in a HandshakeScheduler.
class HttpServer {
 public:
  // Returns the TLS context for a new connection, or null for plain HTTP.
  using ContextGetter = std::function<std::shared_ptr<SSL_CTX>()>;

  static Result<std::unique_ptr<HttpServer>> open(EventLoop& loop,
                                                  const TcpListenerOptions& options,
                                                  ContextGetter get_context,
                                                  const HttpRouter& router,
                                                  WebSocketTransport& websockets);
  // Returns a server without a port, for add_bulk_server().
  static std::unique_ptr<HttpServer> create(EventLoop& loop, ContextGetter get_context,
                                            const HttpRouter& router,
                                            WebSocketTransport& websockets);
  virtual ~HttpServer() = default;

  // Such servers take turns at serving the connections whose first bytes have a bulk_marker. Each
  // may run on another thread, and must exist whenever the loop of either server runs.
  virtual void add_bulk_server(HttpServer& server) = 0;
  // As in Transport. It applies to clients whose first bytes have a proof_marker.
  virtual void set_handshake_classifier(HandshakeClassifier& classifier) = 0;
  virtual std::uint16_t get_port() const = 0;
};

}  // namespace voxcast
