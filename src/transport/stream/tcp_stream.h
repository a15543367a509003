#pragma once

#include <functional>
#include <memory>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "runtime/event_loop.h"
#include "security/openssl.h"
#include "transport/socket_address.h"

namespace voxcast {

using LoopExecutor = boost::asio::io_context::executor_type;
using TcpSocket = boost::asio::basic_stream_socket<boost::asio::ip::tcp, LoopExecutor>;

boost::asio::ip::tcp::endpoint to_tcp_endpoint(const SocketAddress& address);

struct TlsClientSettings {
  std::shared_ptr<SSL_CTX> context;
  std::optional<SocketAddress> source_address;
  std::optional<Bytes> proof;  // Present, if only empty, for a viewer's WebSocket.
};

// A TCP connection with optional TLS, a deadline and buffered writes: all the writes of one
// callback leave in as few TLS records and system calls as possible.
class TcpStream {
 public:
  using PeerCallback = std::function<void(const Result<CertificateIdentity>& peer)>;
  using ReadCallback = std::function<void(boost::system::error_code error, std::size_t size)>;
  using ReadScheduler = std::function<void(std::function<void()> process_bytes)>;

  static std::shared_ptr<TcpStream> create(EventLoop& loop);
  static std::shared_ptr<TcpStream> create(EventLoop& loop, TcpSocket accepted_socket,
                                           std::shared_ptr<void> quota_slot);
  virtual ~TcpStream() = default;

  // Neither calls callback after close(). Without a context, the connection stays unencrypted.
  virtual void connect_as_client(const TlsClientSettings& settings, const Address& address,
                                 Role expected_role, PeerCallback callback) = 0;
  // Before accept_as_server(): calls callback with the first bytes, which remain unread, unless the
  // connection ends or the deadline passes first. That deadline is then cleared.
  virtual void peek_first_bytes(std::function<void(std::string_view bytes)> callback) = 0;
  // In place of accept_as_server(): answers that the server is busy, in TLS or HTTP, and closes. A
  // TLS client fails with ErrorCode::LimitExceeded.
  virtual void refuse_as_server(bool uses_tls) = 0;
  // In place of accept_as_server(): closes this stream, and calls callback on the thread of loop
  // with another for the same connection. This stream's loop must outlive that stream.
  virtual void move_to_loop(EventLoop& loop,
                            std::function<void(std::shared_ptr<TcpStream>)> callback) = 0;
  virtual void accept_as_server(SSL_CTX* context, PeerCallback callback) = 0;
  // Requires a finished handshake. As check_node_protocol(), but passes for status_route.
  virtual Status check_protocol(const CertificateIdentity& peer, std::string_view target) = 0;

  // While scheduler is set, received bytes reach TLS or a reader only when it calls process_bytes.
  // The deadline, which must be set, excludes that wait. close() resets scheduler.
  virtual void set_read_scheduler(ReadScheduler scheduler) = 0;
  virtual void read_some(MutableByteSpan buffer, ReadCallback callback) = 0;
  virtual void write_bytes(ByteSpan bytes) = 0;
  virtual std::size_t get_queued_size() const = 0;
  // Calls callback when the queue is empty or the connection has failed.
  virtual void wait_until_flushed(std::function<void()> callback) = 0;
  // Limits the unsent bytes in the kernel, where get_queued_size() cannot see them.
  virtual void set_kernel_backlog_limit(int size) = 0;
  // Shortens the retransmission timeout and selects BBR congestion control. Returns false if the
  // kernel lacks BBR, or denies it to this process.
  virtual bool tune_for_lossy_link() = 0;
  // Linux delays the acknowledgments of a socket that also sends by 40 ms. That stalls a peer whose
  // congestion window is small, as BBR's is at times.
  virtual void enable_prompt_acknowledgments() = 0;
  // Limits each TLS record, of which the peer can read nothing until all of it has arrived.
  virtual void set_max_record_size(int size) = 0;

  // Calls fail_connection() after timeout. Replaces the previous deadline.
  virtual void set_deadline(Duration timeout) = 0;
  // Closes the socket, so that pending operations fail and describe_error() returns reason.
  virtual void fail_connection(Error reason) = 0;
  virtual bool has_failed() const = 0;
  virtual Error describe_error(const boost::system::error_code& error) const = 0;

  // For an owner that is finished with the connection and may be destroyed. Pending callbacks
  // still run, so each checks is_closed() before it uses the owner.
  virtual void close() = 0;
  virtual bool is_closed() const = 0;
  virtual LoopExecutor get_executor() = 0;
};

}  // namespace voxcast
