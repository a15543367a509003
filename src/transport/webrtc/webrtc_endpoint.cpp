#include "transport/webrtc/webrtc_endpoint.h"

#include <unordered_map>

#include "transport/client_hash.h"
#include "transport/connection_limits.h"
#include "transport/datagram/silent_peer_gate.h"
#include "transport/proof_text.h"
#include "transport/webrtc/stun.h"
#include "transport/webrtc/webrtc_session.h"

namespace voxcast {
namespace {

constexpr Duration channel_handshake_interval = 50ms;

// The handler may close connections, so no iterator or reference is used after calling it.
class IceLiteEndpoint final : public WebRtcEndpoint {
 public:
  IceLiteEndpoint(std::shared_ptr<const DtlsContext> context, DatagramSink& sink,
                  ConnectionId first_connection_id)
      : context_(std::move(context)),
        sink_(sink),
        next_connection_(first_connection_id),
        acceptor_(*context_, sink, DtlsFraming::WebRtc) {}

  void set_handler(ConnectionHandler& handler) override { handler_ = &handler; }

  void handle_datagram(TimePoint now, const SocketAddress& source, ByteSpan datagram) override {
    silent_peer_gate_.update_time(now);
    if (!handler_ || !is_webrtc_datagram(datagram)) return;
    if (datagram[0] == stun_first_byte) {
      handle_binding_request(now, source, datagram);
    } else if (const auto entry = connections_.find(source); entry != connections_.end()) {
      handle_session_datagram(now, entry->second, datagram);
    } else if (datagram.size() <= WebRtcSession::max_received_datagram_size) {
      const auto proof = proofs_.find(source);
      acceptor_.handle_datagram(
          now, source,
          {DatagramType::Handshake, get_session_id(source), get_handshake_message_index(datagram)},
          datagram, proof == proofs_.end() ? ByteSpan() : proof->second.bytes);
    }
  }

  bool is_refusing(TimePoint now) override { return !acceptor_.classify_hello(now, {}, 0, {}); }

  void set_handshake_classifier(HandshakeClassifier& classifier) override {
    acceptor_.set_classifier(classifier);
  }

  void send_message(ConnectionId connection, std::span<const ByteSpan> parts) override {
    const auto entry = sessions_.find(connection);
    if (entry != sessions_.end() &&
        silent_peer_gate_.may_send(entry->second.get_last_receive_time(), /*is_viewer=*/true)) {
      entry->second.send_message(parts);
    }
  }

  void close_connection(ConnectionId connection) override {
    const auto entry = sessions_.extract(connection);
    if (!entry) return;
    WebRtcSession& session = entry.mapped();
    session.send_close_alert();
    connections_.erase(session.get_peer_address());
    session_quota_.release_slot(get_source_prefix(session.get_peer_address()));
  }

  void handle_timeout(TimePoint now) override {
    silent_peer_gate_.update_time(now);
    if (now >= next_handshake_time_) {
      std::erase_if(opening_connections_, [&](ConnectionId connection) {
        const auto entry = sessions_.find(connection);
        return entry == sessions_.end() || !entry->second.continue_handshake(now);
      });
      next_handshake_time_ =
          opening_connections_.empty() ? no_timeout : now + channel_handshake_interval;
    }
    for (auto& handshake : acceptor_.handle_timeout(now)) accept_session(now, std::move(handshake));
    if (now >= next_tick_time_) tick_sessions(now);
  }

  TimePoint get_next_timeout() const override {
    return std::min({next_tick_time_, next_handshake_time_, acceptor_.get_next_timeout()});
  }

  TimePoint get_next_idle_step_time() const override { return acceptor_.get_next_idle_step_time(); }

  void run_idle_step(TimePoint now) override {
    if (auto handshake = acceptor_.run_idle_step(now)) accept_session(now, *std::move(handshake));
  }

 private:
  struct StoredProof {
    Bytes bytes;
    TimePoint expiry_time;
  };

  // A proof arrives before the hello that it is for. Only valid ones are kept, which bounds them.
  void handle_binding_request(TimePoint now, const SocketAddress& source, ByteSpan request) {
    if (!acceptor_.admit_hello(now, get_source_prefix(source))) return;
    const Bytes response = make_binding_response(request, source);
    if (response.empty()) return;
    sink_.send_datagram(source, response);
    if (connections_.contains(source) || proofs_.contains(source)) return;
    Bytes proof = parse_proof(read_username_suffix(request).value_or(""));
    if (proof.empty()) return;
    const auto priority = acceptor_.classify_hello(now, source, get_session_id(source), proof);
    if (!priority || priority == HandshakePriority::Ordinary) return;
    proofs_[source] = {std::move(proof), now + transport_handshake_timeout};
    next_tick_time_ = std::min(next_tick_time_, now + transport_tick_interval);
  }

  static DatagramSessionId get_session_id(const SocketAddress& address) {
    return static_cast<DatagramSessionId>(hash_client(address));
  }

  void accept_session(TimePoint now, DtlsAcceptor::AcceptedSession handshake) {
    const SocketAddress address = handshake.parameters.peer_address;
    if (!session_quota_.acquire_slot(get_source_prefix(address))) {
      return WebRtcSession(now, std::move(handshake), sink_).send_close_alert();
    }
    const ConnectionId connection = next_connection_++;
    connections_[address] = connection;
    sessions_.try_emplace(connection, now, std::move(handshake), sink_)
        .first->second.continue_handshake(now);
    opening_connections_.push_back(connection);
    next_handshake_time_ = std::min(next_handshake_time_, now + channel_handshake_interval);
    next_tick_time_ = std::min(next_tick_time_, now + transport_tick_interval);
    handler_->handle_connected(now, connection, {.address = to_address(address)});
  }

  void handle_session_datagram(TimePoint now, ConnectionId connection, ByteSpan datagram) {
    WebRtcSession& session = sessions_.at(connection);
    const std::vector<Bytes> messages = session.handle_datagram(now, datagram);
    const bool is_closed = session.is_closed();
    for (const Bytes& message : messages) {
      if (sessions_.contains(connection)) handler_->handle_message(now, connection, message);
    }
    if (is_closed) report_closed(now, connection, make_peer_close_error());
  }

  void tick_sessions(TimePoint now) {
    std::erase_if(proofs_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
    next_tick_time_ =
        sessions_.empty() && proofs_.empty() ? no_timeout : now + transport_tick_interval;
    std::vector<ConnectionId> idle_connections;
    for (auto& [connection, session] : sessions_) {
      session.handle_tick();
      if (now - session.get_last_receive_time() >= transport_idle_timeout) {
        idle_connections.push_back(connection);
      }
    }
    for (const ConnectionId connection : idle_connections) {
      report_closed(now, connection, make_idle_timeout_error());
    }
  }

  void report_closed(TimePoint now, ConnectionId connection, const Error& reason) {
    if (!sessions_.contains(connection)) return;
    close_connection(connection);
    handler_->handle_closed(now, connection, reason);
  }

  std::shared_ptr<const DtlsContext> context_;
  DatagramSink& sink_;
  SilentPeerGate silent_peer_gate_{sink_};
  ConnectionHandler* handler_ = nullptr;
  ConnectionId next_connection_;
  DtlsAcceptor acceptor_;
  std::unordered_map<ConnectionId, WebRtcSession> sessions_;
  std::map<SocketAddress, ConnectionId> connections_;
  std::map<SocketAddress, StoredProof> proofs_;
  std::vector<ConnectionId> opening_connections_;  // Their data channel may not be open yet.
  SourceQuota session_quota_{max_session_count};
  TimePoint next_handshake_time_ = no_timeout;
  TimePoint next_tick_time_ = no_timeout;
};

}  // namespace

std::unique_ptr<WebRtcEndpoint> WebRtcEndpoint::create(std::shared_ptr<const DtlsContext> context,
                                                       DatagramSink& sink,
                                                       ConnectionId first_connection_id) {
  return std::make_unique<IceLiteEndpoint>(std::move(context), sink, first_connection_id);
}

}  // namespace voxcast
