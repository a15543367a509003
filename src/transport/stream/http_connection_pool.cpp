#include "transport/stream/http_connection_pool.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include <fmt/core.h>

#include "runtime/clock.h"
#include "transport/connection_limits.h"
#include "transport/stream/beast_stream.h"
#include "transport/stream/http_fields.h"
#include "transport/stream/stream_limits.h"

namespace voxcast {
namespace {

namespace http = boost::beast::http;
using BeastRequest = http::request<http::string_body>;

// Shorter than the server's timeout, so that a request does not race with the server's close.
constexpr Duration idle_connection_timeout = transport_idle_timeout / 2;

// After its request has timed out, a connection may still complete its handshake or its response,
// and is then reused. Replacing it would cost a slow server a handshake for each timeout.
constexpr Duration late_completion_timeout = 10s;

Result<BeastRequest> make_beast_request(const Address& address, HttpRequest request) {
  BeastRequest message;
  VOXCAST_RETURN_IF_ERROR(check_header_text(request.method + request.target));
  request.headers.emplace("host", format_address(address));
  VOXCAST_RETURN_IF_ERROR(write_http_headers(request.headers, message));
  message.method_string(request.method);
  message.target(request.target);
  message.body() = std::move(request.body);
  message.prepare_payload();
  return message;
}

struct PooledConnection {
  Role expected_role;
  NodeName expected_name;
  std::shared_ptr<TcpStream> stream;
  CertificateIdentity peer;
  BeastStream beast_stream{stream};
  boost::beast::flat_buffer read_buffer;
  std::optional<http::response_parser<http::string_body>> parser;
  BeastRequest request;                  // Until it is written.
  HttpClient::Callback callback;         // Empty while the connection is idle, and after a timeout.
  EventLoop::TimerId timeout_timer = 0;  // Runs while callback is set.
  bool is_idle = false;
};

class HttpConnectionPool final : public HttpClient {
 public:
  HttpConnectionPool(EventLoop& loop, TlsClientSettings settings)
      : loop_(loop), settings_(std::move(settings)) {}

  ~HttpConnectionPool() override {
    for (auto entry = connections_.begin(); entry != connections_.end();) {
      entry = remove_connection(entry);
    }
  }

  void send_request(const Address& address, Role expected_role, HttpRequest request,
                    Duration timeout, Callback callback) override {
    const NodeName expected_name = request.server_name;
    Result<BeastRequest> message = make_beast_request(address, std::move(request));
    auto entry = find_idle_connection(address, expected_role, expected_name);
    const bool is_connected = entry != connections_.end();
    if (!is_connected) entry = open_connection(address, expected_role, expected_name);
    PooledConnection& connection = *entry->second;
    connection.is_idle = false;
    connection.callback = std::move(callback);
    connection.timeout_timer = loop_.start_timer(timeout, [&connection, timeout](TimePoint now) {
      connection.request = {};
      std::exchange(connection.callback, nullptr)(
          now, make_error(ErrorCode::Timeout,
                          fmt::format("timed out after {} ms", to_milliseconds(timeout))));
    });
    if (!message) return connection.stream->fail_connection(message.error());
    connection.request = *std::move(message);
    connection.stream->set_deadline(timeout + late_completion_timeout);
    if (is_connected) write_request(connection);
  }

 private:
  // An entry stays valid until its stream is closed.
  using ConnectionMap = std::multimap<Address, std::shared_ptr<PooledConnection>>;
  using Entry = ConnectionMap::iterator;

  Entry find_idle_connection(const Address& address, Role expected_role,
                             const NodeName& expected_name) {
    for (auto [entry, end] = connections_.equal_range(address); entry != end; ++entry) {
      if (entry->second->is_idle && entry->second->expected_role == expected_role &&
          entry->second->expected_name == expected_name && !entry->second->stream->has_failed()) {
        return entry;
      }
    }
    return connections_.end();
  }

  Entry open_connection(const Address& address, Role expected_role, const NodeName& expected_name) {
    const auto connection =
        std::make_shared<PooledConnection>(expected_role, expected_name, TcpStream::create(loop_));
    const auto entry = connections_.emplace(address, connection);
    connection->stream->connect_as_client(
        settings_, address, expected_role, [this, entry](const Result<CertificateIdentity>& peer) {
          if (!peer) return fail_request(entry, peer.error());
          const Status status = check_server_name(peer->name, entry->second->expected_name);
          if (!status) return fail_request(entry, status.error());
          entry->second->peer = *peer;
          entry->second->read_buffer.reserve(http_read_size);
          read_response(entry);
          if (entry->second->callback) return write_request(*entry->second);
          mark_idle(*entry->second);
        });
    return entry;
  }

  static void mark_idle(PooledConnection& connection) {
    connection.is_idle = true;
    connection.stream->set_deadline(idle_connection_timeout);
  }

  Callback take_callback(PooledConnection& connection) {
    if (connection.callback) loop_.cancel_timer(connection.timeout_timer);
    return std::exchange(connection.callback, nullptr);
  }

  static void write_request(PooledConnection& connection) {
    const Status status =
        connection.stream->check_protocol(connection.peer, connection.request.target());
    if (!status) return connection.stream->fail_connection(status.error());
    connection.parser->skip(connection.request.method() == http::verb::head);
    http::write(connection.beast_stream, std::exchange(connection.request, {}));
  }

  // Also runs on an idle connection, to notice when the server closes it.
  void read_response(Entry entry) {
    const std::shared_ptr<PooledConnection> connection = entry->second;
    connection->parser.emplace().body_limit(max_http_body_size);
    http::async_read(connection->beast_stream, connection->read_buffer, *connection->parser,
                     [this, entry, connection](boost::system::error_code error, std::size_t) {
                       if (connection->stream->is_closed()) return;
                       if (error || connection->is_idle) {
                         return fail_request(entry, connection->stream->describe_error(error));
                       }
                       complete_request(entry);
                     });
  }

  void complete_request(Entry entry) {
    PooledConnection& connection = *entry->second;
    http::response<http::string_body> message = connection.parser->release();
    const Callback callback = take_callback(connection);
    if (message.keep_alive()) {
      mark_idle(connection);
      read_response(entry);
    } else {
      remove_connection(entry);
    }
    if (!callback) return;
    callback(get_monotonic_time(), HttpResponse{.status = static_cast<int>(message.result_int()),
                                                .content_type = message[http::field::content_type],
                                                .body = std::move(message.body()),
                                                .headers = read_http_headers(message)});
  }

  void fail_request(Entry entry, const Error& error) {
    const Address address = entry->first;
    const NodeName expected_name = entry->second->expected_name;
    const bool was_idle = entry->second->is_idle;
    const Callback callback = take_callback(*entry->second);
    remove_connection(entry);
    if (was_idle) return;
    // If the server lost power, its idle connections are dead too, and each would fail a request.
    for (auto [other, end] = connections_.equal_range(address); other != end;) {
      const bool is_stale = other->second->is_idle && other->second->expected_name == expected_name;
      other = is_stale ? remove_connection(other) : std::next(other);
    }
    if (callback) callback(get_monotonic_time(), error);
  }

  Entry remove_connection(Entry entry) {
    entry->second->stream->close();
    take_callback(*entry->second);
    return connections_.erase(entry);
  }

  EventLoop& loop_;
  TlsClientSettings settings_;
  ConnectionMap connections_;
};

}  // namespace

std::unique_ptr<HttpClient> create_http_connection_pool(EventLoop& loop,
                                                        TlsClientSettings settings) {
  return std::make_unique<HttpConnectionPool>(loop, std::move(settings));
}

}  // namespace voxcast
