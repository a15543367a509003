#include "transport/stream/websocket_transport.h"

#include <unordered_map>

#include <fmt/core.h>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>

#include "runtime/clock.h"
#include "security/handshake_proof.h"
#include "transport/connection_limits.h"
#include "transport/stream/beast_stream.h"
#include "transport/stream/stream_limits.h"

namespace voxcast {
namespace {

namespace websocket = boost::beast::websocket;
using boost::system::error_code;

struct PeerLimits {
  std::size_t message_size;
  std::size_t queued_size;
  int kernel_backlog_size;
};

// A viewer's kernel backlog is 26 ms at 5 Mbit/s; a node's is about one rig image.
constexpr PeerLimits viewer_limits{max_viewer_message_size, max_viewer_queued_size, 16 << 10};
constexpr PeerLimits node_limits{max_websocket_message_size, max_node_queued_size, 128 << 10};
// About one TCP segment, so that the arrival times of media packets show the link's capacity.
constexpr int viewer_record_size = 1400;
// The time for queued messages and the close frame to leave.
constexpr Duration close_timeout = 2s;

struct WebSocketConnection {
  ConnectionId id;
  PeerInfo peer;
  std::shared_ptr<TcpStream> stream;
  websocket::stream<BeastStream, /*deflateSupported=*/false> socket{stream};
  boost::beast::flat_buffer read_buffer;
  bool is_established = false;
  bool is_reading_paused = false;
  int received_message_count = 0;  // Since the last tick, including pings and pongs.

  const PeerLimits& get_limits() const {
    return peer.role == Role::Viewer ? viewer_limits : node_limits;
  }

  bool has_reached_rate_limit() const {
    return peer.role == Role::Viewer && received_message_count >= max_viewer_messages_per_tick;
  }

  void check_queued_size() {
    if (stream->get_queued_size() <= get_limits().queued_size) return;
    stream->fail_connection(make_error(
        ErrorCode::LimitExceeded,
        fmt::format("the peer has left more than {} bytes unread", get_limits().queued_size)));
  }

  // Beast answers pings inside one read operation, which cannot be paused.
  void handle_control_frame() {
    if (has_reached_rate_limit()) {
      stream->fail_connection(make_error(ErrorCode::LimitExceeded, "the peer sent too many pings"));
    }
    ++received_message_count;
    check_queued_size();
  }
};

using SharedConnection = std::shared_ptr<WebSocketConnection>;

class BeastWebSocketTransport final : public WebSocketTransport {
 public:
  BeastWebSocketTransport(EventLoop& loop, TlsClientSettings settings,
                          ConnectionId first_connection_id)
      : loop_(loop),
        settings_(std::move(settings)),
        next_connection_(first_connection_id),
        tick_timer_(loop.start_periodic_timer(transport_tick_interval,
                                              [this](TimePoint) { tick_connections(); })) {}

  ~BeastWebSocketTransport() override {
    loop_.cancel_timer(tick_timer_);
    for (const auto& [id, connection] : connections_) connection->stream->close();
    for (const auto& [id, connection] : closing_connections_) connection->stream->close();
  }

  void set_handler(ConnectionHandler& handler) override { handler_ = &handler; }

  ConnectionId open_connection(TimePoint, const Address& address, TransportKind,
                               Role expected_role) override {
    return start_connection(settings_, address, expected_role);
  }

  ConnectionId open_relay_connection(TimePoint, const Address& address, TransportKind,
                                     const HandshakeClaim& claim) override {
    TlsClientSettings settings = settings_;
    settings.proof = make_handshake_proof(claim.text, claim.key);
    return start_connection(settings, address, Role::Relay);
  }

  void accept_upgrade(std::shared_ptr<TcpStream> stream, const UpgradeRequest& request,
                      const PeerInfo& peer) override {
    if (!handler_) return stream->close();
    const SharedConnection connection = add_connection(std::move(stream), peer);
    connection->socket.async_accept(request, make_handler(connection, &Self::establish_connection));
  }

  void send_message(ConnectionId id, std::span<const ByteSpan> parts) override {
    const auto entry = connections_.find(id);
    if (entry == connections_.end() || !entry->second->is_established) return;
    write_buffers_.clear();
    for (const ByteSpan part : parts) write_buffers_.emplace_back(part.data(), part.size());
    error_code error_reported_by_read;
    entry->second->socket.write(std::span(write_buffers_), error_reported_by_read);
    entry->second->check_queued_size();
  }

  void close_connection(ConnectionId id) override {
    auto entry = connections_.extract(id);
    if (!entry) return;
    const SharedConnection connection = entry.mapped();
    if (!connection->is_established) return connection->stream->close();
    closing_connections_.insert(std::move(entry));
    connection->stream->set_deadline(close_timeout);
    connection->socket.async_close(websocket::close_code::normal, [this, connection](error_code) {
      if (connection->stream->is_closed()) return;
      connection->stream->close();
      closing_connections_.erase(connection->id);
    });
  }

  std::size_t get_queued_size(ConnectionId id) const override {
    const auto entry = connections_.find(id);
    return entry == connections_.end() ? 0 : entry->second->stream->get_queued_size();
  }

 private:
  using Self = BeastWebSocketTransport;

  // Continues with a method after a successful operation on a connection that is still open.
  struct CompletionHandler {
    Self* transport;
    SharedConnection connection;
    void (Self::*method)(const SharedConnection&);

    void operator()(error_code error, std::size_t = 0) const {
      if (connection->stream->is_closed() || !transport->connections_.contains(connection->id))
        return;
      if (error)
        return transport->report_closed(*connection, connection->stream->describe_error(error));
      (transport->*method)(connection);
    }
  };

  CompletionHandler make_handler(const SharedConnection& connection,
                                 void (Self::*method)(const SharedConnection&)) {
    return {this, connection, method};
  }

  ConnectionId start_connection(const TlsClientSettings& settings, const Address& address,
                                Role expected_role) {
    const SharedConnection connection = add_connection(
        TcpStream::create(loop_), {TransportKind::WebSocket, true, expected_role, {}, address});
    connection->stream->connect_as_client(
        settings, address, expected_role,
        [this, connection](const Result<CertificateIdentity>& peer) {
          if (!peer && peer.error().code == ErrorCode::LimitExceeded) {
            close_connection(connection->id);
            return handler_->handle_refused(get_monotonic_time(), connection->id,
                                            handshake_retry_delay);
          }
          if (!peer) return report_closed(*connection, peer.error());
          connection->peer.name = peer->name;
          connection->socket.async_handshake(format_address(connection->peer.address),
                                             websocket_path,
                                             make_handler(connection, &Self::establish_connection));
        });
    return connection->id;
  }

  SharedConnection add_connection(std::shared_ptr<TcpStream> stream, const PeerInfo& peer) {
    stream->set_deadline(transport_handshake_timeout);
    const ConnectionId id = next_connection_++;
    return connections_[id] = std::make_shared<WebSocketConnection>(id, peer, std::move(stream));
  }

  void establish_connection(const SharedConnection& connection) {
    connection->is_established = true;
    connection->stream->set_deadline(transport_idle_timeout);
    connection->stream->set_kernel_backlog_limit(connection->get_limits().kernel_backlog_size);
    if (connection->peer.role == Role::Viewer)
      connection->stream->set_max_record_size(viewer_record_size);
    if (connection->peer.role == Role::Rig) connection->stream->enable_prompt_acknowledgments();
    connection->socket.binary(true);
    connection->socket.auto_fragment(false);
    connection->socket.read_message_max(connection->get_limits().message_size);
    connection->socket.control_callback(
        [&owner = *connection](websocket::frame_type, auto) { owner.handle_control_frame(); });
    handler_->handle_connected(get_monotonic_time(), connection->id, connection->peer);
    read_message(connection);
  }

  void read_message(const SharedConnection& connection) {
    connection->is_reading_paused = connection->has_reached_rate_limit();
    if (connection->is_reading_paused || !connections_.contains(connection->id)) return;
    connection->read_buffer.clear();
    connection->socket.async_read(connection->read_buffer,
                                  make_handler(connection, &Self::deliver_message));
  }

  void deliver_message(const SharedConnection& connection) {
    ++connection->received_message_count;
    const boost::asio::const_buffer message = connection->read_buffer.data();
    handler_->handle_message(get_monotonic_time(), connection->id,
                             {static_cast<const std::uint8_t*>(message.data()), message.size()});
    read_message(connection);
  }

  void report_closed(WebSocketConnection& connection, const Error& reason) {
    connection.stream->close();
    connections_.erase(connection.id);
    handler_->handle_closed(
        get_monotonic_time(), connection.id,
        make_error(reason.code, format_address(connection.peer.address) + ": " + reason.message));
  }

  void tick_connections() {
    const bool is_keepalive_due = ++tick_count_ % keepalive_tick_count == 0;
    for (const auto& [id, connection] : connections_) {
      if (!connection->is_established) continue;
      if (std::exchange(connection->received_message_count, 0) > 0) {
        connection->stream->set_deadline(transport_idle_timeout);
      }
      if (connection->is_reading_paused) read_message(connection);
      error_code error_reported_by_read;
      if (is_keepalive_due) connection->socket.ping({}, error_reported_by_read);
    }
  }

  EventLoop& loop_;
  TlsClientSettings settings_;
  ConnectionId next_connection_;
  EventLoop::TimerId tick_timer_;
  std::uint64_t tick_count_ = 0;
  ConnectionHandler* handler_ = nullptr;
  std::unordered_map<ConnectionId, SharedConnection> connections_;
  std::unordered_map<ConnectionId, SharedConnection> closing_connections_;
  std::vector<boost::asio::const_buffer> write_buffers_;
};

}  // namespace

std::unique_ptr<WebSocketTransport> WebSocketTransport::create(EventLoop& loop,
                                                               TlsClientSettings settings,
                                                               ConnectionId first_connection_id) {
  return std::make_unique<BeastWebSocketTransport>(loop, std::move(settings), first_connection_id);
}

}  // namespace voxcast
