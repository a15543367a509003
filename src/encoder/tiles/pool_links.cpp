#include "encoder/tiles/pool_links.h"

#include <algorithm>
#include <utility>

namespace voxcast {
namespace {

// A restarted encoder is silent on its old connection.
constexpr Duration link_timeout = 600ms;

}  // namespace

void PoolLinks::set_encoders(std::span<const NodeRecord* const> encoders) {
  std::vector<Link> previous = std::exchange(links_, {});
  for (const NodeRecord* node : encoders) {
    const auto existing = std::ranges::find(previous, *node, &Link::node);
    links_.push_back(existing == previous.end() ? Link{*node} : std::exchange(*existing, {}));
  }
  for (const Link& link : previous) transport_.close_connection(link.connection);
}

void PoolLinks::send_to_all(TimePoint now, ByteSpan message) {
  for (Link& link : links_) {
    if (link.is_connected) transport_.send_bytes(link.connection, message);
    if (now < link.reconnect_time) continue;
    transport_.close_connection(link.connection);
    link.connection =
        transport_.open_connection(now, link.node.address, TransportKind::Datagram, Role::Encoder);
    link.is_connected = false;
    link.reconnect_time = now + link_timeout;
  }
}

void PoolLinks::close_connections() {
  for (Link& link : links_) {
    if (link.connection == 0) continue;
    transport_.close_connection(link.connection);
    link = {std::move(link.node)};
  }
}

bool PoolLinks::handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) {
  Link* link = find_link(connection);
  if (link == nullptr) return false;
  link->is_connected = transport_.verify_peer_name(connection, peer, link->node.name);
  link->reconnect_time = now + link_timeout;
  return true;
}

const NodeName* PoolLinks::record_message(TimePoint now, ConnectionId connection) {
  Link* link = find_link(connection);
  if (link == nullptr) return nullptr;
  link->reconnect_time = now + link_timeout;
  return &link->node.name;
}

void PoolLinks::handle_closed(ConnectionId connection) {
  if (Link* link = find_link(connection)) link->is_connected = false;
}

PoolLinks::Link* PoolLinks::find_link(ConnectionId connection) {
  const auto match = std::ranges::find(links_, connection, &Link::connection);
  return match == links_.end() ? nullptr : &*match;
}

}  // namespace voxcast
