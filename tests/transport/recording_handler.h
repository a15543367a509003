#pragma once

#include <map>
#include <string>
#include <vector>

#include "security/handshake_proof.h"
#include "transport/transport.h"

namespace voxcast {

struct RecordingHandler : ConnectionHandler {
  void handle_connected(TimePoint, ConnectionId connection, const PeerInfo& peer) override {
    peers[connection] = peer;
    last_connection = connection;
  }
  void handle_message(TimePoint, ConnectionId, ByteSpan message) override {
    messages.emplace_back(as_string_view(message));
  }
  void handle_closed(TimePoint, ConnectionId connection, const Error& reason) override {
    peers.erase(connection);
    close_reasons.push_back(reason);
  }
  void handle_refused(TimePoint, ConnectionId, Duration retry_delay) override {
    retry_delays.push_back(retry_delay);
  }
  void handle_timeout(TimePoint) override {}
  TimePoint get_next_timeout() const override { return no_timeout; }

  std::map<ConnectionId, PeerInfo> peers;
  ConnectionId last_connection = 0;
  std::vector<std::string> messages;
  std::vector<Error> close_reasons;
  std::vector<Duration> retry_delays;  // Of refused handshakes.
};

// Makes the handshakes with a proof of its claim urgent.
struct ScriptedClassifier : HandshakeClassifier {
  std::optional<HandshakePriority> classify_handshake(TimePoint, ByteSpan proof,
                                                      std::uint64_t) override {
    if (verify_handshake_proof(proof, claim.key)) return HandshakePriority::Urgent;
    return refuses_others ? std::nullopt : std::optional(HandshakePriority::Ordinary);
  }

  HandshakeClaim claim{Bytes(40, 7), "key"};
  bool refuses_others = true;
};

}  // namespace voxcast
