#include "transport/stream/http_server.h"

#include <spdlog/spdlog.h>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/beast/websocket/rfc6455.hpp>
#include <boost/intrusive/list.hpp>

#include "runtime/clock.h"
#include "transport/connection_limits.h"
#include "transport/paced_fair_queue.h"
#include "transport/stream/beast_stream.h"
#include "transport/stream/http_fields.h"
#include "transport/stream/stream_limits.h"

namespace voxcast {
namespace {

namespace http = boost::beast::http;
namespace intrusive = boost::intrusive;

// A TLS handshake takes about 0.4 ms, so anonymous clients get under half of the thread.
constexpr Duration anonymous_work_interval = 1ms;
constexpr int max_anonymous_work_burst = 4;
// For a handler to respond, and for a node to transfer a body of max_http_body_size.
constexpr Duration long_transfer_timeout = 5min;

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
  boost::beast::flat_buffer read_buffer{http_read_size};
  std::optional<http::request_parser<http::string_body>> parser;
};

using SharedConnection = std::shared_ptr<ServerConnection>;

http::response<http::string_body> make_beast_response(HttpResponse response) {
  http::response<http::string_body> message;
  response.headers.emplace("content-type", response.content_type);
  response.headers.emplace("x-content-type-options", "nosniff");
  if (const Status status = write_http_headers(response.headers, message); !status) {
    return make_beast_response(make_text_response(500, status.error().message));
  }
  message.result(response.status);
  if (message.result() != http::status::no_content &&
      message.result() != http::status::not_modified) {
    message.body() = std::move(response.body);
    message.prepare_payload();
  }
  return message;
}

// CUBIC, the usual default, takes every loss for congestion: 2% leaves it 2 Mbit/s at 40 ms.
void select_viewer_congestion_control(TcpStream& stream) {
  static std::atomic_flag has_warned;
  if (stream.tune_for_lossy_link() || has_warned.test_and_set()) return;
  spdlog::warn(
      "TCP congestion control bbr is unavailable, so WebSocket viewers on lossy links get little "
      "detail; run `modprobe tcp_bbr`");
}

class BeastHttpServer final : public HttpServer, public StateMachine {
 public:
  BeastHttpServer(EventLoop& loop, ContextGetter get_context, const HttpRouter& router,
                  WebSocketTransport& websockets)
      : loop_(loop),
        get_context_(std::move(get_context)),
        router_(router),
        websockets_(websockets) {
    loop_.add_state_machine(*this);
  }

  ~BeastHttpServer() override {
    loop_.remove_state_machine(*this);
    for (const ServerConnection& connection : connections_) connection.stream->close();
  }

  Status open_listener(const TcpListenerOptions& options) {
    auto listener =
        TcpListener::open(loop_, options, [this](auto stream, const SocketAddress& peer) {
          const auto connection = std::make_shared<ServerConnection>(std::move(stream), peer);
          connections_.push_back(*connection);
          queue_step(connection, &BeastHttpServer::start_handshake);
        });
    VOXCAST_RETURN_IF_ERROR(listener);
    listener_ = *std::move(listener);
    return {};
  }

  std::uint16_t get_port() const override { return listener_->get_port(); }

  void handle_timeout(TimePoint now) override {
    while (const auto step = steps_.pop_due_item(now)) (this->*step->method)(step->connection);
  }

  TimePoint get_next_timeout() const override { return steps_.get_next_timeout(); }

 private:
  using Method = void (BeastHttpServer::*)(const SharedConnection&);
  struct Step {
    SharedConnection connection;
    Method method;
  };

  void queue_step(const SharedConnection& connection, Method method) {
    steps_.push_item(get_monotonic_time(), get_source_prefix(connection->address),
                     {connection, method});
  }

  void start_handshake(const SharedConnection& connection) {
    connection->stream->set_deadline(transport_handshake_timeout);
    connection->stream->accept_as_server(
        get_context_().get(), [this, connection](const Result<CertificateIdentity>& peer) {
          if (!peer) return;
          connection->peer = *peer;
          if (connection->is_anonymous()) {
            select_viewer_congestion_control(*connection->stream);
          } else {
            connection->read_buffer.reserve(http_read_size);
          }
          read_request(connection);
        });
  }

  void read_request(const SharedConnection& connection) {
    const bool is_anonymous = connection->is_anonymous();
    connection->stream->set_deadline(is_anonymous ? transport_idle_timeout : long_transfer_timeout);
    connection->parser.emplace().body_limit(is_anonymous ? max_viewer_message_size
                                                         : max_http_body_size);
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
    http::request<http::string_body>& message = connection->parser->get();
    const std::string_view target = message.target();
    if (boost::beast::websocket::is_upgrade(message) &&
        target.substr(0, target.find('?')) == websocket_path) {
      return websockets_.accept_upgrade(connection->stream, message,
                                        {TransportKind::WebSocket, false, connection->peer.role,
                                         connection->peer.name, to_address(connection->address)});
    }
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
    const bool keeps_alive = connection->parser->is_done() && connection->parser->keep_alive();
    http::response<http::string_body> message = make_beast_response(std::move(response));
    message.keep_alive(keeps_alive);
    if (connection->parser->get().method() == http::verb::head) message.body().clear();
    http::write(connection->beast_stream, message);
    connection->stream->wait_until_flushed([this, connection, keeps_alive] {
      if (!keeps_alive || connection->stream->has_failed()) return connection->stream->close();
      read_request(connection);
    });
  }

  EventLoop& loop_;
  ContextGetter get_context_;
  const HttpRouter& router_;
  WebSocketTransport& websockets_;
  intrusive::list<ServerConnection, intrusive::constant_time_size<false>> connections_;
  PacedFairQueue<Step> steps_{anonymous_work_interval, max_anonymous_work_burst};
  std::unique_ptr<TcpListener> listener_;
};

}  // namespace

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
