#include "transport/datagram/datagram_endpoint.h"

#include <map>

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/prefetch.h"
#include "core/random.h"
#include "security/handshake_proof.h"
#include "transport/connection_limits.h"
#include "transport/datagram/dtls_acceptor.h"
#include "transport/datagram/dtls_connector.h"
#include "transport/datagram/silent_peer_gate.h"

namespace voxcast {
namespace {

// Clients choose session ids, and could make them collide under a hash that they know.
struct KeyedHash {
  std::size_t operator()(DatagramSessionId session_id) const { return mix_bits(session_id ^ key); }
  std::uint64_t key = generate_random_number<std::uint64_t>();
};

// The handler may open and close connections, so no iterator or reference is used after calling it.
class DtlsSrtpEndpoint final : public DatagramEndpoint {
 public:
  DtlsSrtpEndpoint(std::shared_ptr<const DtlsContext> context, DatagramSink& sink,
                   const DatagramEndpointOptions& options)
      : context_(std::move(context)),
        sink_(sink),
        next_connection_(options.first_connection_id),
        session_quota_(options.max_accepted_session_count) {
    if (options.accepts_connections) acceptor_ = std::make_unique<DtlsAcceptor>(*context_, sink);
  }

  void set_handler(ConnectionHandler& handler) override { handler_ = &handler; }

  void set_handshake_classifier(HandshakeClassifier& classifier) override {
    if (acceptor_) acceptor_->set_classifier(classifier);
  }

  ConnectionId open_connection(TimePoint now, const Address& address, TransportKind kind,
                               Role expected_role) override {
    return add_connector(now, address, kind, expected_role, {});
  }

  ConnectionId open_relay_connection(TimePoint now, const Address& address, TransportKind kind,
                                     const HandshakeClaim& claim) override {
    return add_connector(now, address, kind, Role::Relay,
                         make_handshake_proof(claim.text, claim.key));
  }

  void set_resolved_addresses(TimePoint now, ConnectionId connection,
                              const Result<std::vector<SocketAddress>>& addresses) override {
    const auto entry = connectors_.find(connection);
    if (entry != connectors_.end()) entry->second->start_handshake(now, addresses);
  }

  void send_message(ConnectionId connection, std::span<const ByteSpan> parts) override {
    Session* const session = find_session(connection);
    if (session && silent_peer_gate_.may_send(session->srtp.get_last_receive_time(),
                                              session->srtp.is_peer_viewer())) {
      session->srtp.send_packet(DatagramType::Message, parts);
    }
  }

  void prefetch_connection(ConnectionId connection) override {
    const auto entry = sessions_.find(connection);
    if (entry == sessions_.end()) return;
    const auto& [session, send_cipher] = entry->second;
    prefetch_bytes(session.get(), sizeof(Session));
    prefetch_bytes(send_cipher.data(), send_cipher.size());
  }

  void close_connection(ConnectionId connection) override {
    if (Session* session = find_session(connection)) session->srtp.send_packet(DatagramType::Close);
    remove_connection(connection);
  }

  std::size_t get_queued_size(ConnectionId) const override { return 0; }

  void handle_datagram(TimePoint now, const SocketAddress& source, ByteSpan datagram) override {
    silent_peer_gate_.update_time(now);
    const std::optional<DatagramHeader> header = parse_datagram_header(datagram);
    if (!header) return;
    const auto entry = connection_by_session_id_.find(header->session_id);
    if (entry == connection_by_session_id_.end()) {
      if (!acceptor_) return;
      const ProvenHello hello =
          header->type == DatagramType::Handshake ? detach_proof(datagram) : ProvenHello{datagram};
      return acceptor_->handle_datagram(now, source, *header, hello.datagram, hello.proof);
    }

    const ConnectionId connection = entry->second;
    Session* const session = find_session(connection);
    if (!session || (header->type == DatagramType::Handshake && connectors_.contains(connection))) {
      connectors_.at(connection)->handle_datagram(now, source, *header, datagram);
      return update_outgoing_connection(now, connection);
    }
    std::array<std::uint8_t, max_datagram_message_size> buffer;
    const auto packet = session->srtp.handle_datagram(now, source, *header, datagram, buffer);
    // A server sends packets only after the handshake, so one confirms the keys as its Finished
    // does.
    if (packet && !connectors_.empty()) connectors_.erase(connection);
    if (packet && packet->type == DatagramType::Message) {
      handler_->handle_message(now, connection, packet->payload);
    } else if (packet && packet->type == DatagramType::Close) {
      remove_connection(connection);
      handler_->handle_closed(now, connection, make_peer_close_error());
    }
  }

  void handle_timeout(TimePoint now) override {
    silent_peer_gate_.update_time(now);
    std::vector<ConnectionId> ended_connections;
    for (const auto& [connection, connector] : connectors_) {
      connector->handle_timeout(now, connectors_.size());
      if (connector->has_ended()) ended_connections.push_back(connection);
    }
    for (const ConnectionId connection : ended_connections)
      update_outgoing_connection(now, connection);

    if (acceptor_) {
      for (const auto& session : acceptor_->handle_timeout(now)) accept_session(now, session);
    }
    if (now >= next_tick_time_) tick_sessions(now);
  }

  TimePoint get_next_timeout() const override {
    TimePoint timeout = next_tick_time_;
    if (acceptor_) timeout = std::min(timeout, acceptor_->get_next_timeout());
    for (const auto& [connection, connector] : connectors_) {
      timeout = std::min(timeout, connector->get_next_timeout(connectors_.size()));
    }
    return timeout;
  }

  TimePoint get_next_idle_step_time() const override {
    return acceptor_ ? acceptor_->get_next_idle_step_time() : no_timeout;
  }

  void run_idle_step(TimePoint now) override {
    if (const auto session = acceptor_->run_idle_step(now)) accept_session(now, *session);
  }

 private:
  struct Session {
    SrtpSession srtp;
    std::optional<SourcePrefix> quota_source;  // Of an accepted session.
  };
  struct SessionEntry {
    std::unique_ptr<Session> session;
    std::span<const std::byte>
        send_cipher;  // Here, so that prefetching it waits for no other load.
  };

  ConnectionId add_connector(TimePoint now, const Address& address, TransportKind kind,
                             Role expected_role, const Bytes& proof) {
    const ConnectionId connection = next_connection_++;
    std::unique_ptr<DtlsConnector>& connector = connectors_[connection];
    do {
      connector =
          std::make_unique<DtlsConnector>(now, *context_, sink_, address, expected_role, proof);
    } while (!connection_by_session_id_.emplace(connector->get_session_id(), connection).second);

    if (kind != TransportKind::Datagram) {
      connector->start_handshake(
          now, make_error(ErrorCode::Unavailable, "this transport does not support WebSocket"));
    } else if (const std::optional<SocketAddress> destination = to_socket_address(address)) {
      connector->start_handshake(now, std::vector{*destination});
    }
    return connection;
  }

  Session* find_session(ConnectionId connection) {
    if (connection != cached_connection_) {
      const auto entry = sessions_.find(connection);
      if (entry == sessions_.end()) return nullptr;
      cached_connection_ = connection;
      cached_session_ = entry->second.session.get();
    }
    return cached_session_;
  }

  // A session starts when its connector has keys. The connector stays until the server confirms
  // them.
  void update_outgoing_connection(TimePoint now, ConnectionId connection) {
    const auto entry = connectors_.find(connection);
    if (entry == connectors_.end()) return;
    const DtlsConnector& connector = *entry->second;
    const bool starts_session = connector.has_keys() && !sessions_.contains(connection);
    if (!starts_session && !connector.has_failed()) {
      if (connector.has_ended()) connectors_.erase(entry);
      return;
    }
    const Result<SrtpSessionParameters> parameters = connector.get_result();
    if (parameters) return add_session(now, connection, *parameters, connector.get_address());
    const std::optional<Duration> retry_delay = connector.get_retry_delay();
    remove_connection(connection);
    if (retry_delay) return handler_->handle_refused(now, connection, *retry_delay);
    handler_->handle_closed(now, connection, parameters.error());
  }

  void accept_session(TimePoint now, const DtlsAcceptor::AcceptedSession& session) {
    const SrtpSessionParameters& parameters = session.parameters;
    if (connection_by_session_id_.contains(parameters.session_id) ||
        !session_quota_.acquire_slot(get_source_prefix(parameters.peer_address))) {
      return SrtpSession(now, parameters, sink_).send_packet(DatagramType::Close);
    }
    add_session(now, next_connection_++, parameters, to_address(parameters.peer_address));
    handle_datagram(now, parameters.peer_address, session.early_datagram);
  }

  void add_session(TimePoint now, ConnectionId connection, const SrtpSessionParameters& parameters,
                   const Address& address) {
    Session session{SrtpSession(now, parameters, sink_)};
    if (!parameters.is_outgoing) session.quota_source = get_source_prefix(parameters.peer_address);
    const auto send_cipher = session.srtp.get_send_cipher().get_working_set();
    sessions_.emplace(connection,
                      SessionEntry{std::make_unique<Session>(std::move(session)), send_cipher});
    connection_by_session_id_[parameters.session_id] = connection;
    next_tick_time_ = std::min(next_tick_time_, now + transport_tick_interval);
    handler_->handle_connected(now, connection,
                               {.kind = TransportKind::Datagram,
                                .is_outgoing = parameters.is_outgoing,
                                .role = parameters.peer.role,
                                .name = parameters.peer.name,
                                .address = address});
  }

  void remove_connection(ConnectionId connection) {
    cached_connection_ = 0;
    cached_session_ = nullptr;
    if (const auto connector = connectors_.extract(connection)) {
      connection_by_session_id_.erase(connector.mapped()->get_session_id());
    }
    if (const auto entry = sessions_.find(connection); entry != sessions_.end()) {
      const Session& session = *entry->second.session;
      connection_by_session_id_.erase(session.srtp.get_session_id());
      if (session.quota_source) session_quota_.release_slot(*session.quota_source);
      sessions_.erase(entry);
    }
  }

  void tick_sessions(TimePoint now) {
    next_tick_time_ = sessions_.empty() ? no_timeout : now + transport_tick_interval;
    std::vector<ConnectionId> idle_connections;
    for (auto& [connection, entry] : sessions_) {
      entry.session->srtp.handle_tick();
      if (now - entry.session->srtp.get_last_receive_time() >= transport_idle_timeout) {
        idle_connections.push_back(connection);
      }
    }
    for (const ConnectionId connection : idle_connections) {
      if (!sessions_.contains(connection)) continue;
      close_connection(connection);
      handler_->handle_closed(now, connection, make_idle_timeout_error());
    }
  }

  std::shared_ptr<const DtlsContext> context_;
  DatagramSink& sink_;
  SilentPeerGate silent_peer_gate_{sink_};
  ConnectionHandler* handler_ = nullptr;
  ConnectionId next_connection_;
  std::unique_ptr<DtlsAcceptor> acceptor_;
  std::map<ConnectionId, std::unique_ptr<DtlsConnector>> connectors_;
  boost::unordered_flat_map<ConnectionId, SessionEntry> sessions_;
  // The last result of find_session(): packets come in bursts of one session.
  ConnectionId cached_connection_ = 0;
  Session* cached_session_ = nullptr;
  boost::unordered_flat_map<DatagramSessionId, ConnectionId, KeyedHash> connection_by_session_id_;
  SourceQuota session_quota_;
  TimePoint next_tick_time_ = no_timeout;
};

}  // namespace

std::unique_ptr<DatagramEndpoint> DatagramEndpoint::create(
    std::shared_ptr<const DtlsContext> context, DatagramSink& sink,
    const DatagramEndpointOptions& options) {
  return std::make_unique<DtlsSrtpEndpoint>(std::move(context), sink, options);
}

}  // namespace voxcast
