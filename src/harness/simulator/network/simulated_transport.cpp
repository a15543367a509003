#include "harness/simulator/network/simulated_transport.h"

#include "protocol/message_type.h"
#include "security/handshake_proof.h"
#include "transport/connection_limits.h"

namespace voxcast::simulation {
namespace {

struct FlightSizes {
  std::uint32_t request_size;
  std::uint32_t response_size;
};
constexpr FlightSizes flight_sizes[Complete] = {{padded_hello_size, 90}, {210, 900}, {200, 80}};

std::unique_ptr<Packet> make_reply(const Packet& request, PacketType type) {
  auto reply = std::make_unique<Packet>();
  reply->destination = request.source;
  reply->destination_connection = request.source_connection;
  reply->destination_port = request.source_port;
  reply->kind = request.kind;
  reply->type = type;
  reply->datagrams.push_back({.size = datagram_overhead_size});
  return reply;
}

}  // namespace

void send_reset(Endpoint& endpoint, const Packet& packet) {
  if (packet.kind == TransportKind::WebSocket && packet.type != PacketType::Close) {
    endpoint.send_packet(make_reply(packet, PacketType::Close));
  }
}

SimulatedTransport::SimulatedTransport(Endpoint& endpoint)
    : endpoint_(endpoint), last_id_(ConnectionId{endpoint.get_run_index()} << 32) {
  if (endpoint.identity.role != Role::Viewer) {
    acceptor_ = std::make_unique<SimulatedAcceptor>(
        endpoint, std::bind_front(&SimulatedTransport::answer_handshake_request, this));
  }
  endpoint_.schedule_task(transport_tick_interval, [this] { handle_tick(); });
}

ConnectionId SimulatedTransport::open_connection(TimePoint /*now*/, const Address& address,
                                                 TransportKind kind, Role expected_role) {
  return start_handshake(address, kind, expected_role, {});
}

ConnectionId SimulatedTransport::open_relay_connection(TimePoint /*now*/, const Address& address,
                                                       TransportKind kind,
                                                       const HandshakeClaim& claim) {
  return start_handshake(address, kind, Role::Relay, make_handshake_proof(claim.text, claim.key));
}

ConnectionId SimulatedTransport::start_handshake(const Address& address, TransportKind kind,
                                                 Role expected_role, Bytes proof) {
  const auto listener = endpoint_.fabric.listeners.find(address);
  const bool has_peer = listener != endpoint_.fabric.listeners.end() &&
                        listener->second->identity.role == expected_role;
  const ConnectionId id = ++last_id_;
  connections_[id] = {.id = id,
                      .peer = has_peer ? listener->second : nullptr,
                      .kind = kind,
                      .proof = std::move(proof)};
  if (has_peer) send_handshake_request(id, Hello, 0ms);
  endpoint_.schedule_task(transport_handshake_timeout, [this, id] {
    const Connection* connection = find_connection(id);
    if (connection && connection->handshake_step != Complete) {
      fail_connection(id, ErrorCode::Timeout, "the handshake timed out");
    }
  });
  return id;
}

void SimulatedTransport::send_message(ConnectionId id, std::span<const ByteSpan> parts) {
  Connection* connection = find_connection(id);
  if (!connection || !connection->is_connected || parts.empty()) return;
  std::uint32_t size = datagram_overhead_size;
  for (const ByteSpan part : parts) size += part.size();
  if (connection->kind == TransportKind::Datagram) {
    if (size > max_datagram_size) return;
    if (endpoint_.identity.role != Role::Viewer &&
        connection->peer->identity.role != Role::Viewer) {
      const bool is_media = is_media_message(get_message_type(parts[0]));
      (is_media ? endpoint_.counters.backbone_size : endpoint_.counters.control_size) += size;
    }
    return send_datagram(*connection, parts, size);
  }
  std::unique_ptr<Packet> packet = make_packet(*connection, PacketType::Message);
  packet->datagrams.front().size = size;
  for (const ByteSpan part : parts) packet->messages.append_bytes(part);
  send_packet(*connection, std::move(packet));
}

void SimulatedTransport::send_datagram(Connection& connection, std::span<const ByteSpan> parts,
                                       std::uint32_t size) {
  connection.last_send_time = endpoint_.machine.get_time();
  const std::optional<RunTime> time = endpoint_.route_datagram(*connection.peer, size);
  if (!time) return;
  Packet* burst = find_open_burst(connection, *time);
  if (burst) {
    burst->datagrams.push_back({*time, size, burst->messages.get_end()});
  } else {
    std::unique_ptr<Packet> packet = make_packet(connection, PacketType::Message);
    packet->datagrams.front().size = size;
    burst = packet.get();
    endpoint_.post_packet(std::move(packet), *time);
  }
  for (const ByteSpan part : parts) burst->messages.append_bytes(part);
}

Packet* SimulatedTransport::find_open_burst(const Connection& connection, RunTime time) const {
  Packet* burst = endpoint_.get_open_burst();
  // A burst crosses an access link at once, so its duration bounds how long it can delay another.
  if (!burst || burst->source_connection != connection.id || burst->type != PacketType::Message ||
      burst->destination_port != connection.peer_port || endpoint_.identity.role == Role::Viewer ||
      burst->datagrams.size() == Packet::max_burst_length ||
      time - burst->datagrams.front().time > min_host_delay) {
    return nullptr;
  }
  return burst;
}

void SimulatedTransport::close_connection(ConnectionId id) {
  Connection* connection = find_connection(id);
  if (!connection) return;
  if (connection->is_connected) {
    send_packet(*connection, make_packet(*connection, PacketType::Close));
  }
  remove_connection(*connection);
}

std::size_t SimulatedTransport::get_queued_size(ConnectionId id) const {
  std::size_t size = 0;
  if (const auto entry = stalled_packets_.find(id); entry != stalled_packets_.end()) {
    for (const auto& packet : entry->second) size += packet->messages.get_size();
  }
  return size;
}

void SimulatedTransport::reset_streams() {
  for (auto& [id, connection] : connections_) {
    if (connection.is_connected && connection.kind == TransportKind::WebSocket) {
      send_packet(connection, make_packet(connection, PacketType::Close));
    }
  }
}

SimulatedTransport::Connection* SimulatedTransport::find_connection(ConnectionId id) {
  const auto entry = connections_.find(id);
  return entry == connections_.end() ? nullptr : &entry->second;
}

// A client learns the server's identifier only when its handshake is complete.
SimulatedTransport::Connection* SimulatedTransport::find_destination(const Packet& packet) {
  if (packet.destination_connection != 0) return find_connection(packet.destination_connection);
  const auto entry = accepted_ids_.find({packet.source, packet.source_connection});
  return entry == accepted_ids_.end() ? nullptr : find_connection(entry->second);
}

void SimulatedTransport::remove_connection(const Connection& connection) {
  const ConnectionId id = connection.id;
  accepted_ids_.erase({connection.peer, connection.peer_id});
  stalled_packets_.erase(id);
  connections_.erase(id);
}

void SimulatedTransport::fail_connection(ConnectionId id, ErrorCode code, std::string_view reason) {
  const Connection* connection = find_connection(id);
  if (!connection) return;
  remove_connection(*connection);
  handler_->handle_closed(endpoint_.machine.get_local_time(), id,
                          make_error(code, std::string(reason)));
}

std::unique_ptr<Packet> SimulatedTransport::make_packet(const Connection& connection,
                                                        PacketType type) {
  auto packet = std::make_unique_for_overwrite<Packet>();
  packet->destination = connection.peer;
  packet->source_connection = connection.id;
  packet->destination_connection = connection.peer_id;
  packet->destination_port = connection.peer_port;
  packet->kind = connection.kind;
  packet->type = type;
  packet->datagrams.push_back({.size = datagram_overhead_size});
  return packet;
}

void SimulatedTransport::send_packet(Connection& connection, std::unique_ptr<Packet> packet) {
  if (endpoint_.is_stopping()) return;  // At the end of a run, the peer may be destroyed already.
  connection.last_send_time = endpoint_.machine.get_time();
  if (connection.kind == TransportKind::Datagram) return endpoint_.send_packet(std::move(packet));
  if (!stalled_packets_.contains(connection.id) && !is_stream_blocked(connection))
    return send_in_order(connection, std::move(packet));
  std::vector<std::unique_ptr<Packet>>& packets = stalled_packets_[connection.id];
  if (packets.empty()) retransmit_stream(connection.id, tcp_retransmission_timeout);
  packets.push_back(std::move(packet));
}

// A stream stays in order when a node_delay ends.
void SimulatedTransport::send_in_order(Connection& connection, std::unique_ptr<Packet> packet) {
  const std::optional<RunTime> time =
      endpoint_.route_datagram(*packet->destination, packet->datagrams.front().size);
  if (!time) return;
  connection.last_arrival_time = std::max(connection.last_arrival_time, *time);
  endpoint_.post_packet(std::move(packet), connection.last_arrival_time);
}

bool SimulatedTransport::is_stream_blocked(const Connection& connection) const {
  return !endpoint_.can_reach(*connection.peer) || !connection.peer->can_reach(endpoint_);
}

void SimulatedTransport::retransmit_stream(ConnectionId id, Duration timeout) {
  endpoint_.schedule_task(timeout, [=, this] {
    Connection* connection = find_connection(id);
    if (!connection) return;
    if (is_stream_blocked(*connection)) return retransmit_stream(id, 2 * timeout);
    for (auto& packet : stalled_packets_[id]) send_in_order(*connection, std::move(packet));
    stalled_packets_.erase(id);
  });
}

void SimulatedTransport::handle_packet(const Packet& packet) {
  if (!handler_ || packet.destination_port != endpoint_.port) return;
  ++endpoint_.counters.received_packet_count;
  endpoint_.machine.charge_operation(packet.source->identity.role == Role::Viewer
                                         ? CpuOperation::ViewerDatagramReceived
                                         : CpuOperation::NodeDatagramReceived);
  if (packet.type == PacketType::HandshakeRequest) return handle_handshake_request(packet);
  Connection* connection = find_destination(packet);
  if (!connection) return send_reset(endpoint_, packet);
  connection->last_receive_time = endpoint_.machine.get_time();
  if (packet.type == PacketType::Close) {
    fail_connection(connection->id, ErrorCode::Unavailable, "the peer closed the connection");
  } else if (packet.type == PacketType::HandshakeResponse) {
    handle_handshake_response(*connection, packet);
  } else if (packet.type == PacketType::HandshakeRefusal) {
    if (connection->is_connected) return;
    remove_connection(*connection);
    handler_->handle_refused(endpoint_.machine.get_local_time(), packet.destination_connection,
                             handshake_retry_delay);
  } else if (connection->is_connected) {
    handle_session_packet(*connection, packet);
  }
}

void SimulatedTransport::send_handshake_request(ConnectionId id, int step, Duration flight_age) {
  const Connection* connection = find_connection(id);
  if (!connection || connection->handshake_step != step) return;
  std::unique_ptr<Packet> packet = make_packet(*connection, PacketType::HandshakeRequest);
  packet->handshake_step = step;
  packet->proof = connection->proof;
  packet->datagrams.front().size = flight_sizes[step].request_size;
  endpoint_.send_packet(std::move(packet));
  const std::size_t handshake_count = std::ranges::count_if(
      connections_, [](const auto& entry) { return entry.second.handshake_step != Complete; });
  const Duration timeout = connection->kind == TransportKind::WebSocket
                               ? tcp_connect_timeout + flight_age  // Doubles.
                               : get_retransmission_interval(flight_age, handshake_count);
  endpoint_.schedule_task(timeout,
                          [=, this] { send_handshake_request(id, step, flight_age + timeout); });
}

void SimulatedTransport::handle_handshake_request(const Packet& packet) {
  if (packet.kind == TransportKind::Datagram && !find_destination(packet))
    return acceptor_->handle_request(endpoint_.machine.get_local_time(), packet);
  if (packet.kind == TransportKind::WebSocket && packet.handshake_step != Hello &&
      !find_destination(packet)) {
    endpoint_.machine.charge_operation(packet.handshake_step == CookieHello
                                           ? CpuOperation::ServerFlight
                                           : CpuOperation::HandshakeCompleted);
  }
  answer_handshake_request(packet, HandshakeAnswer::Regular);
}

void SimulatedTransport::answer_handshake_request(const Packet& packet, HandshakeAnswer answer) {
  if (answer == HandshakeAnswer::Refusal)
    return endpoint_.send_packet(make_reply(packet, PacketType::HandshakeRefusal));
  std::unique_ptr<Packet> reply = make_reply(packet, PacketType::HandshakeResponse);
  reply->handshake_step = packet.handshake_step;
  reply->skips_cookie = answer == HandshakeAnswer::WithoutCookie;
  reply->datagrams.front().size =
      flight_sizes[reply->skips_cookie ? CookieHello : packet.handshake_step].response_size;
  if (packet.handshake_step != Finished) return endpoint_.send_packet(std::move(reply));

  const ClientKey client{packet.source, packet.source_connection};
  const auto [entry, is_new] = accepted_ids_.try_emplace(client, last_id_ + 1);
  reply->source_connection = entry->second;
  endpoint_.send_packet(std::move(reply));
  if (!is_new) return;
  const ConnectionId id = ++last_id_;
  connections_[id] = {.id = id,
                      .peer = packet.source,
                      .peer_id = packet.source_connection,
                      .peer_port = packet.source_port,
                      .kind = packet.kind,
                      .is_connected = true,
                      .handshake_step = Complete,
                      .last_receive_time = endpoint_.machine.get_time()};
  report_connected(connections_[id], false);
}

void SimulatedTransport::handle_handshake_response(Connection& connection, const Packet& packet) {
  if (packet.handshake_step != connection.handshake_step) return;
  connection.handshake_step = packet.skips_cookie ? Finished : packet.handshake_step + 1;
  connection.peer_id = packet.source_connection;
  if (connection.handshake_step != Complete) {
    send_handshake_request(connection.id, connection.handshake_step, 0ms);
  }
  const HandshakeStep connected_step =
      connection.kind == TransportKind::Datagram ? Finished : Complete;
  if (connection.handshake_step != connected_step) return;
  connection.is_connected = true;
  connection.proof = Bytes();
  report_connected(connection, true);
}

void SimulatedTransport::report_connected(const Connection& connection, bool is_outgoing) {
  const EndpointIdentity& peer = connection.peer->identity;
  handler_->handle_connected(endpoint_.machine.get_local_time(), connection.id,
                             {.kind = connection.kind,
                              .is_outgoing = is_outgoing,
                              .role = peer.role,
                              .name = peer.role == Role::Viewer ? NodeName() : peer.name,
                              .address = get_simulated_address(peer.name)});
}

void SimulatedTransport::handle_session_packet(Connection& connection, const Packet& packet) {
  if (std::exchange(connection.handshake_step, Complete) != Complete)
    connection.peer_id = packet.source_connection;
  if (packet.type == PacketType::PathChallenge) {
    send_packet(connection, make_packet(connection, PacketType::PathResponse));
  } else if (packet.type == PacketType::PathResponse) {
    connection.peer_port = std::max(connection.peer_port, packet.source_port);
  } else if (packet.source_port > connection.peer_port) {
    endpoint_.send_packet(make_reply(packet, PacketType::PathChallenge));
  }
  if (packet.type == PacketType::Message) deliver_message(connection.id, packet);
}

void SimulatedTransport::deliver_message(ConnectionId id, const Packet& packet) {
  const Packet::Datagram& datagram = packet.datagrams[packet.delivered_count];
  boost::container::small_vector<std::uint8_t, max_datagram_size> buffer(
      datagram.size - datagram_overhead_size, boost::container::default_init);
  const MutableByteSpan message(buffer.data(), buffer.size());
  packet.messages.copy_to(datagram.message_begin, message);
  if (endpoint_.identity.role == Role::Encoder && packet.kind == TransportKind::Datagram) {
    endpoint_.counters.keyframe_request_count += may_request_keyframe(get_message_type(message));
  }
  if (endpoint_.machine.is_metered() && get_message_type(message) == MessageType::SeatReport) {
    endpoint_.machine.charge_operation(CpuOperation::SeatReportByte, message.size());
  }
  handler_->handle_message(endpoint_.machine.get_local_time(), id, message);
}

void SimulatedTransport::handle_tick() {
  const RunTime now = endpoint_.machine.get_time();
  std::vector<ConnectionId> idle_ids;
  for (auto& [id, connection] : connections_) {
    if (!connection.is_connected) continue;
    if (now - connection.last_receive_time >= transport_idle_timeout) {
      idle_ids.push_back(id);
    } else if (now - connection.last_send_time >= keepalive_tick_count * transport_tick_interval) {
      send_packet(connection, make_packet(connection, PacketType::Keepalive));
    }
  }
  for (const ConnectionId id : idle_ids) {
    fail_connection(id, ErrorCode::Timeout, "the peer is silent");
  }
  endpoint_.schedule_task(transport_tick_interval, [this] { handle_tick(); });
}

}  // namespace voxcast::simulation
