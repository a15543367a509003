#include "transport/datagram/udp_transport.h"

#include <utility>

#include "runtime/clock.h"
#include "transport/datagram/datagram_header.h"
#include "transport/resolver.h"

namespace voxcast {

UdpTransport::UdpTransport(EventLoop& loop, std::shared_ptr<const DtlsContext> context,
                           const DatagramEndpointOptions& options,
                           std::optional<SocketAddress> source_address,
                           std::shared_ptr<UdpCounters> counters)
    : loop_(loop),
      source_address_(source_address),
      counters_(std::move(counters)),
      accepts_connections_(options.accepts_connections),
      endpoint_(DatagramEndpoint::create(std::move(context), *this, options)) {
  loop_.add_state_machine(*endpoint_);
  if (accepts_connections_) loop_.add_idle_task(*endpoint_);
}

UdpTransport::~UdpTransport() {
  loop_.remove_idle_task(*endpoint_);
  loop_.remove_state_machine(*endpoint_);
}

Status UdpTransport::bind_socket(const SocketAddress& address, UdpSocketOptions options) {
  options.counters = counters_;
  const auto receiver = [this](TimePoint now, const SocketAddress& source, ByteSpan datagram) {
    if (webrtc_receiver_ && is_webrtc_datagram(datagram)) {
      return webrtc_receiver_(now, source, datagram);
    }
    if (has_handler_) endpoint_->handle_datagram(now, source, datagram);
  };
  auto socket = UdpSocket::open(loop_, address, receiver, options);
  VOXCAST_RETURN_IF_ERROR(socket);
  (address.is_ipv4() ? ipv4_socket_ : ipv6_socket_) = *std::move(socket);
  return {};
}

void UdpTransport::set_handler(ConnectionHandler& handler) {
  endpoint_->set_handler(handler);
  has_handler_ = true;
}

ConnectionId UdpTransport::open_connection(TimePoint now, const Address& address,
                                           TransportKind kind, Role expected_role) {
  return start_lookup(endpoint_->open_connection(now, address, kind, expected_role), address);
}

ConnectionId UdpTransport::open_relay_connection(TimePoint now, const Address& address,
                                                 TransportKind kind, const HandshakeClaim& claim) {
  return start_lookup(endpoint_->open_relay_connection(now, address, kind, claim), address);
}

ConnectionId UdpTransport::start_lookup(ConnectionId connection, const Address& address) {
  if (to_socket_address(address)) return connection;
  resolve_address(loop_, address,
                  [weak_endpoint = std::weak_ptr(endpoint_), connection](const auto& addresses) {
                    if (const auto endpoint = weak_endpoint.lock()) {
                      endpoint->set_resolved_addresses(get_monotonic_time(), connection, addresses);
                    }
                  });
  return connection;
}

void UdpTransport::send_datagram(const SocketAddress& destination, ByteSpan datagram) {
  // A server has one socket. Bound to "::", it also serves IPv4 clients.
  const bool uses_ipv4 = accepts_connections_ ? ipv4_socket_ != nullptr : destination.is_ipv4();
  const std::unique_ptr<UdpSocket>& socket = uses_ipv4 ? ipv4_socket_ : ipv6_socket_;
  if (!socket) {
    const bool has_source = source_address_ && source_address_->is_ipv4() == uses_ipv4;
    const SocketAddress any_address = *to_socket_address(Address{uses_ipv4 ? "0.0.0.0" : "::", 0});
    // On a machine without this address family, the handshake uses another candidate or times out.
    if (!bind_socket(has_source ? *source_address_ : any_address)) return;
  }
  socket->send_datagram(destination, datagram);
}

TimePoint UdpTransport::read_clock() const { return get_monotonic_time(); }

MutableByteSpan UdpTransport::get_send_buffer() {
  UdpSocket* const socket = get_bound_socket();
  return socket ? socket->get_send_buffer() : MutableByteSpan();
}

}  // namespace voxcast
