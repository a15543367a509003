#pragma once

#include <map>

#include "protocol/outbound_messages.h"
#include "transport/transport.h"

namespace voxcast {

// Runs between the Transport of a relay or an archive node and its handler. A connection to an
// encoder whose ReverseConnector has signaled is attempted in both directions. The first handshake
// to complete is used, and the handler sees an outgoing connection in either case.
class ReverseAcceptor : public Transport, public ConnectionHandler {
 public:
  explicit ReverseAcceptor(Transport& transport) : transport_(transport) {}

  // Call before any method of ConnectionHandler.
  void set_handler(ConnectionHandler& handler) { handler_ = &handler; }

  ConnectionId open_connection(TimePoint now, const Address& address, TransportKind kind,
                               Role expected_role) override;
  void send_message(ConnectionId connection, std::span<const ByteSpan> parts) override;
  void close_connection(ConnectionId connection) override;
  std::size_t get_queued_size(ConnectionId connection) const override {
    return transport_.get_queued_size(connection);
  }
  Duration get_busy_time(TimePoint now) const override { return transport_.get_busy_time(now); }
  Duration get_cpu_time() const override { return transport_.get_cpu_time(); }
  bool verify_control_signature(std::string_view text, std::string_view signature) const override {
    return transport_.verify_control_signature(text, signature);
  }

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override;
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override;
  void handle_closed(TimePoint now, ConnectionId connection, const Error& reason) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  // Its request_id is the identifier of the outgoing handshake, which the handler keeps using.
  struct Request {
    Address address;
    TimePoint deadline;
  };

  // A connection from an encoder, unless its first message was for the handler.
  struct AcceptedConnection {
    PeerInfo peer;
    ConnectionId request_id = 0;  // Set once it has fulfilled a request.
  };

  void handle_offer(TimePoint now, ConnectionId connection, const ReverseOffer& offer);
  void send_requests(const Address& address);

  Transport& transport_;
  ConnectionHandler* handler_ = nullptr;
  std::map<ConnectionId, Request> requests_;
  std::map<ConnectionId, AcceptedConnection> accepted_connections_;
  std::map<ConnectionId, ConnectionId> connection_by_request_id_;
  std::map<Address, ConnectionId> signaling_connections_;
};

}  // namespace voxcast
