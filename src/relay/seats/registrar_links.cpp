#include "relay/seats/registrar_links.h"

#include <algorithm>
#include <map>
#include <utility>

#include "protocol/seat_messages.h"

namespace voxcast {
namespace {

constexpr Duration response_timeout = 5 * SeatReport::interval / 2;
constexpr Duration handshake_timeout = 9 * SeatReport::interval / 10;
// While no relay answers, this many more are tried for each failed one. The small side of a
// partition of 200 relays finds its registrars in three steps.
constexpr std::size_t search_growth_factor = 4;

}  // namespace

void RegistrarLinks::set_relays(std::span<const NodeRecord* const> relays,
                                std::size_t first_index) {
  std::map<NodeName, Link> previous;
  for (Link& link : std::exchange(links_, {})) {
    if (link.connection != 0 || link.health != Health::Unknown)
      previous[link.name] = std::move(link);
  }
  for (std::size_t offset = 0; offset < relays.size(); ++offset) {
    const NodeRecord* relay = relays[(first_index + offset) % relays.size()];
    const auto match = previous.find(relay->name);
    const bool is_known = match != previous.end() && match->second.address == relay->address;
    links_.push_back(is_known ? std::move(previous.extract(match).mapped())
                              : Link{relay->name, relay->address});
  }
  for (auto& [name, link] : previous) close_link(link, Health::Unknown);
}

void RegistrarLinks::close_connections() {
  for (Link& link : links_) close_link(link, Health::Unknown);
  includes_own_relay_ = false;
}

std::vector<ConnectionId> RegistrarLinks::select_connections(TimePoint now) {
  std::vector<ConnectionId> connections;
  std::size_t selected_count = 0;
  std::size_t failed_count = 0;
  bool has_registrar = false;
  includes_own_relay_ = false;
  for (Link& link : links_) {
    if (selected_count >=
        registrar_count + (has_registrar ? 0 : search_growth_factor * failed_count)) {
      close_link(link, Health::Unknown);
      continue;
    }
    if (link.name == own_name_) {
      link.health = Health::Answering;
      includes_own_relay_ = true;
    } else {
      if (now >= link.failure_time) close_link(link, Health::Failed);
      if (link.connection == 0) {
        link.connection =
            transport_.open_connection(now, link.address, TransportKind::Datagram, Role::Relay);
      }
      link.failure_time = std::min(
          link.failure_time, now + (link.is_connected ? response_timeout : handshake_timeout));
      if (link.is_connected) connections.push_back(link.connection);
    }
    ++(link.health == Health::Failed ? failed_count : selected_count);
    has_registrar |= link.health == Health::Answering;
  }
  return connections;
}

bool RegistrarLinks::handle_connected(ConnectionId connection, const PeerInfo& peer) {
  Link* link = find_link(connection);
  if (link == nullptr) return false;
  if (!transport_.verify_peer_name(connection, peer, link->name)) return handle_closed(connection);
  link->is_connected = true;
  link->failure_time = no_timeout;
  return true;
}

bool RegistrarLinks::handle_response(ConnectionId connection) {
  Link* link = find_link(connection);
  if (link == nullptr) return false;
  link->health = Health::Answering;
  link->failure_time = no_timeout;
  return true;
}

bool RegistrarLinks::handle_closed(ConnectionId connection) {
  Link* link = find_link(connection);
  if (link == nullptr) return false;
  link->connection = 0;
  link->is_connected = false;
  return true;
}

RegistrarLinks::Link* RegistrarLinks::find_link(ConnectionId connection) {
  const auto match = std::ranges::find(links_, connection, &Link::connection);
  return match == links_.end() ? nullptr : &*match;
}

void RegistrarLinks::close_link(Link& link, Health health) {
  if (link.connection != 0) transport_.close_connection(std::exchange(link.connection, 0));
  link.is_connected = false;
  link.health = health;
  link.failure_time = no_timeout;
}

}  // namespace voxcast
