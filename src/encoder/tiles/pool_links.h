#pragma once

#include <span>
#include <vector>

#include "cluster/membership.h"
#include "transport/transport.h"

namespace voxcast {

// A base encoder's connections to the other encoders, for one stage. Destruction closes them.
class PoolLinks {
 public:
  explicit PoolLinks(Transport& transport) : transport_(transport) {}
  PoolLinks(const PoolLinks&) = delete;
  ~PoolLinks() { close_connections(); }

  void set_encoders(std::span<const NodeRecord* const> encoders);
  // Sends message to each connected encoder, and connects to those that have not answered lately.
  void send_to_all(TimePoint now, ByteSpan message);
  void close_connections();

  // Returns false for another connection.
  bool handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer);
  // Returns the peer, or nullptr for another connection.
  const NodeName* record_message(TimePoint now, ConnectionId connection);
  void handle_closed(ConnectionId connection);

 private:
  struct Link {
    NodeRecord node;
    ConnectionId connection = 0;
    bool is_connected = false;
    TimePoint reconnect_time = TimePoint::min();
  };

  Link* find_link(ConnectionId connection);

  Transport& transport_;
  std::vector<Link> links_;
};

}  // namespace voxcast
