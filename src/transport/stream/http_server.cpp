#include "transport/stream/http_server.h"

#include <spdlog/spdlog.h>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/beast/websocket/rfc6455.hpp>
#include <boost/intrusive/list.hpp>

#include "runtime/clock.h"
#include "runtime/cpu_time.h"
#include "transport/client_hash.h"
#include "transport/connection_limits.h"
#include "transport/handshake_scheduler.h"
#include "transport/proof_text.h"
#include "transport/stream/beast_stream.h"
#include "transport/stream/cluster_alpn.h"
#include "transport/stream/http_fields.h"
#include "transport/stream/stream_limits.h"

namespace voxcast {
namespace {

namespace http = boost::beast::http;
namespace intrusive = boost::intrusive;

// Each step for an anonymous client delays the next by this multiple of its CPU time, so these
// clients get at most a third of the thread, whatever they send.
constexpr int anonymous_delay_factor = 3;
constexpr Duration anonymous_work_interval = 20us;
// For work outside a step: a handler on another thread, and the encryption and sending of a chunk.
constexpr Duration request_delay = 1ms, chunk_delay = 60us;
// An anonymous client that does not read holds one chunk, and this much in the kernel.
constexpr std::size_t response_chunk_size = 16 << 10;
constexpr int max_anonymous_unsent_size = 64 << 10;
// For a handler to respond, and for a node to transfer a body of max_http_body_size.
constexpr Duration long_transfer_timeout = 5min;
// A load balancer answers 502 if it reuses a connection that the server is closing. Those of AWS
// keep one for 60 s, and those of Google for 600 s.
constexpr Duration proxy_idle_timeout = 620s;

constexpr int protocol_mismatch_status = static_cast<int>(http::status::upgrade_required);

// Owned by its pending operation or its HttpResponder, so dropping a responder closes it.
struct ServerConnection : intrusive::list_base_hook<intrusive::link_mode<intrusive::auto_unlink>> {
  ServerConnection(std::shared_ptr<TcpStream> stream, const SocketAddress& address)
      : stream(std::move(stream)), address(address) {}

  bool is_anonymous() const { return peer.role == Role::Viewer; }

  std::shared_ptr<TcpStream> stream;
  SocketAddress address;
  CertificateIdentity peer;
  BeastStream beast_stream{stream};
  // Bounded, because Beast buffers a chunk header of any length.
  boost::beast::flat_buffer read_buffer{max_request_header_size};
  std::optional<http::request_parser<http::string_body>> parser;
  std::shared_ptr<const std::string> response_body;
  std::string_view unsent_body;  // The end of response_body.
  bool keeps_alive = false;
  Duration idle_timeout = transport_idle_timeout;  // For an anonymous client's next request.
  // Urgent until its first request, or Started. With one queue for all that are not urgent, no
  // source can delay the new connections of another.
  HandshakePriority priority = HandshakePriority::Started;
};

using SharedConnection = std::shared_ptr<ServerConnection>;

// Sets the connection's response_body and unsent_body, and returns the header.
http::response<http::empty_body> prepare_response(HttpResponse response,
                                                  ServerConnection& connection) {
  http::response<http::empty_body> header;
  response.headers.emplace("content-type", response.content_type);
  response.headers.emplace("x-content-type-options", "nosniff");
  if (const Status status = write_http_headers(response.headers, header); !status) {
    return prepare_response(make_text_response(500, status.error().message), connection);
  }
  header.result(response.status);
  header.keep_alive(connection.keeps_alive);
  if (connection.keeps_alive && connection.is_anonymous())
    header.set(http::field::keep_alive, "timeout=" + std::to_string(connection.idle_timeout / 1s));
  if (header.result() == http::status::no_content || header.result() == http::status::not_modified)
    return header;
  connection.response_body = response.shared_body
                                 ? response.shared_body
                                 : std::make_shared<const std::string>(std::move(response.body));
  header.content_length(connection.response_body->size());
  if (connection.parser->get().method() != http::verb::head)
    connection.unsent_body = *connection.response_body;
  return header;
}

// CUBIC, the usual default, takes every loss for congestion: 2% leaves it 2 Mbit/s at 40 ms.
void select_viewer_congestion_control(TcpStream& stream) {
  static std::atomic_flag has_warned;
  if (stream.tune_for_lossy_link() || has_warned.test_and_set()) return;
  spdlog::warn(
      "TCP congestion control bbr is unavailable, so WebSocket viewers on lossy links get little "
      "detail; run `modprobe tcp_bbr`");
}

class BeastHttpServer final : public HttpServer, public StateMachine, public IdleTask {
 public:
  BeastHttpServer(EventLoop& loop, ContextGetter get_context, const HttpRouter& router,
                  WebSocketTransport& websockets)
      : loop_(loop),
        get_context_(std::move(get_context)),
        router_(router),
        websockets_(websockets) {
    loop_.add_state_machine(*this);
    loop_.add_idle_task(*this);
  }

  ~BeastHttpServer() override {
    loop_.remove_state_machine(*this);
    loop_.remove_idle_task(*this);
    for (const ServerConnection& connection : connections_) connection.stream->close();
  }

  Status open_listener(const TcpListenerOptions& options) {
    auto listener =
        TcpListener::open(loop_, options, [this](auto stream, const SocketAddress& peer) {
          const SharedConnection connection = add_connection(std::move(stream), peer);
          connection->stream->set_deadline(transport_handshake_timeout);
          connection->stream->peek_first_bytes([this, connection](std::string_view bytes) {
            handle_first_bytes(connection, bytes);
          });
        });
    VOXCAST_RETURN_IF_ERROR(listener);
    listener_ = *std::move(listener);
    return {};
  }

  std::uint16_t get_port() const override { return listener_->get_port(); }

  void add_bulk_server(HttpServer& server) override {
    bulk_servers_.push_back(&static_cast<BeastHttpServer&>(server));
  }

  void set_handshake_classifier(HandshakeClassifier& classifier) override {
    classifier_ = &classifier;
  }

  void handle_timeout(TimePoint now) override {
    while (const auto step = steps_.pop_due_step(now)) {
      const TimePoint start_time = get_monotonic_time();
      run_step(now, *step);
      steps_.charge_step(get_monotonic_time() - start_time);
    }
  }

  TimePoint get_next_timeout() const override { return steps_.get_next_timeout(); }
  TimePoint get_next_idle_step_time() const override { return steps_.get_next_idle_step_time(); }
  void run_idle_step(TimePoint now) override { run_step(now, steps_.pop_next_step(now)); }

 private:
  using Method = void (BeastHttpServer::*)(const SharedConnection&);
  using Step = std::function<void()>;
  using Scheduler = HandshakeScheduler<Step>;

  void run_step(TimePoint now, const Step& step) {
    const Duration start_cpu_time = get_thread_cpu_time();
    step();
    steps_.add_delay(now, anonymous_work_interval +
                              anonymous_delay_factor * (get_thread_cpu_time() - start_cpu_time));
  }

  SharedConnection add_connection(std::shared_ptr<TcpStream> stream, const SocketAddress& peer) {
    auto connection = std::make_shared<ServerConnection>(std::move(stream), peer);
    connections_.push_back(*connection);
    return connection;
  }

  void move_to_bulk_server(const ServerConnection& connection) {
    BeastHttpServer& server = *bulk_servers_[bulk_connection_count_++ % bulk_servers_.size()];
    connection.stream->move_to_loop(
        server.loop_, [&server, peer = connection.address](auto stream) {
          server.queue_step(server.add_connection(std::move(stream), peer),
                            &BeastHttpServer::start_handshake);
        });
  }

  // Only a viewer's WebSocket is ever refused, since a browser does not repeat a page load.
  void handle_first_bytes(const SharedConnection& connection, std::string_view bytes) {
    if (!bulk_servers_.empty() && bytes.find(bulk_marker) != bytes.npos)
      return move_to_bulk_server(*connection);
    if (const std::size_t offset = bytes.find(proof_marker); classifier_ && offset != bytes.npos) {
      const TimePoint now = get_monotonic_time();
      const auto priority = classifier_->classify_handshake(
          now, parse_proof(bytes.substr(offset + proof_marker.size())),
          hash_client(connection->address));
      if (priority == HandshakePriority::Urgent) {
        connection->priority = *priority;
      } else if (!priority || steps_.predict_wait(now, connection->priority,
                                                  get_source_prefix(connection->address)) >
                                  Scheduler::max_wait) {
        return connection->stream->refuse_as_server(get_context_() != nullptr);
      }
    }
    queue_step(connection, &BeastHttpServer::start_handshake);
  }

  void queue_step(const SocketAddress& address, HandshakePriority priority, Step step) {
    steps_.push_step(get_monotonic_time(), priority, get_source_prefix(address), std::move(step));
  }

  void queue_step(const SharedConnection& connection, Method method) {
    queue_step(connection->address, connection->priority,
               [this, connection, method] { (this->*method)(connection); });
  }

  void schedule_reads(const ServerConnection& connection) {
    connection.stream->set_read_scheduler(
        [this, address = connection.address, priority = connection.priority](Step step) {
          queue_step(address, priority, std::move(step));
        });
  }

  void start_handshake(const SharedConnection& connection) {
    schedule_reads(*connection);
    connection->stream->set_deadline(transport_handshake_timeout);
    connection->stream->accept_as_server(
        get_context_().get(), [this, connection](const Result<CertificateIdentity>& peer) {
          if (!peer) return;
          connection->peer = *peer;
          if (connection->is_anonymous()) {
            select_viewer_congestion_control(*connection->stream);
            connection->stream->set_kernel_backlog_limit(max_anonymous_unsent_size);
          } else {
            connection->stream->set_read_scheduler(nullptr);
            connection->read_buffer.reserve(http_read_size);
          }
          read_request(connection);
        });
  }

  void read_request(const SharedConnection& connection) {
    const bool is_anonymous = connection->is_anonymous();
    connection->stream->set_deadline(is_anonymous ? connection->idle_timeout
                                                  : long_transfer_timeout);
    connection->parser.emplace().body_limit(is_anonymous ? max_viewer_message_size
                                                         : max_http_body_size);
    connection->parser->header_limit(max_request_header_size);
    http::async_read(connection->beast_stream, connection->read_buffer, *connection->parser,
                     [this, connection](boost::system::error_code error, std::size_t) {
                       if (!connection->stream->is_closed()) handle_read_result(connection, error);
                     });
  }

  void handle_read_result(const SharedConnection& connection, boost::system::error_code error) {
    if (!error) {
      if (!connection->is_anonymous()) return dispatch_request(connection);
      return queue_step(connection, &BeastHttpServer::dispatch_request);
    }
    const boost::system::error_code end_of_stream = http::error::end_of_stream;
    if (error.category() == end_of_stream.category() && error != end_of_stream) {
      const int status = error == http::error::body_limit ? 413 : 400;
      write_response(connection, make_text_response(status, error.message() + "\n"));
    }
  }

  void dispatch_request(const SharedConnection& connection) {
    if (connection->is_anonymous()) {
      steps_.add_delay(get_monotonic_time(), request_delay);
      connection->priority = HandshakePriority::Started;
      schedule_reads(*connection);
    }
    http::request<http::string_body>& message = connection->parser->get();
    const std::string_view target = message.target();
    if (const Status status = connection->stream->check_protocol(connection->peer, target); !status)
      return write_response(connection,
                            make_text_response(protocol_mismatch_status,
                                               "refused: " + status.error().message + "\n"));
    if (boost::beast::websocket::is_upgrade(message) &&
        target.substr(0, target.find('?')) == websocket_path) {
      connection->stream->set_read_scheduler(nullptr);
      return websockets_.accept_upgrade(connection->stream, message,
                                        {TransportKind::WebSocket, false, connection->peer.role,
                                         connection->peer.name, to_address(connection->address)});
    }
    if (message.count("x-forwarded-for") + message.count("forwarded") + message.count("via") > 0)
      connection->idle_timeout = proxy_idle_timeout;
    connection->stream->set_deadline(long_transfer_timeout);
    router_.route_request(get_monotonic_time(),
                          {.method = message.method_string(),
                           .target = std::string(target),
                           .body = std::move(message.body()),
                           .peer_role = connection->peer.role,
                           .peer_name = connection->peer.name,
                           .headers = read_http_headers(message)},
                          [this, connection](HttpResponse response) {
                            if (connection->stream->is_closed()) return;
                            write_response(connection, std::move(response));
                          });
  }

  void write_response(const SharedConnection& connection, HttpResponse response) {
    connection->keeps_alive = connection->parser->is_done() && connection->parser->keep_alive();
    http::write(connection->beast_stream, prepare_response(std::move(response), *connection));
    write_body_chunk(connection);
  }

  void write_body_chunk(const SharedConnection& connection) {
    std::string_view chunk = connection->unsent_body;
    if (connection->is_anonymous()) {
      chunk = chunk.substr(0, response_chunk_size);
      steps_.add_delay(get_monotonic_time(), chunk_delay);
    }
    connection->stream->write_bytes(as_byte_span(chunk));
    connection->unsent_body.remove_prefix(chunk.size());
    if (connection->unsent_body.empty()) connection->response_body.reset();
    connection->stream->wait_until_flushed([this, connection] {
      if (connection->stream->has_failed()) return connection->stream->close();
      if (connection->response_body)
        return queue_step(connection, &BeastHttpServer::write_body_chunk);
      if (!connection->keeps_alive) return connection->stream->close();
      read_request(connection);
    });
  }

  EventLoop& loop_;
  ContextGetter get_context_;
  const HttpRouter& router_;
  WebSocketTransport& websockets_;
  intrusive::list<ServerConnection, intrusive::constant_time_size<false>> connections_;
  HandshakeClassifier* classifier_ = nullptr;
  std::vector<BeastHttpServer*> bulk_servers_;
  std::size_t bulk_connection_count_ = 0;
  Scheduler steps_;
  std::unique_ptr<TcpListener> listener_;
};

}  // namespace

std::unique_ptr<HttpServer> HttpServer::create(EventLoop& loop, ContextGetter get_context,
                                               const HttpRouter& router,
                                               WebSocketTransport& websockets) {
  return std::make_unique<BeastHttpServer>(loop, std::move(get_context), router, websockets);
}

Result<std::unique_ptr<HttpServer>> HttpServer::open(EventLoop& loop,
                                                     const TcpListenerOptions& options,
                                                     ContextGetter get_context,
                                                     const HttpRouter& router,
                                                     WebSocketTransport& websockets) {
  auto server = std::make_unique<BeastHttpServer>(loop, std::move(get_context), router, websockets);
  VOXCAST_RETURN_IF_ERROR(server->open_listener(options));
  return {std::move(server)};
}

}  // namespace voxcast
