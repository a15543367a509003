#include "cluster/outbound/reverse_connector.h"

#include <algorithm>
#include <set>
#include <utility>

namespace voxcast {
namespace {

constexpr Duration offer_interval = 200ms;
// For a handshake, and for an answer to the offers. It bounds the wait of a restarted relay.
constexpr Duration offer_timeout = 800ms;

}  // namespace

ReverseConnector::ReverseConnector(Transport& transport, ConnectionHandler& handler,
                                   Address advertised_address)
    : transport_(transport),
      handler_(handler),
      advertised_address_(std::move(advertised_address)),
      targets_(advertised_address_) {}

void ReverseConnector::set_membership(TimePoint now, const Membership& membership) {
  targets_.set_membership(membership);
  update_signaling_connections(now);
}

void ReverseConnector::update_signaling_connections(TimePoint now) {
  std::map<NodeName, const NodeRecord*> new_nodes;
  for (const NodeRecord* node : targets_.list_nodes(now)) new_nodes[node->name] = node;
  std::erase_if(offers_, [&](const auto& entry) {
    const auto& [connection, offer] = entry;
    if (offer.request_id != 0) return false;
    const auto match = new_nodes.find(offer.node.name);
    if (match != new_nodes.end() && *match->second == offer.node) {
      new_nodes.erase(match);
      return false;
    }
    transport_.close_connection(connection);
    return true;
  });
  for (const auto& [name, node] : new_nodes) open_offer(now, {*node});
}

void ReverseConnector::handle_connected(TimePoint now, ConnectionId connection,
                                        const PeerInfo& peer) {
  const auto entry = offers_.find(connection);
  if (entry == offers_.end()) return handler_.handle_connected(now, connection, peer);
  if (!transport_.verify_peer_name(connection, peer, entry->second.node.name))
    return handle_closed(now, connection,
                         make_error(ErrorCode::PermissionDenied, "unexpected peer " + peer.name));
  entry->second.peer = peer;
  entry->second.peer->is_outgoing = false;
  entry->second.deadline = now + offer_timeout;
  send_offer(connection, entry->second);
}

void ReverseConnector::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  if (const auto entry = offers_.find(connection); entry != offers_.end()) {
    if (entry->second.request_id == 0) {
      if (const auto request = parse_message<ReverseRequest>(message))
        handle_request(now, connection, *request);
      return;
    }
    handler_.handle_connected(now, connection, *offers_.extract(entry).mapped().peer);
  }
  handler_.handle_message(now, connection, message);
}

void ReverseConnector::handle_closed(TimePoint now, ConnectionId connection, const Error& reason) {
  const auto entry = offers_.find(connection);
  if (entry == offers_.end()) return handler_.handle_closed(now, connection, reason);
  entry->second.deadline = now;
}

void ReverseConnector::handle_timeout(TimePoint now) {
  if (now >= next_offer_time_) repeat_offers(now);
  handler_.handle_timeout(now);
}

TimePoint ReverseConnector::get_next_timeout() const {
  return std::min(next_offer_time_, handler_.get_next_timeout());
}

void ReverseConnector::open_offer(TimePoint now, Offer offer) {
  const ConnectionId connection =
      transport_.open_connection(now, offer.node.address, TransportKind::Datagram, offer.node.role);
  offer.deadline = now + offer_timeout;
  offers_[connection] = std::move(offer);
  next_offer_time_ = std::min(next_offer_time_, now + offer_interval);
}

void ReverseConnector::send_offer(ConnectionId connection, const Offer& offer) {
  send_control_message(transport_, connection, ReverseOffer{advertised_address_, offer.request_id});
}

void ReverseConnector::handle_request(TimePoint now, ConnectionId connection,
                                      const ReverseRequest& request) {
  Offer& signaling_offer = offers_.at(connection);
  signaling_offer.deadline = now + offer_timeout;
  targets_.set_responsive(signaling_offer.node.name, true);
  if (request.request_ids.empty()) return;
  targets_.record_request(now, signaling_offer.node.name);
  std::set<std::uint64_t> pending_ids;
  for (const auto& [offered_connection, offer] : offers_) {
    if (offer.signaling_connection == connection) pending_ids.insert(offer.request_id);
  }
  for (const std::uint64_t request_id : request.request_ids) {
    if (pending_ids.size() >= ReverseRequest::max_request_count) break;
    if (request_id != 0 && pending_ids.insert(request_id).second)
      open_offer(now, {signaling_offer.node, connection, request_id});
  }
}

void ReverseConnector::repeat_offers(TimePoint now) {
  std::erase_if(offers_, [&](const auto& entry) {
    const auto& [connection, offer] = entry;
    if (now < offer.deadline) return false;
    if (offer.request_id == 0) targets_.set_responsive(offer.node.name, false);
    transport_.close_connection(connection);
    return true;
  });
  for (const auto& [connection, offer] : offers_) {
    if (offer.peer) send_offer(connection, offer);
  }
  next_offer_time_ = offers_.empty() ? no_timeout : now + offer_interval;
  update_signaling_connections(now);
}

}  // namespace voxcast
