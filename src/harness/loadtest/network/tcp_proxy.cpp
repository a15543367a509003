#include <deque>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>

#include "core/bytes.h"
#include "harness/loadtest/network/proxy.h"
#include "runtime/clock.h"
#include "transport/socket_option.h"

namespace voxcast {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// Bounds what the proxy holds of one direction, as a TCP window does.
constexpr std::size_t window_size = 256 << 10;
constexpr Duration stall_poll_interval = 20ms;
// Under backbone_loss, data with a lost segment waits for Linux's minimum retransmission timeout.
constexpr Duration retransmission_timeout = 200ms;
constexpr double segment_size = 1448;

tcp::endpoint to_tcp_endpoint(Ipv4Endpoint endpoint) {
  return {asio::ip::address_v4(endpoint.ip), endpoint.port};
}

// Lives as long as one of its operations is pending.
class ProxiedConnection : public std::enable_shared_from_this<ProxiedConnection> {
 public:
  ProxiedConnection(NetworkState& network, tcp::socket client_socket, int client_node_index,
                    int server_node_index, Random random)
      : network_(network),
        server_(tcp::socket(client_socket.get_executor()), server_node_index),
        client_(std::move(client_socket), client_node_index),
        delay_(network.get_plan().get_node_delay(client_node_index, server_node_index)),
        initial_power_loss_count_(count_power_losses()),
        random_(random) {}

  // The kernel has already accepted the client, so the handshake's round trip is added here.
  void connect_to_server(Ipv4Endpoint client, Ipv4Endpoint target) {
    wait_for_path(client_, get_monotonic_time() + 2 * delay_, [=, this] {
      error_code error;
      server_.socket.open(tcp::v4(), error);
      server_.socket.bind(to_tcp_endpoint({client.ip, 0}), error);
      server_.socket.async_connect(to_tcp_endpoint(target),
                                   [self = shared_from_this()](const error_code& error) {
                                     error ? self->reset_connection() : self->start_forwarding();
                                   });
    });
  }

 private:
  struct Chunk {
    TimePoint due_time;
    Bytes data;  // Empty at the end of the stream.
  };

  // One socket, with the data that was read from it and is not yet written to the other.
  struct Side {
    Side(tcp::socket socket, int node_index)
        : timer(socket.get_executor()), socket(std::move(socket)), node_index(node_index) {}

    asio::steady_timer timer;
    tcp::socket socket;
    int node_index;
    std::unique_ptr<std::uint8_t[]> read_buffer =
        std::make_unique_for_overwrite<std::uint8_t[]>(window_size);
    std::deque<Chunk> chunks;
    std::size_t queued_size = 0;
    bool is_window_full = false;
  };

  int count_power_losses() const {
    return network_.get_power_loss_count(client_.node_index) +
           network_.get_power_loss_count(server_.node_index);
  }

  // Calls resume when due_time has passed and the path works in both directions.
  void wait_for_path(Side& side, TimePoint due_time, std::function<void()> resume) {
    Duration wait = due_time - get_monotonic_time();
    if (network_.is_blocked(client_.node_index, server_.node_index) ||
        network_.is_blocked(server_.node_index, client_.node_index)) {
      wait = stall_poll_interval;
    }
    if (wait <= 0us) {
      return count_power_losses() == initial_power_loss_count_ ? resume() : reset_connection();
    }
    side.timer.expires_after(wait);
    side.timer.async_wait([self = shared_from_this(), &side, due_time,
                           resume = std::move(resume)](const error_code& error) {
      if (!error) self->wait_for_path(side, due_time, resume);
    });
  }

  void start_forwarding() {
    error_code error;
    client_.socket.set_option(tcp::no_delay(true), error);
    server_.socket.set_option(tcp::no_delay(true), error);
    read_chunk(client_, server_);
    read_chunk(server_, client_);
  }

  void read_chunk(Side& source, Side& destination) {
    source.socket.async_read_some(
        asio::buffer(source.read_buffer.get(), window_size),
        [&, self = shared_from_this()](const error_code&, std::size_t size) {
          self->queue_chunk(source, destination, size);
        });
  }

  void queue_chunk(Side& source, Side& destination, std::size_t size) {
    network_.add_sent_size(source.node_index, size);
    const double loss_probability =
        network_.get_faults().get_loss_probability(source.node_index, destination.node_index);
    const bool has_loss =
        !random_.draw_bernoulli(std::pow(1 - loss_probability, std::ceil(size / segment_size)));
    const Duration delay =
        delay_ + network_.get_faults().get_extra_delay(source.node_index, destination.node_index);
    source.chunks.push_back(
        {get_monotonic_time() + delay + (has_loss ? retransmission_timeout : 0us),
         Bytes(source.read_buffer.get(), source.read_buffer.get() + size)});
    source.queued_size += size;
    source.is_window_full = source.queued_size >= window_size;
    if (source.chunks.size() == 1) write_chunk(source, destination);
    if (size > 0 && !source.is_window_full) read_chunk(source, destination);
  }

  void write_chunk(Side& source, Side& destination) {
    wait_for_path(source, source.chunks.front().due_time, [&, this] {
      if (source.chunks.front().data.empty()) {
        error_code error;
        destination.socket.shutdown(tcp::socket::shutdown_send, error);
        return;
      }
      asio::async_write(destination.socket, asio::buffer(source.chunks.front().data),
                        [&, self = shared_from_this()](const error_code& error, std::size_t) {
                          self->finish_write(source, destination, error);
                        });
    });
  }

  void finish_write(Side& source, Side& destination, const error_code& error) {
    if (error) {
      return wait_for_path(source, get_monotonic_time() + delay_, [this] { reset_connection(); });
    }
    disable_delayed_acknowledgments(destination.socket.native_handle());
    source.queued_size -= source.chunks.front().data.size();
    source.chunks.pop_front();
    if (!source.chunks.empty()) write_chunk(source, destination);
    if (source.queued_size < window_size && std::exchange(source.is_window_full, false)) {
      read_chunk(source, destination);
    }
  }

  void reset_connection() {
    for (Side* side : {&client_, &server_}) {
      error_code error;
      side->socket.set_option(tcp::socket::linger(true, 0), error);
      side->socket.close(error);
      side->timer.cancel();
    }
  }

  NetworkState& network_;
  Side server_;
  Side client_;
  Duration delay_;
  int initial_power_loss_count_;
  Random random_;
};

class ForwardingTcpProxy : public TcpProxy {
 public:
  // Throws if route.advertised cannot be bound.
  ForwardingTcpProxy(EventLoop& loop, NetworkState& network, ProxyRoute route)
      : network_(network),
        route_(std::move(route)),
        random_(Random(network.get_plan().nodes[route_.node_index].seed).derive_stream("tcp")),
        acceptor_(loop.get_io_context(), to_tcp_endpoint(route_.advertised)) {
    accept_connection();
  }

 private:
  void accept_connection() {
    acceptor_.async_accept(client_endpoint_, [this](const error_code& error, tcp::socket socket) {
      if (error == asio::error::operation_aborted) return;
      if (!error) start_connection(std::move(socket));
      accept_connection();
    });
  }

  void start_connection(tcp::socket socket) {
    const Ipv4Endpoint client{client_endpoint_.address().to_v4().to_uint(),
                              client_endpoint_.port()};
    if (const std::optional<int> node_index = route_.identify_client(client)) {
      std::make_shared<ProxiedConnection>(network_, std::move(socket), *node_index,
                                          route_.node_index, Random(random_.draw_bits()))
          ->connect_to_server(client, route_.target);
    }
  }

  NetworkState& network_;
  ProxyRoute route_;
  Random random_;
  tcp::acceptor acceptor_;
  tcp::endpoint client_endpoint_;
};

}  // namespace

Result<std::unique_ptr<TcpProxy>> create_tcp_proxy(EventLoop& loop, NetworkState& network,
                                                   ProxyRoute route) {
  const std::string address = format_address(to_address(to_socket_address(route.advertised)));
  try {
    return {std::make_unique<ForwardingTcpProxy>(loop, network, std::move(route))};
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::Io, "cannot listen on " + address + ": " + error.code().message());
  }
}

}  // namespace voxcast
