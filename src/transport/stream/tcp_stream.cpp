#include "transport/stream/tcp_stream.h"

#include <fmt/core.h>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>

#include "security/node_protocol.h"
#include "security/tls_context.h"
#include "transport/http.h"
#include "transport/resolver.h"
#include "transport/socket_option.h"
#include "transport/stream/cluster_alpn.h"

namespace voxcast {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

// An address that is silent for this long is tried again after the host's other addresses.
constexpr Duration first_attempt_timeout = 250ms;
// Holds the ClientHello of a native client, or a request line.
constexpr std::size_t max_peeked_size = 2048;
// TLS has no alert for a busy server; this record is a fatal internal_error.
constexpr std::string_view tls_refusal("\x15\x03\x03\x00\x02\x02\x50", 7);
constexpr std::string_view http_refusal =
    "HTTP/1.1 503 Service Unavailable\r\nRetry-After: 1\r\nContent-Length: 0\r\n\r\n";

struct ScheduledSocket : TcpSocket {
  explicit ScheduledSocket(TcpSocket socket) : TcpSocket(std::move(socket)) {}

  // handler keeps this socket alive.
  template <typename Handler>
  void async_read_some(asio::mutable_buffer buffer, Handler handler) {
    if (!scheduler) return TcpSocket::async_read_some(buffer, std::move(handler));
    TcpSocket::async_read_some(
        buffer, [this, shared = std::make_shared<Handler>(std::move(handler))](error_code error,
                                                                               std::size_t size) {
          if (error || !scheduler) return (*shared)(error, size);
          scheduler([shared, size] { (*shared)(error_code(), size); });
        });
  }

  TcpStream::ReadScheduler scheduler;
};

class AsioTcpStream final : public TcpStream, public std::enable_shared_from_this<AsioTcpStream> {
 public:
  AsioTcpStream(EventLoop& loop, TcpSocket socket, std::shared_ptr<void> quota_slot)
      : loop_(loop),
        socket_(std::move(socket)),
        deadline_timer_(loop.get_io_context()),
        quota_slot_(std::move(quota_slot)) {}

  void connect_as_client(const TlsClientSettings& settings, const Address& address,
                         Role expected_role, PeerCallback callback) override {
    tls_.emplace(socket_, SSL_new(settings.context.get()));
    // Some firewalls admit TLS only with a server name.
    if (!to_socket_address(address))
      SSL_set_tlsext_host_name(tls_->native_handle(), address.host.c_str());
    if (settings.proof) offer_proof(*tls_->native_handle(), *settings.proof);
    source_address_ = settings.source_address;
    expected_role_ = expected_role;
    resolved_event_.async_wait([self = shared_from_this(), callback](error_code) {
      self->connect_to_next_candidate({}, callback);
    });
    resolve_address(loop_, address, [self = shared_from_this()](const ResolvedAddresses& result) {
      if (!result) return self->fail_connection(result.error());
      self->candidates_ = *result;
      self->short_attempt_count_ = result->size() > 1 ? result->size() : 0;
      self->resolved_event_.cancel();
    });
  }

  void peek_first_bytes(std::function<void(std::string_view bytes)> callback) override {
    socket_.async_wait(TcpSocket::wait_read, [self = shared_from_this(),
                                              callback = std::move(callback)](error_code error) {
      if (error || self->failure_) return;
      std::array<char, max_peeked_size> buffer{};
      self->socket_.non_blocking(true, error);
      const std::size_t size =
          self->socket_.receive(asio::buffer(buffer), TcpSocket::message_peek, error);
      if (error == asio::error::would_block) return self->peek_first_bytes(callback);
      self->deadline_timer_.expires_at(asio::steady_timer::time_point::max());
      if (!error) callback({buffer.data(), size});
    });
  }

  // Closing a socket with unread bytes would reset the connection, and discard the answer.
  void refuse_as_server(bool uses_tls) override {
    std::array<char, max_peeked_size> buffer{};
    error_code ignored_error;
    socket_.receive(asio::buffer(buffer), 0, ignored_error);
    socket_.send(asio::buffer(uses_tls ? tls_refusal : http_refusal), 0, ignored_error);
    close();
  }

  void move_to_loop(EventLoop& loop,
                    std::function<void(std::shared_ptr<TcpStream>)> callback) override {
    error_code error;
    const asio::ip::tcp protocol = socket_.local_endpoint(error).protocol();
    const TcpSocket::native_handle_type handle = socket_.release(error);
    close();
    if (error) return;
    // The listener's quota is not thread-safe.
    std::shared_ptr<void> slot(
        nullptr, [&listener_loop = loop_, slot = std::move(quota_slot_)](void*) mutable {
          listener_loop.post([slot = std::move(slot)](TimePoint) {});
        });
    loop.post([&loop, protocol, handle, slot = std::move(slot),
               callback = std::move(callback)](TimePoint) {
      TcpSocket socket(loop.get_io_context());
      error_code ignored_error;  // The handshake then fails.
      socket.assign(protocol, handle, ignored_error);
      callback(create(loop, std::move(socket), slot));
    });
  }

  void accept_as_server(SSL_CTX* context, PeerCallback callback) override {
    if (context) tls_.emplace(socket_, SSL_new(context));
    start_handshake(asio::ssl::stream_base::server, callback);
  }

  Status check_protocol(const CertificateIdentity& peer, std::string_view target) override {
    if (!tls_ || target == status_route) return {};
    return check_node_protocol(*tls_->native_handle(), peer);
  }

  void set_read_scheduler(ReadScheduler scheduler) override {
    socket_.scheduler = nullptr;
    if (!scheduler) return;
    // process_bytes keeps this stream alive.
    socket_.scheduler = [this, scheduler](const std::function<void()>& process_bytes) {
      const auto remaining_time =
          std::chrono::ceil<Duration>(deadline_timer_.expiry() - std::chrono::steady_clock::now());
      deadline_timer_.expires_at(asio::steady_timer::time_point::max());
      scheduler([this, remaining_time, process_bytes] {
        set_deadline(remaining_time);
        process_bytes();
      });
    };
  }

  void read_some(MutableByteSpan buffer, ReadCallback callback) override {
    ReadCallback handler = [self = shared_from_this(), callback = std::move(callback)](
                               error_code error, std::size_t size) {
      callback(self->failure_ ? asio::error::operation_aborted : error, size);
    };
    const asio::mutable_buffer asio_buffer(buffer.data(), buffer.size());
    if (tls_) return tls_->async_read_some(asio_buffer, std::move(handler));
    socket_.async_read_some(asio_buffer, std::move(handler));
  }

  void write_bytes(ByteSpan bytes) override {
    if (failure_) return;
    queued_bytes_.insert(queued_bytes_.end(), bytes.begin(), bytes.end());
    if (std::exchange(is_writing_, true)) return;
    asio::post(get_executor(), [self = shared_from_this()] { self->continue_writing(); });
  }

  std::size_t get_queued_size() const override {
    return queued_bytes_.size() + unwritten_bytes_.size();
  }

  void wait_until_flushed(std::function<void()> callback) override {
    if (!is_writing_) return asio::post(get_executor(), std::move(callback));
    flushed_event_.async_wait([callback = std::move(callback)](error_code) { callback(); });
  }

  void set_kernel_backlog_limit(int size) override {
    limit_unsent_size(socket_.native_handle(), size);
  }

  bool tune_for_lossy_link() override {
    shorten_retransmission_timeout(socket_.native_handle());
    return select_congestion_control(socket_.native_handle(), "bbr");
  }

  void enable_prompt_acknowledgments() override { acknowledges_promptly_ = true; }

  void set_max_record_size(int size) override {
    if (!tls_) return;
    SSL_set_max_send_fragment(tls_->native_handle(), size);
    // With partial writes, each record would take a system call.
    SSL_clear_mode(tls_->native_handle(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  }

  void set_deadline(Duration timeout) override {
    deadline_timer_.expires_after(timeout);
    deadline_timer_.async_wait([weak_self = weak_from_this(), timeout](error_code error) {
      const auto self = weak_self.lock();
      // The deadline may have been replaced after this handler was queued.
      if (error || !self || self->deadline_timer_.expiry() > std::chrono::steady_clock::now())
        return;
      self->fail_connection(make_error(
          ErrorCode::Timeout, fmt::format("timed out after {} ms", to_milliseconds(timeout))));
    });
  }

  void fail_connection(Error reason) override {
    if (!failure_) failure_ = std::move(reason);
    error_code ignored_error;
    socket_.close(ignored_error);
    // A DNS lookup cannot be cancelled, so the caller does not wait for it.
    resolved_event_.cancel();
  }

  Error describe_error(const error_code& error) const override {
    if (failure_) return *failure_;
    if (error.category() != asio::error::get_ssl_category()) {
      return make_error(ErrorCode::Unavailable, error.message());
    }
    if (ERR_GET_REASON(static_cast<unsigned>(error.value())) == SSL_R_TLSV1_ALERT_INTERNAL_ERROR)
      return make_error(ErrorCode::LimitExceeded, "the server refused the TLS handshake");
    return make_error(ErrorCode::PermissionDenied, "TLS failed: " + error.message());
  }

  void close() override {
    is_closed_ = true;
    socket_.scheduler = nullptr;
    fail_connection(make_error(ErrorCode::Unavailable, "the connection is closed"));
  }

  bool has_failed() const override { return failure_.has_value(); }
  bool is_closed() const override { return is_closed_; }
  LoopExecutor get_executor() override { return socket_.get_executor(); }

 private:
  void connect_to_next_candidate(error_code error, const PeerCallback& callback) {
    if (failure_ || candidates_.empty()) return finish_handshake(error, callback);
    const SocketAddress destination = candidates_.front();
    candidates_.erase(candidates_.begin());
    handshake_destination_ = destination;
    socket_.close(error);
    socket_.open(to_tcp_endpoint(destination).protocol(), error);
    if (!error) disable_inheritance(socket_.native_handle());
    if (!error && source_address_ && source_address_->is_ipv4() == destination.is_ipv4()) {
      defer_port_selection(socket_.native_handle());
      socket_.bind(to_tcp_endpoint(*source_address_), error);
    }
    if (error) return connect_to_next_candidate(error, callback);
    if (short_attempt_count_ > 0) limit_attempt(destination);
    socket_.async_connect(to_tcp_endpoint(destination),
                          [self = shared_from_this(), callback](error_code error) {
                            self->attempt_timer_.expires_at(asio::steady_timer::time_point::max());
                            if (error) return self->connect_to_next_candidate(error, callback);
                            self->start_handshake(asio::ssl::stream_base::client, callback);
                          });
  }

  void limit_attempt(const SocketAddress& destination) {
    --short_attempt_count_;
    attempt_timer_.expires_after(first_attempt_timeout);
    attempt_timer_.async_wait([self = shared_from_this(), destination](error_code error) {
      // The attempt may have ended after this handler was queued.
      if (error || self->attempt_timer_.expiry() > std::chrono::steady_clock::now()) return;
      self->candidates_.push_back(destination);
      get_resolver(self->loop_).report_timeout(destination);
      self->socket_.cancel(error);
    });
  }

  void start_handshake(asio::ssl::stream_base::handshake_type side, const PeerCallback& callback) {
    set_socket_option(socket_.native_handle(), IPPROTO_TCP, TCP_NODELAY, 1);
    if (!tls_) return finish_handshake({}, callback);
    tls_->async_handshake(side, [self = shared_from_this(), callback](error_code error) {
      self->finish_handshake(error, callback);
    });
  }

  Result<CertificateIdentity> get_handshake_result(const error_code& error) {
    if (tls_) VOXCAST_RETURN_IF_ERROR(check_peer_certificate(*tls_->native_handle()));
    if (error || failure_) return describe_error(error);
    return tls_ ? verify_peer_role(*tls_->native_handle(), expected_role_) : CertificateIdentity{};
  }

  void finish_handshake(const error_code& error, const PeerCallback& callback) {
    // A path that drops only large packets completes the TCP handshake, but not that of TLS.
    if (failure_ && handshake_destination_ && !candidates_.empty())
      get_resolver(loop_).report_timeout(*handshake_destination_);
    if (!is_closed_) callback(get_handshake_result(error));
  }

  void continue_writing() {
    if (unwritten_bytes_.empty()) {
      write_buffer_.clear();
      write_buffer_.swap(queued_bytes_);
      unwritten_bytes_ = write_buffer_;
    }
    if (unwritten_bytes_.empty() || failure_) {
      if (acknowledges_promptly_ && !failure_)
        disable_delayed_acknowledgments(socket_.native_handle());
      is_writing_ = false;
      flushed_event_.cancel();
      return;
    }
    auto handler = [self = shared_from_this()](error_code error, std::size_t size) {
      if (error) self->fail_connection(self->describe_error(error));
      self->unwritten_bytes_ = self->unwritten_bytes_.subspan(size);
      self->continue_writing();
    };
    const asio::const_buffer asio_buffer(unwritten_bytes_.data(), unwritten_bytes_.size());
    if (tls_) return tls_->async_write_some(asio_buffer, std::move(handler));
    socket_.async_write_some(asio_buffer, std::move(handler));
  }

  EventLoop& loop_;
  ScheduledSocket socket_;
  std::optional<asio::ssl::stream<ScheduledSocket&>> tls_;
  asio::steady_timer deadline_timer_;
  // Timers that never expire: cancel() runs their waiting handlers.
  asio::steady_timer resolved_event_{loop_.get_io_context(), asio::steady_timer::time_point::max()};
  asio::steady_timer flushed_event_{loop_.get_io_context(), asio::steady_timer::time_point::max()};
  std::shared_ptr<void> quota_slot_;

  std::optional<SocketAddress> source_address_;
  std::optional<Role> expected_role_;
  std::vector<SocketAddress> candidates_;
  std::optional<SocketAddress> handshake_destination_;  // Of a client.
  std::size_t short_attempt_count_ = 0;
  asio::steady_timer attempt_timer_{loop_.get_io_context()};

  Bytes queued_bytes_;
  Bytes write_buffer_;
  ByteSpan unwritten_bytes_;  // The end of write_buffer_.
  bool is_writing_ = false;
  bool is_closed_ = false;
  bool acknowledges_promptly_ = false;
  std::optional<Error> failure_;
};

}  // namespace

asio::ip::tcp::endpoint to_tcp_endpoint(const SocketAddress& address) {
  const asio::ip::address_v6 ipv6(address.ip);
  if (address.is_ipv4()) return {make_address_v4(asio::ip::v4_mapped, ipv6), address.port};
  return {ipv6, address.port};
}

std::shared_ptr<TcpStream> TcpStream::create(EventLoop& loop) {
  return create(loop, TcpSocket(loop.get_io_context()), nullptr);
}

std::shared_ptr<TcpStream> TcpStream::create(EventLoop& loop, TcpSocket accepted_socket,
                                             std::shared_ptr<void> quota_slot) {
  return std::make_shared<AsioTcpStream>(loop, std::move(accepted_socket), std::move(quota_slot));
}

}  // namespace voxcast
