#pragma once

#include "transport/datagram/datagram_endpoint.h"
#include "transport/datagram/udp_socket.h"

namespace voxcast {

// Drives a DatagramEndpoint with real sockets, timers and DNS lookups.
class UdpTransport final : public Transport, public DatagramSink {
 public:
  // Unless bind_socket() was called, the first datagram of each address family opens a socket on a
  // free port of source_address, or of every interface.
  UdpTransport(EventLoop& loop, std::shared_ptr<const DtlsContext> context,
               const DatagramEndpointOptions& options,
               std::optional<SocketAddress> source_address = std::nullopt,
               std::shared_ptr<UdpCounters> counters = nullptr);
  ~UdpTransport() override;

  Status bind_socket(const SocketAddress& address, UdpSocketOptions options = {});
  void share_port() { get_bound_socket()->share_port(); }
  // Datagrams are dropped until a handler is set. The caller drives the handler's timeouts.
  void set_handler(ConnectionHandler& handler);
  // Passes browsers' datagrams to receiver. Without one, they are dropped.
  void set_webrtc_receiver(UdpSocket::Receiver receiver) { webrtc_receiver_ = std::move(receiver); }

  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override;
  MutableByteSpan get_send_buffer() override;
  bool is_congested() override { return get_bound_socket() && get_bound_socket()->is_congested(); }
  TimePoint read_clock() const override;

  ConnectionId open_connection(TimePoint now, const Address& address, TransportKind kind,
                               Role expected_role) override;
  ConnectionId open_relay_connection(TimePoint now, const Address& address, TransportKind kind,
                                     const HandshakeClaim& claim) override;
  void set_handshake_classifier(HandshakeClassifier& classifier) override {
    endpoint_->set_handshake_classifier(classifier);
  }
  void send_message(ConnectionId connection, std::span<const ByteSpan> parts) override {
    endpoint_->send_message(connection, parts);
  }
  void prefetch_connection(ConnectionId connection) override {
    endpoint_->prefetch_connection(connection);
  }
  void close_connection(ConnectionId connection) override {
    endpoint_->close_connection(connection);
  }
  std::size_t get_queued_size(ConnectionId) const override { return 0; }

 private:
  // Resolves address if it is a DNS name. Returns connection.
  ConnectionId start_lookup(ConnectionId connection, const Address& address);
  UdpSocket* get_bound_socket() { return ipv4_socket_ ? ipv4_socket_.get() : ipv6_socket_.get(); }

  EventLoop& loop_;
  std::optional<SocketAddress> source_address_;
  std::shared_ptr<UdpCounters> counters_;
  UdpSocket::Receiver webrtc_receiver_;
  bool accepts_connections_;
  bool has_handler_ = false;
  std::unique_ptr<UdpSocket> ipv4_socket_;
  std::unique_ptr<UdpSocket> ipv6_socket_;
  std::shared_ptr<DatagramEndpoint> endpoint_;  // DNS lookups hold weak references.
};

}  // namespace voxcast
