#include "transport/stream/tcp_listener.h"

#include "runtime/file_descriptor.h"
#include "transport/socket_option.h"
#include "transport/source_quota.h"

namespace voxcast {
namespace {

using boost::asio::ip::tcp;
using Acceptor = boost::asio::basic_socket_acceptor<tcp, LoopExecutor>;

// accept() fails while the process has no free file descriptor; retrying at once would spin.
constexpr Duration accept_retry_delay = 50ms;

class AsioTcpListener final : public TcpListener {
 public:
  AsioTcpListener(EventLoop& loop, Acceptor acceptor, std::size_t slot_count, Callback callback)
      : loop_(loop),
        acceptor_(std::move(acceptor)),
        callback_(std::move(callback)),
        quota_(std::make_shared<SourceQuota>(slot_count)) {
    accept_connection();
  }

  ~AsioTcpListener() override { loop_.cancel_timer(retry_timer_); }

  std::uint16_t get_port() const override { return acceptor_.local_endpoint().port(); }

 private:
  void accept_connection() {
    acceptor_.async_accept([this, lifetime = std::weak_ptr(quota_)](boost::system::error_code error,
                                                                    TcpSocket socket) {
      if (lifetime.expired()) return;
      if (error) {
        retry_timer_ =
            loop_.start_timer(accept_retry_delay, [this](TimePoint) { accept_connection(); });
        return;
      }
      admit_connection(std::move(socket));
      accept_connection();
    });
  }

  void admit_connection(TcpSocket socket) {
    boost::system::error_code error;
    const SocketAddress peer = to_socket_address(*socket.remote_endpoint(error).data());
    const SourcePrefix source = get_source_prefix(peer);
    if (error || !quota_->acquire_slot(source)) return;
    std::shared_ptr<void> slot(nullptr, [weak_quota = std::weak_ptr(quota_), source](void*) {
      if (const auto quota = weak_quota.lock()) quota->release_slot(source);
    });
    fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
    callback_(TcpStream::create(loop_, std::move(socket), std::move(slot)), peer);
  }

  EventLoop& loop_;
  Acceptor acceptor_;
  Callback callback_;
  EventLoop::TimerId retry_timer_ = 0;
  std::shared_ptr<SourceQuota> quota_;
};

}  // namespace

std::size_t compute_connection_limit(const TcpListenerOptions& options,
                                     std::size_t descriptor_limit) {
  return std::min({options.max_connection_count, descriptor_limit / 4,
                   descriptor_limit / 2 / options.shard_count});
}

Result<std::unique_ptr<TcpListener>> TcpListener::open(EventLoop& loop,
                                                       const TcpListenerOptions& options,
                                                       Callback callback) {
  try {
    const tcp::endpoint endpoint = to_tcp_endpoint(options.address);
    Acceptor acceptor(loop.get_io_context(), endpoint.protocol());
    acceptor.set_option(Acceptor::reuse_address(true));
    set_socket_option(acceptor.native_handle(), SOL_SOCKET, SO_REUSEPORT, options.is_shared);
    acceptor.bind(endpoint);
    acceptor.listen();
    fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    const std::size_t slot_count = compute_connection_limit(options, raise_descriptor_limit());
    return {std::make_unique<AsioTcpListener>(loop, std::move(acceptor), slot_count,
                                              std::move(callback))};
  } catch (const boost::system::system_error& exception) {
    errno = exception.code().value();
    return make_errno_error("bind TCP address " + format_address(to_address(options.address)));
  }
}

}  // namespace voxcast
