#pragma once

#include <map>

#include "transport/transport.h"

namespace voxcast {

// The peers that run 0.1.0, which signs no forwarded call. That is learned on the signaling
// connections, which are authenticated from end to end, so a control node cannot claim it.
class UnsignedPeers {
 public:
  // A later release adds a signing notice to each offer or answer.
  void handle_signaling_message(const NodeName& name, ConnectionId connection, bool is_notice) {
    Peer& peer = peers_[name];
    if (is_notice) peer = {.notice_connection = connection};
    if (connection != peer.notice_connection && peer.message_count < min_message_count)
      ++peer.message_count;
  }

  bool contains_peer(const NodeName& name) const {
    return peers_.contains(name) && peers_.at(name).message_count == min_message_count;
  }

 private:
  static constexpr int min_message_count = 10;

  struct Peer {
    ConnectionId notice_connection = 0;  // That of the last notice.
    int message_count = 0;               // On other connections since then.
  };

  std::map<NodeName, Peer> peers_;
};

}  // namespace voxcast
