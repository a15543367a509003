#pragma once

#include <memory>
#include <vector>

#include "client/session/relay_connection.h"
#include "client/viewer_types.h"

namespace voxcast {

// Owns a viewer's connections. One active session is the primary, any other active session is a
// candidate to replace it, and the rest are standbys.
class RelayPool {
 public:
  RelayPool(Transport& transport, const ViewerOptions& options);

  // A full pool first closes another connection, never the primary.
  void open_connection(TimePoint now, KnownRelay& relay, TransportKind kind);
  // Destroys connection. Its relay is not contacted again before its retry time.
  void close_connection(const RelayConnection& connection);
  template <typename Predicate>
  void close_connections_if(Predicate should_close) {
    for (std::size_t index = connections_.size(); index-- > 0;) {
      if (should_close(*connections_[index])) close_connection(*connections_[index]);
    }
  }

  template <typename Predicate>
  int count_connections(Predicate is_match) const {
    int count = 0;
    for (const auto& connection : connections_) count += is_match(*connection) ? 1 : 0;
    return count;
  }
  // Returns the connection with the lowest get_rank() that satisfies is_match, or null. The oldest
  // wins a tie.
  template <typename Predicate, typename Projection>
  RelayConnection* select_connection(Predicate is_match, Projection get_rank) const {
    RelayConnection* best = nullptr;
    for (const auto& connection : connections_) {
      if (is_match(*connection) && (!best || get_rank(*connection) < get_rank(*best))) {
        best = connection.get();
      }
    }
    return best;
  }
  RelayConnection* find_connection(ConnectionId id) const;
  const std::vector<std::unique_ptr<RelayConnection>>& get_connections() const {
    return connections_;
  }

  // Null before the first admission, and after the primary has closed or refused the session.
  RelayConnection* get_primary() const { return primary_; }
  void set_primary(RelayConnection* connection) { primary_ = connection; }
  bool is_candidate(const RelayConnection& connection) const {
    return &connection != primary_ && connection.is_active();
  }

  RelayDirectory& get_directory() { return directory_; }
  const RelayDirectory& get_directory() const { return directory_; }

 private:
  RelayConnection* primary_ = nullptr;
  std::vector<std::unique_ptr<RelayConnection>> connections_;  // Oldest first.
  Transport& transport_;
  RelayDirectory directory_;
};

}  // namespace voxcast
