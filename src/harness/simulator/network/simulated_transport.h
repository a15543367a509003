#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "harness/scenario/viewer/viewer_environment.h"
#include "harness/simulator/network/simulated_acceptor.h"

namespace voxcast::simulation {

// Answers a TCP segment that no connection or listener takes; ignores a datagram.
void send_reset(Endpoint& endpoint, const Packet& packet);

// Models the packets and timing of the real transports, without cryptography: handshakes with their
// retransmissions, keepalives, idle timeouts and address validation. A WebSocket connection, which
// only nodes at the stage use, stalls during a partition and retries with TCP's backoff.
class SimulatedTransport : public ViewerEndpoint {
 public:
  explicit SimulatedTransport(Endpoint& endpoint);

  // Without a handler, no connection is accepted.
  void set_handler(ConnectionHandler& handler) { handler_ = &handler; }
  void handle_packet(const Packet& packet);
  // As in SimulatedAcceptor.
  void handle_timeout(TimePoint now) {
    if (get_next_timeout() <= now) acceptor_->handle_timeout(now);
  }
  TimePoint get_next_timeout() const {
    return acceptor_ ? acceptor_->get_next_timeout() : no_timeout;
  }
  // Does what the operating system does for a killed process.
  void reset_streams();

  ConnectionId open_connection(TimePoint now, const Address& address, TransportKind kind,
                               Role expected_role) override;
  ConnectionId open_relay_connection(TimePoint now, const Address& address, TransportKind kind,
                                     const HandshakeClaim& claim) override;
  void set_handshake_classifier(HandshakeClassifier& classifier) override {
    acceptor_->set_classifier(classifier);
  }
  void send_message(ConnectionId id, std::span<const ByteSpan> parts) override;
  void close_connection(ConnectionId id) override;
  std::size_t get_queued_size(ConnectionId id) const override;
  Duration get_busy_time(TimePoint) const override {
    return endpoint_.machine.get_busy_time() - get_idle_step_time();
  }
  Duration get_cpu_time() const override {
    return endpoint_.machine.get_cpu_time() - get_idle_step_time();
  }
  void discard_connections() override { connections_.clear(); }
  void change_address() override { ++endpoint_.port; }

 private:
  struct Connection {
    ConnectionId id = 0;
    Endpoint* peer = nullptr;  // Null if no node of the expected role has the address.
    ConnectionId peer_id = 0;
    std::uint16_t peer_port = 0;
    TransportKind kind = TransportKind::Datagram;
    bool is_connected = false;
    std::uint8_t handshake_step = 0;
    RunTime last_receive_time{};
    RunTime last_send_time{};
    RunTime last_arrival_time = -infinite_run_time;  // Of a stream's packets, at the peer.
    Bytes proof;                                     // Until it is connected.
  };

  using ClientKey = std::pair<Endpoint*, ConnectionId>;

  Duration get_idle_step_time() const { return acceptor_ ? acceptor_->get_idle_step_time() : 0us; }
  Connection* find_connection(ConnectionId id);
  Connection* find_destination(const Packet& packet);
  void remove_connection(const Connection& connection);
  void fail_connection(ConnectionId id, ErrorCode code, std::string_view reason);
  static std::unique_ptr<Packet> make_packet(const Connection& connection, PacketType type);
  void send_packet(Connection& connection, std::unique_ptr<Packet> packet);
  void send_in_order(Connection& connection, std::unique_ptr<Packet> packet);
  void send_datagram(Connection& connection, std::span<const ByteSpan> parts, std::uint32_t size);
  Packet* find_open_burst(const Connection& connection, RunTime time) const;
  bool is_stream_blocked(const Connection& connection) const;
  void retransmit_stream(ConnectionId id, Duration timeout);

  ConnectionId start_handshake(const Address& address, TransportKind kind, Role expected_role,
                               Bytes proof);
  void send_handshake_request(ConnectionId id, int step, Duration flight_age);
  void handle_handshake_request(const Packet& packet);
  void answer_handshake_request(const Packet& packet, HandshakeAnswer answer);
  void handle_handshake_response(Connection& connection, const Packet& packet);
  void report_connected(const Connection& connection, bool is_outgoing);
  void handle_session_packet(Connection& connection, const Packet& packet);
  void deliver_message(ConnectionId id, const Packet& packet);
  void handle_tick();

  Endpoint& endpoint_;
  std::unique_ptr<SimulatedAcceptor> acceptor_;  // Null for a viewer.
  ConnectionHandler* handler_ = nullptr;
  boost::unordered_flat_map<ConnectionId, Connection> connections_;
  ConnectionId last_id_;  // Identifiers are unique across the endpoint's runs.
  std::map<ClientKey, ConnectionId> accepted_ids_;  // Never iterated.
  std::map<ConnectionId, std::vector<std::unique_ptr<Packet>>> stalled_packets_;
};

}  // namespace voxcast::simulation
