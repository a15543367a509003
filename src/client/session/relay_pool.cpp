#include "client/session/relay_pool.h"

#include <algorithm>

namespace voxcast {
namespace {

// Keeps each handshake of an urgent search for about a second.
constexpr std::size_t max_connection_count = 28;

}  // namespace

RelayPool::RelayPool(Transport& transport, const ViewerOptions& options)
    : transport_(transport), directory_(options.relay_addresses, options.uses_web_addresses) {}

void RelayPool::open_connection(TimePoint now, KnownRelay& relay, TransportKind kind) {
  if (connections_.size() == max_connection_count) {
    // Evicts the oldest handshake first: after a link outage, the sessions will answer again.
    close_connection(*select_connection(
        [&](const RelayConnection& connection) { return &connection != primary_; },
        [](const RelayConnection& connection) { return connection.is_connected(); }));
  }
  relay.attempt_times[static_cast<std::size_t>(kind)] = now;
  connections_.push_back(std::make_unique<RelayConnection>(transport_, now, relay, kind));
}

void RelayPool::close_connection(const RelayConnection& connection) {
  if (&connection == primary_) primary_ = nullptr;
  if (KnownRelay* relay = directory_.find_relay(connection.get_relay().address)) {
    relay->retry_time = std::max(relay->retry_time, connection.get_retry_time());
  }
  transport_.close_connection(connection.get_id());
  std::erase_if(connections_, [&](const auto& owned) { return owned.get() == &connection; });
}

RelayConnection* RelayPool::find_connection(ConnectionId id) const {
  if (primary_ && primary_->get_id() == id) return primary_;
  const auto connection = std::ranges::find(connections_, id, &RelayConnection::get_id);
  return connection == connections_.end() ? nullptr : connection->get();
}

}  // namespace voxcast
