#include "cluster/outbound/reverse_acceptor.h"

#include <algorithm>

#include "transport/connection_limits.h"

namespace voxcast {

ConnectionId ReverseAcceptor::open_connection(TimePoint now, const Address& address,
                                              TransportKind kind, Role expected_role) {
  const ConnectionId connection = transport_.open_connection(now, address, kind, expected_role);
  if (kind == TransportKind::Datagram && expected_role == Role::Encoder) {
    requests_[connection] = {address, now + transport_handshake_timeout};
    send_requests(address);
  }
  return connection;
}

void ReverseAcceptor::send_message(ConnectionId connection, std::span<const ByteSpan> parts) {
  const auto entry = connection_by_request_id_.find(connection);
  transport_.send_message(entry == connection_by_request_id_.end() ? connection : entry->second,
                          parts);
}

void ReverseAcceptor::close_connection(ConnectionId connection) {
  requests_.erase(connection);
  if (const auto entry = connection_by_request_id_.extract(connection)) connection = entry.mapped();
  accepted_connections_.erase(connection);
  transport_.close_connection(connection);
}

void ReverseAcceptor::handle_connected(TimePoint now, ConnectionId connection,
                                       const PeerInfo& peer) {
  if (!peer.is_outgoing && peer.role == Role::Encoder && peer.kind == TransportKind::Datagram) {
    accepted_connections_[connection] = {peer};
    return;
  }
  requests_.erase(connection);
  handler_->handle_connected(now, connection, peer);
}

void ReverseAcceptor::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  const auto entry = accepted_connections_.find(connection);
  if (entry == accepted_connections_.end()) {
    handler_->handle_message(now, connection, message);
  } else if (const auto offer = parse_message<ReverseOffer>(message)) {
    if (entry->second.request_id == 0) handle_offer(now, connection, *offer);
  } else if (entry->second.request_id != 0) {
    handler_->handle_message(now, entry->second.request_id, message);
  } else {
    handler_->handle_connected(now, connection, accepted_connections_.extract(entry).mapped().peer);
    handler_->handle_message(now, connection, message);
  }
}

void ReverseAcceptor::handle_closed(TimePoint now, ConnectionId connection, const Error& reason) {
  if (const auto accepted = accepted_connections_.extract(connection)) {
    std::erase_if(signaling_connections_,
                  [&](const auto& entry) { return entry.second == connection; });
    connection = accepted.mapped().request_id;
    if (connection_by_request_id_.erase(connection) == 0) return;
  } else if (const auto request = requests_.find(connection); request != requests_.end()) {
    // The outgoing handshake fails at once if the encoder's name resolves only in the venue.
    if (signaling_connections_.contains(request->second.address)) return;
    requests_.erase(request);
  }
  handler_->handle_closed(now, connection, reason);
}

void ReverseAcceptor::handle_timeout(TimePoint now) {
  const auto has_expired = [now](const auto& entry) { return now >= entry.second.deadline; };
  for (auto entry = std::ranges::find_if(requests_, has_expired); entry != requests_.end();
       entry = std::ranges::find_if(requests_, has_expired)) {
    const auto [connection, request] = *entry;
    close_connection(connection);
    handler_->handle_closed(now, connection,
                            make_error(ErrorCode::Timeout, format_address(request.address) +
                                                               ": the DTLS handshake timed out"));
  }
  handler_->handle_timeout(now);
}

TimePoint ReverseAcceptor::get_next_timeout() const {
  TimePoint timeout = handler_->get_next_timeout();
  for (const auto& [connection, request] : requests_) timeout = std::min(timeout, request.deadline);
  return timeout;
}

void ReverseAcceptor::handle_offer(TimePoint now, ConnectionId connection,
                                   const ReverseOffer& offer) {
  if (offer.request_id == 0) {
    signaling_connections_[offer.address] = connection;
    return send_requests(offer.address);
  }
  const auto request = requests_.find(offer.request_id);
  if (request == requests_.end() || request->second.address != offer.address)
    return close_connection(connection);
  close_connection(offer.request_id);
  connection_by_request_id_[offer.request_id] = connection;
  AcceptedConnection& accepted = accepted_connections_.at(connection);
  accepted.request_id = offer.request_id;
  handler_->handle_connected(now, offer.request_id,
                             {.is_outgoing = true,
                              .role = Role::Encoder,
                              .name = accepted.peer.name,
                              .address = offer.address});
}

void ReverseAcceptor::send_requests(const Address& address) {
  const auto signaling = signaling_connections_.find(address);
  if (signaling == signaling_connections_.end()) return;
  ReverseRequest message;
  for (const auto& [request_id, request] : requests_) {
    if (request.address == address &&
        message.request_ids.size() < ReverseRequest::max_request_count)
      message.request_ids.push_back(request_id);
  }
  send_control_message(transport_, signaling->second, message);
}

}  // namespace voxcast
