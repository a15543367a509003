// Replaces udp_socket.cpp in a build with VOXCAST_VIEWER_ONLY. It makes one system call for each
// datagram, through Asio alone, and supports outgoing connections only.

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

#include "runtime/clock.h"
#include "transport/datagram/udp_socket.h"
#include "transport/socket_option.h"
#include "transport/transport.h"

namespace voxcast {
namespace {

namespace asio = boost::asio;
using asio::ip::udp;
using boost::system::error_code;

// After this many datagrams, timers and other sockets run.
constexpr int max_datagrams_per_wakeup = 64;

udp::endpoint to_udp_endpoint(const SocketAddress& address) {
  sockaddr_storage storage{};
  const socklen_t size = to_native_address(address, storage);
  udp::endpoint endpoint;
  std::memcpy(endpoint.data(), &storage, size);
  return endpoint;
}

// A pending receive operation shares it, because Windows writes to the buffers until it completes.
struct SocketState : std::enable_shared_from_this<SocketState> {
  SocketState(udp::socket socket, UdpSocket::Receiver receiver)
      : socket(std::move(socket)), receiver(std::move(receiver)) {}

  void start_receiving() {
    socket.async_receive_from(asio::buffer(buffer), source,
                              std::bind_front(&SocketState::handle_datagrams, shared_from_this()));
  }

  // An error concerns one datagram: Windows reports an ICMP "port unreachable" here, for example.
  void handle_datagrams(error_code error, std::size_t size) {
    for (int count = 1; socket.is_open() && error != asio::error::would_block; ++count) {
      if (!error && size <= max_datagram_size) {
        receiver(get_monotonic_time(), to_socket_address(*source.data()), {buffer.data(), size});
      }
      if (count == max_datagrams_per_wakeup) break;
      size = socket.receive_from(asio::buffer(buffer), source, 0, error);
    }
    if (socket.is_open()) start_receiving();
  }

  udp::socket socket;
  UdpSocket::Receiver receiver;
  udp::endpoint source;
  std::array<std::uint8_t, max_datagram_size + 1> buffer{};  // The last byte detects truncation.
};

class PortableUdpSocket final : public UdpSocket {
 public:
  PortableUdpSocket(udp::socket socket, Receiver receiver)
      : state_(std::make_shared<SocketState>(std::move(socket), std::move(receiver))) {
    state_->start_receiving();
  }

  ~PortableUdpSocket() override {
    error_code ignored_error;
    state_->socket.close(ignored_error);
  }

  SocketAddress get_local_address() const override {
    error_code ignored_error;
    return to_socket_address(*state_->socket.local_endpoint(ignored_error).data());
  }

  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override {
    error_code error_treated_as_loss;
    state_->socket.send_to(asio::buffer(datagram.data(), datagram.size()),
                           to_udp_endpoint(destination), 0, error_treated_as_loss);
  }

  // Only a listener calls this.
  void share_port() override {}

 private:
  std::shared_ptr<SocketState> state_;
};

}  // namespace

Result<std::unique_ptr<UdpSocket>> UdpSocket::open(EventLoop& loop, const SocketAddress& address,
                                                   Receiver receiver,
                                                   const UdpSocketOptions& options) {
  const udp::endpoint endpoint = to_udp_endpoint(address);
  udp::socket socket(loop.get_io_context());
  error_code error;
  socket.open(endpoint.protocol(), error);
  if (!error) socket.non_blocking(true, error);
  if (!error) socket.bind(endpoint, error);
  if (error) {
    return make_error(
        ErrorCode::Io,
        "cannot bind UDP address " + format_address(to_address(address)) + ": " + error.message());
  }
  disable_inheritance(socket.native_handle());
  set_socket_option(socket.native_handle(), SOL_SOCKET, SO_RCVBUF, options.kernel_buffer_size);
  return {std::make_unique<PortableUdpSocket>(std::move(socket), std::move(receiver))};
}

}  // namespace voxcast
