#include "relay/relay_node.h"

namespace voxcast {

RelayNode::RelayNode(Transport& transport, const AccessVerifier& verifier,
                     const RelayOptions& options, RelayBackbone::UpdateCallback forward_update,
                     Transport* backbone_transport)
    : budget_(options.admission, options.name),
      backbone_(backbone_transport ? *backbone_transport : transport, budget_, options,
                [this, forward_update = std::move(forward_update)](TimePoint now,
                                                                   const ShardUpdate& update) {
                  if (forward_update) forward_update(now, update);
                  shard_.handle_update(now, update);
                }),
      shard_(transport, verifier, budget_, options, 0,
             [this](TimePoint now, const ShardReport& report) {
               backbone_.handle_report(now, report);
             }) {}

void RelayNode::handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) {
  get_handler(peer.role == Role::Viewer).handle_connected(now, connection, peer);
}

void RelayNode::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  get_handler(shard_.has_connection(connection)).handle_message(now, connection, message);
}

void RelayNode::handle_closed(TimePoint now, ConnectionId connection, const Error& reason) {
  get_handler(shard_.has_connection(connection)).handle_closed(now, connection, reason);
}

void RelayNode::handle_timeout(TimePoint now) {
  // Each part can give the other work that is due at once: a released frame, or a report.
  backbone_.handle_timeout(now);
  shard_.handle_timeout(now);
  backbone_.handle_timeout(now);
}

TimePoint RelayNode::get_next_timeout() const {
  return std::min(backbone_.get_next_timeout(), shard_.get_next_timeout());
}

ConnectionHandler& RelayNode::get_handler(bool is_viewer) {
  if (is_viewer) return shard_;
  return backbone_;
}

}  // namespace voxcast
