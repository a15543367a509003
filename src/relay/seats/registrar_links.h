#pragma once

#include <span>

#include "cluster/membership.h"
#include "transport/transport.h"

namespace voxcast {

// A relay's connections to its registrars: the best-ranked relays that answer. Relays that can
// reach each other therefore share registrars, without an election.
class RegistrarLinks {
 public:
  static constexpr std::size_t registrar_count = 3;
  static constexpr std::string_view rank_key = "*seats";

  RegistrarLinks(Transport& transport, NodeName own_name)
      : transport_(transport), own_name_(std::move(own_name)) {}

  // relays are ranked by rank_key. The search starts at first_index, and wraps around.
  void set_relays(std::span<const NodeRecord* const> relays, std::size_t first_index);
  void close_connections();
  // As of the last selection.
  bool includes_own_relay() const { return includes_own_relay_; }
  // Replaces failed registrars. Returns the connections on which to send a report now.
  std::vector<ConnectionId> select_connections(TimePoint now);

  // Each returns true if connection is one of this object's.
  bool handle_connected(ConnectionId connection, const PeerInfo& peer);
  bool handle_response(ConnectionId connection);
  bool handle_closed(ConnectionId connection);

 private:
  enum class Health : std::uint8_t { Unknown, Answering, Failed };

  struct Link {
    NodeName name;
    Address address;
    ConnectionId connection = 0;
    bool is_connected = false;
    Health health = Health::Unknown;
    TimePoint failure_time = no_timeout;  // Unless the relay answers before.
  };

  Link* find_link(ConnectionId connection);
  void close_link(Link& link, Health health);

  Transport& transport_;
  NodeName own_name_;
  std::vector<Link> links_;  // To every relay, in rank order.
  bool includes_own_relay_ = false;
};

}  // namespace voxcast
