#include "transport/network.h"

#include <list>

#include "runtime/loop_thread.h"
#include "security/node_signature.h"
#include "transport/datagram/udp_transport.h"
#include "transport/resolver.h"
#include "transport/stream/certificate_watcher.h"
#include "transport/stream/cluster_alpn.h"
#include "transport/stream/forwarding_handler.h"
#include "transport/stream/http_connection_pool.h"
#include "transport/stream/http_server.h"
#include "transport/stream/websocket_threads.h"
#include "transport/webrtc/webrtc_description.h"
#include "transport/webrtc/webrtc_endpoint.h"

namespace voxcast {
namespace {

// Each part of a Network numbers its connections from its own range.
constexpr ConnectionId first_accepted_udp_connection = 1;
constexpr ConnectionId first_outgoing_udp_connection = ConnectionId{1} << 60;
constexpr ConnectionId first_websocket_connection = ConnectionId{2} << 60;
constexpr ConnectionId first_threaded_connection = ConnectionId{5} << 59;
constexpr ConnectionId first_webrtc_connection = ConnectionId{3} << 60;

// A free TCP port may be in use for UDP.
constexpr int max_port_attempt_count = 16;
// A listener receives feedback and requests, and media only from an outbound-only encoder.
constexpr Duration listener_polling_interval = 4ms;

// An HttpServer on a thread of its own, whose routes run on another loop.
class BulkServerThread {
 public:
  BulkServerThread(EventLoop& router_loop, const HttpRouter& router, const TlsClientSettings& tls,
                   std::function<void()> initialize_thread)
      : websockets_(WebSocketTransport::create(loop_, tls, first_websocket_connection)),
        server_(HttpServer::create(loop_, [tls] { return tls.context; }, router_, *websockets_)) {
    router_.add_route("", {Role::Viewer}, make_forwarding_handler(loop_, router_loop, router));
    loop_.post([initialize = std::move(initialize_thread)](TimePoint) { initialize(); });
    thread_.emplace(loop_);
  }

  HttpServer& get_server() { return *server_; }

 private:
  EventLoop loop_;
  HttpRouter router_;
  std::unique_ptr<WebSocketTransport> websockets_;  // Has no handler, so it refuses every upgrade.
  std::unique_ptr<HttpServer> server_;
  std::optional<LoopThread> thread_;
};

class SocketNetwork final : public Network {
 public:
  SocketNetwork(EventLoop& loop, Credentials credentials,
                const std::shared_ptr<const DtlsContext>& dtls_context,
                const TlsClientSettings& tls, const std::shared_ptr<UdpCounters>& udp_counters)
      : loop_(loop),
        credentials_(std::move(credentials)),
        dtls_context_(dtls_context),
        tls_(tls),
        udp_counters_(udp_counters),
        accepted_udp_(loop, dtls_context, {true, first_accepted_udp_connection}, std::nullopt,
                      udp_counters),
        outgoing_udp_(loop, dtls_context, {false, first_outgoing_udp_connection},
                      tls.source_address, udp_counters),
        websockets_(WebSocketTransport::create(loop, tls, first_websocket_connection)),
        rig_websockets_(loop, tls, first_threaded_connection),
        http_client_(create_http_connection_pool(loop, tls)) {}

  ~SocketNetwork() override {
    if (handler_) loop_.remove_state_machine(*handler_);
    if (!webrtc_) return;
    loop_.remove_state_machine(*webrtc_);
    loop_.remove_idle_task(*webrtc_);
  }

  Status open_listener(const Address& listen_address) {
    const Result<SocketAddress> address = resolve_local_address(listen_address);
    VOXCAST_RETURN_IF_ERROR(address);
    for (int attempt_count = 1;; ++attempt_count) {
      auto server = HttpServer::open(
          loop_, {*address}, [this] { return tls_.context; }, router_, *websockets_);
      VOXCAST_RETURN_IF_ERROR(server);
      server_ = *std::move(server);
      listen_address_ = {address->ip, server_->get_port()};
      Status status = accepted_udp_.bind_socket(listen_address_,
                                                {.polling_interval = listener_polling_interval});
      if (status || address->port != 0 || attempt_count == max_port_attempt_count) return status;
    }
  }

  Result<std::uint16_t> open_web_listener(const WebListenerOptions& options) override {
    const Result<SocketAddress> address = resolve_local_address(options.listen_address);
    VOXCAST_RETURN_IF_ERROR(address);
    if (!options.certificate_path.empty() || !options.private_key_path.empty()) {
      const auto watcher = std::make_shared<CertificateWatcher>(
          options.certificate_path, options.private_key_path, tls_.context);
      VOXCAST_RETURN_IF_ERROR(watcher->start_watching());
      get_web_context_ = [watcher] { return watcher->get_context(); };
      certificate_watcher_ = watcher;
    }
    VOXCAST_RETURN_IF_ERROR(open_web_server({*address}));
    web_address_ = {address->ip, web_server_->get_port()};
    if (options.webrtc_address) accept_webrtc_connections(*options.webrtc_address);
    return web_address_->port;
  }

  std::string get_web_certificate_pem() const override {
    return certificate_watcher_ ? certificate_watcher_->get_certificate_pem() : "";
  }

  Result<std::vector<std::unique_ptr<Network>>> create_viewer_shards(
      std::span<EventLoop> loops) override {
    accepted_udp_.share_port();
    web_server_.reset();
    const UdpSocketOptions socket_options{.shard_count = static_cast<std::uint32_t>(loops.size()),
                                          .polling_interval = listener_polling_interval};
    std::vector<std::unique_ptr<Network>> shards;
    for (EventLoop& loop : loops) {
      const auto dtls_context = create_dtls_context(credentials_);
      VOXCAST_RETURN_IF_ERROR(dtls_context);
      auto shard =
          std::make_unique<SocketNetwork>(loop, credentials_, *dtls_context, tls_, udp_counters_);
      if (webrtc_) shard->accept_webrtc_connections(webrtc_address_);
      VOXCAST_RETURN_IF_ERROR(shard->accepted_udp_.bind_socket(listen_address_, socket_options));
      shard->add_web_route("", make_forwarding_handler(loop, loop_, web_router_));
      shard->get_web_context_ = get_web_context_;
      if (web_address_) {
        VOXCAST_RETURN_IF_ERROR(shard->open_web_server(
            {.address = *web_address_, .is_shared = true, .shard_count = loops.size()}));
      }
      shards.push_back(std::move(shard));
    }
    return shards;
  }

  void set_handler(ConnectionHandler& handler) override {
    if (handler_) loop_.remove_state_machine(*handler_);
    handler_ = &handler;
    loop_.add_state_machine(handler);
    accepted_udp_.set_handler(handler);
    outgoing_udp_.set_handler(handler);
    websockets_->set_handler(handler);
    rig_websockets_.set_handler(handler);
    if (webrtc_) webrtc_->set_handler(handler);
  }

  void reserve_rig_threads(int thread_count) override {
    rig_websockets_.reserve_threads(thread_count);
  }

  void add_bulk_thread(std::function<void()> initialize_thread) override {
    server_->add_bulk_server(
        bulk_threads_.emplace_back(loop_, router_, tls_, std::move(initialize_thread))
            .get_server());
  }

  const UdpCounters& get_udp_counters() const override {
    static const UdpCounters no_counters;
    return udp_counters_ ? *udp_counters_ : no_counters;
  }

  bool verify_control_signature(std::string_view text, std::string_view signature) const override {
    const Result<CertificateIdentity> signer =
        verify_document(credentials_.ca_certificate_pem, text, signature);
    return signer && (signer->role == Role::Control || signer->role == Role::Operator);
  }

  std::uint16_t get_listen_port() const override { return listen_address_.port; }

  void add_route(std::string path_prefix, std::vector<Role> allowed_roles,
                 HttpHandler handler) override {
    router_.add_route(std::move(path_prefix), std::move(allowed_roles), std::move(handler));
  }

  void route_request(TimePoint now, HttpRequest request, HttpResponder responder) override {
    router_.route_request(now, std::move(request), std::move(responder));
  }

  void add_web_route(std::string path_prefix, HttpHandler handler) override {
    web_router_.add_route(std::move(path_prefix), {Role::Viewer}, std::move(handler));
  }

  ConnectionId open_connection(TimePoint now, const Address& address, TransportKind kind,
                               Role expected_role) override {
    if (kind == TransportKind::WebSocket) {
      if (expected_role == Role::Rig && rig_websockets_.has_threads())
        return rig_websockets_.open_connection(now, address, kind, expected_role);
      return websockets_->open_connection(now, address, kind, expected_role);
    }
    return outgoing_udp_.open_connection(now, address, kind, expected_role);
  }

  ConnectionId open_relay_connection(TimePoint now, const Address& address, TransportKind kind,
                                     const HandshakeClaim& claim) override {
    if (kind == TransportKind::WebSocket) {
      return websockets_->open_relay_connection(now, address, kind, claim);
    }
    return outgoing_udp_.open_relay_connection(now, address, kind, claim);
  }

  void set_handshake_classifier(HandshakeClassifier& classifier) override {
    classifier_ = &classifier;
    accepted_udp_.set_handshake_classifier(classifier);
    if (webrtc_) webrtc_->set_handshake_classifier(classifier);
    if (server_) server_->set_handshake_classifier(classifier);
    if (web_server_) web_server_->set_handshake_classifier(classifier);
  }

  void send_message(ConnectionId connection, std::span<const ByteSpan> parts) override {
    if (is_webrtc_connection(connection)) return webrtc_->send_message(connection, parts);
    select_transport(connection).send_message(connection, parts);
  }

  void prefetch_connection(ConnectionId connection) override {
    if (!is_webrtc_connection(connection))
      select_transport(connection).prefetch_connection(connection);
  }

  void close_connection(ConnectionId connection) override {
    if (is_webrtc_connection(connection)) return webrtc_->close_connection(connection);
    select_transport(connection).close_connection(connection);
  }

  std::size_t get_queued_size(ConnectionId connection) const override {
    return connection >= first_websocket_connection ? websockets_->get_queued_size(connection) : 0;
  }

  Duration get_busy_time(TimePoint now) const override { return loop_.get_busy_time(now); }
  Duration get_cpu_time() const override { return loop_.get_cpu_time(); }

  void send_request(const Address& address, Role expected_role, HttpRequest request,
                    Duration timeout, Callback callback) override {
    http_client_->send_request(address, expected_role, std::move(request), timeout,
                               std::move(callback));
  }

 private:
  void accept_webrtc_connections(const Address& address) {
    webrtc_address_ = address;
    webrtc_ = WebRtcEndpoint::create(dtls_context_, accepted_udp_, first_webrtc_connection);
    if (handler_) webrtc_->set_handler(*handler_);
    if (classifier_) webrtc_->set_handshake_classifier(*classifier_);
    loop_.add_state_machine(*webrtc_);
    loop_.add_idle_task(*webrtc_);
    add_web_route(std::string(webrtc_description_path),
                  make_webrtc_description_handler(loop_, address, *dtls_context_, *webrtc_));
    accepted_udp_.set_webrtc_receiver(
        std::bind_front(&WebRtcEndpoint::handle_datagram, webrtc_.get()));
  }

  bool is_webrtc_connection(ConnectionId connection) const {
    return connection >= first_webrtc_connection && webrtc_;
  }

  Status open_web_server(const TcpListenerOptions& options) {
    auto server = HttpServer::open(loop_, options, get_web_context_, web_router_, *websockets_);
    VOXCAST_RETURN_IF_ERROR(server);
    web_server_ = *std::move(server);
    if (classifier_) web_server_->set_handshake_classifier(*classifier_);
    return {};
  }

  Transport& select_transport(ConnectionId connection) {
    if (connection >= first_threaded_connection) return rig_websockets_;
    if (connection >= first_websocket_connection) return *websockets_;
    return connection >= first_outgoing_udp_connection ? outgoing_udp_ : accepted_udp_;
  }

  EventLoop& loop_;
  ConnectionHandler* handler_ = nullptr;
  HandshakeClassifier* classifier_ = nullptr;
  Credentials credentials_;
  std::shared_ptr<const DtlsContext> dtls_context_;
  TlsClientSettings tls_;
  std::shared_ptr<UdpCounters> udp_counters_;
  SocketAddress listen_address_;
  std::optional<SocketAddress> web_address_;
  Address webrtc_address_;
  std::shared_ptr<const CertificateWatcher> certificate_watcher_;
  HttpServer::ContextGetter get_web_context_ = [] { return nullptr; };
  UdpTransport accepted_udp_;
  // On its own socket, so that a flood at the public port cannot displace media from upstream.
  UdpTransport outgoing_udp_;
  std::unique_ptr<WebRtcEndpoint> webrtc_;
  std::unique_ptr<WebSocketTransport> websockets_;
  WebSocketThreads rig_websockets_;
  std::unique_ptr<HttpClient> http_client_;
  HttpRouter router_;
  HttpRouter web_router_;
  std::list<BulkServerThread> bulk_threads_;
  std::unique_ptr<HttpServer> server_;
  std::unique_ptr<HttpServer> web_server_;
};

Result<TlsClientSettings> make_tls_settings(const NetworkOptions& options) {
  auto context = create_cluster_tls_context(options.credentials, options.is_bulk_client);
  VOXCAST_RETURN_IF_ERROR(context);
  TlsClientSettings settings{.context = *std::move(context)};
  std::string source_host = options.source_ip;
  if (source_host.empty() && options.listen_address) source_host = options.listen_address->host;
  if (source_host.empty()) return settings;
  const Result<SocketAddress> source_address = resolve_local_address({source_host, 0});
  VOXCAST_RETURN_IF_ERROR(source_address);
  settings.source_address = *source_address;
  return settings;
}

}  // namespace

Result<std::unique_ptr<Network>> Network::create(EventLoop& loop, const NetworkOptions& options) {
  if (options.listen_address && options.credentials.own.certificate_pem.empty()) {
    return make_error(ErrorCode::InvalidInput, "listen_address " +
                                                   format_address(*options.listen_address) +
                                                   " requires credentials with a certificate");
  }
  const auto dtls_context = create_dtls_context(options.credentials);
  VOXCAST_RETURN_IF_ERROR(dtls_context);
  const Result<TlsClientSettings> tls_settings = make_tls_settings(options);
  VOXCAST_RETURN_IF_ERROR(tls_settings);
  auto network = std::make_unique<SocketNetwork>(
      loop, options.credentials, *dtls_context, *tls_settings,
      options.listen_address ? std::make_shared<UdpCounters>() : nullptr);
  if (options.listen_address)
    VOXCAST_RETURN_IF_ERROR(network->open_listener(*options.listen_address));
  return {std::move(network)};
}

}  // namespace voxcast
