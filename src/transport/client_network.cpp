#include "transport/client_network.h"

#include "transport/datagram/udp_transport.h"
#include "transport/stream/cluster_alpn.h"
#include "transport/stream/websocket_transport.h"

namespace voxcast {
namespace {

constexpr ConnectionId first_websocket_connection = ConnectionId{1} << 60;

class SocketClientNetwork final : public ClientNetwork {
 public:
  SocketClientNetwork(EventLoop& loop, std::shared_ptr<const DtlsContext> dtls_context,
                      SslContextPointer tls_context)
      : udp_(std::make_unique<UdpTransport>(loop, std::move(dtls_context),
                                            DatagramEndpointOptions{})),
        websockets_(WebSocketTransport::create(loop, {.context = std::move(tls_context)},
                                               first_websocket_connection)) {}

  void set_handler(ConnectionHandler& handler) override {
    udp_->set_handler(handler);
    websockets_->set_handler(handler);
  }

  ConnectionId open_connection(TimePoint now, const Address& address, TransportKind kind,
                               Role expected_role) override {
    return kind == TransportKind::Datagram
               ? udp_->open_connection(now, address, kind, expected_role)
               : websockets_->open_connection(now, address, kind, expected_role);
  }

  ConnectionId open_relay_connection(TimePoint now, const Address& address, TransportKind kind,
                                     const HandshakeClaim& claim) override {
    return kind == TransportKind::Datagram
               ? udp_->open_relay_connection(now, address, kind, claim)
               : websockets_->open_relay_connection(now, address, kind, claim);
  }

  void send_message(ConnectionId connection, std::span<const ByteSpan> parts) override {
    select_transport(connection).send_message(connection, parts);
  }

  void close_connection(ConnectionId connection) override {
    select_transport(connection).close_connection(connection);
  }

  std::size_t get_queued_size(ConnectionId connection) const override {
    return select_transport(connection).get_queued_size(connection);
  }

 private:
  Transport& select_transport(ConnectionId connection) const {
    if (connection >= first_websocket_connection) return *websockets_;
    return *udp_;
  }

  std::unique_ptr<UdpTransport> udp_;
  std::unique_ptr<WebSocketTransport> websockets_;
};

}  // namespace

Result<std::unique_ptr<ClientNetwork>> ClientNetwork::create(
    EventLoop& loop, const std::string& ca_certificate_pem) {
  const Credentials credentials{ca_certificate_pem};
  auto dtls_context = create_dtls_context(credentials);
  VOXCAST_RETURN_IF_ERROR(dtls_context);
  auto tls_context = create_cluster_tls_context(credentials);
  VOXCAST_RETURN_IF_ERROR(tls_context);
  return {std::make_unique<SocketClientNetwork>(loop, *std::move(dtls_context),
                                                *std::move(tls_context))};
}

}  // namespace voxcast
