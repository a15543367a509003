#include "transport/datagram/udp_transport.h"

#include <utility>

#include "runtime/clock.h"
#include "transport/datagram/datagram_header.h"
#include "transport/datagram/dtls_handshake.h"
#include "transport/resolver.h"

namespace voxcast {
namespace {

bool is_viewer_handshake(ByteSpan datagram) {
  if (is_webrtc_datagram(datagram)) return datagram[0] == dtls_handshake_first_byte;
  const std::optional<DatagramHeader> header = parse_datagram_header(datagram);
  return header && header->type == DatagramType::Handshake &&
         (header->session_id & node_session_flag) == 0;
}

}  // namespace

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
}

UdpTransport::~UdpTransport() {
  if (saturation_timer_) loop_.cancel_timer(*saturation_timer_);
  loop_.remove_state_machine(*endpoint_);
}

Status UdpTransport::bind_socket(const SocketAddress& address, UdpSocketOptions options) {
  options.counters = counters_;
  const auto receiver = [this](TimePoint now, const SocketAddress& source, ByteSpan datagram) {
    if (accepts_connections_ && !admit_datagram(now, datagram)) return;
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

bool UdpTransport::admit_datagram(TimePoint now, ByteSpan datagram) {
  update_saturation(now);
  return !is_viewer_handshake(datagram) ||
         saturation_detector_.admit_handshake(is_client_hello(datagram));
}

// Even reading the repeated hellos of stalled viewers can take a third of a starved thread's CPU.
void UdpTransport::update_saturation(TimePoint now) {
  const bool is_saturated = saturation_detector_.detect_saturation(now, loop_.get_busy_time(now));
  if (is_saturated == saturation_timer_.has_value()) return;
  get_bound_socket()->set_viewer_handshakes_dropped(is_saturated);
  if (!is_saturated) return loop_.cancel_timer(*std::exchange(saturation_timer_, std::nullopt));
  saturation_timer_ = loop_.start_periodic_timer(
      SaturationDetector::min_sample_duration, [this](TimePoint time) { update_saturation(time); });
}

void UdpTransport::set_handler(ConnectionHandler& handler) {
  endpoint_->set_handler(handler);
  has_handler_ = true;
}

ConnectionId UdpTransport::open_connection(TimePoint now, const Address& address,
                                           TransportKind kind, Role expected_role) {
  const ConnectionId connection = endpoint_->open_connection(now, address, kind, expected_role);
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

MutableByteSpan UdpTransport::get_send_buffer() {
  UdpSocket* const socket = get_bound_socket();
  return socket ? socket->get_send_buffer() : MutableByteSpan();
}

}  // namespace voxcast
