#include <map>

#include <spdlog/spdlog.h>
#include <boost/asio/steady_timer.hpp>

#include "loadtest/descriptor_watcher.h"
#include "loadtest/network/burst_socket.h"
#include "loadtest/network/proxy.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

namespace asio = boost::asio;

// Calls a receiver on an event loop for everything that a socket receives.
class WatchedSocket {
 public:
  WatchedSocket(EventLoop& loop, BurstSocket socket, BurstSocket::Receiver receiver)
      : socket_(std::move(socket)),
        watcher_(loop, socket_.get_descriptor(), [this, receiver = std::move(receiver)] {
          while (socket_.receive_bursts(receiver)) {
          }
        }) {}

  void send_burst(const DatagramBurst& burst) {
    socket_.queue_burst(burst);
    socket_.flush_output();
  }

 private:
  BurstSocket socket_;
  DescriptorWatcher watcher_;
};

class UdpProxy : public Proxy {
 public:
  UdpProxy(EventLoop& loop, NetworkState& network, ProxyRoute route, BurstSocket socket)
      : loop_(loop),
        network_(network),
        route_(std::move(route)),
        random_(Random(network.get_plan().nodes[route_.node_index].seed).derive_stream("udp")),
        timer_(loop.get_io_context()),
        client_socket_(loop, std::move(socket),
                       std::bind_front(&UdpProxy::handle_client_burst, this)) {}

 private:
  struct Path {
    int source_node_index, destination_node_index;
    WatchedSocket* socket;
    Ipv4Endpoint destination;
  };
  // Each client gets its own socket toward the node, as behind a NAT.
  struct Flow {
    int client_node_index;
    std::unique_ptr<WatchedSocket> socket;
  };
  struct DelayedBurst {
    Path path;
    Bytes data;
    std::size_t datagram_size;
  };

  void handle_client_burst(TimePoint arrival_time, const DatagramBurst& burst) {
    if (const Flow* flow = find_or_add_flow(burst.remote)) {
      forward_burst({flow->client_node_index, route_.node_index, flow->socket.get(), route_.target},
                    arrival_time, burst);
    }
  }

  const Flow* find_or_add_flow(Ipv4Endpoint client) {
    if (const auto flow = flows_.find(client); flow != flows_.end()) return &flow->second;
    const std::optional<int> node_index = route_.identify_client(client);
    if (!node_index) return nullptr;
    Result<BurstSocket> socket = BurstSocket::open({client.ip, 0});
    if (!socket) {
      spdlog::error("backbone proxy: {}", socket.error().message);
      return nullptr;
    }
    const Path return_path{route_.node_index, *node_index, &client_socket_, client};
    auto watched_socket = std::make_unique<WatchedSocket>(
        loop_, std::move(*socket), std::bind_front(&UdpProxy::forward_burst, this, return_path));
    return &(flows_[client] = {*node_index, std::move(watched_socket)});
  }

  void forward_burst(const Path& path, TimePoint arrival_time, const DatagramBurst& burst) {
    const int source = path.source_node_index;
    const int destination = path.destination_node_index;
    network_.add_sent_size(source, burst.data.size());
    if (network_.is_blocked(source, destination)) return;
    const double loss_probability = network_.get_faults().get_loss_probability(source, destination);
    const Duration delay = network_.get_plan().get_node_delay(source, destination);

    DelayedBurst delayed{path, {}, burst.datagram_size};
    delayed.data.reserve(burst.data.size());
    burst.for_each_datagram([&](ByteSpan datagram) {
      if (random_.draw_bernoulli(loss_probability)) return;
      delayed.data.insert(delayed.data.end(), datagram.begin(), datagram.end());
    });
    if (delayed.data.empty()) return;
    if (delay == 0us) return send_burst(delayed);
    const auto position = delayed_bursts_.emplace(arrival_time + delay, std::move(delayed));
    if (position == delayed_bursts_.begin()) send_due_bursts();
  }

  static void send_burst(const DelayedBurst& burst) {
    burst.path.socket->send_burst({.remote = burst.path.destination,
                                   .data = burst.data,
                                   .datagram_size = burst.datagram_size});
  }

  void send_due_bursts() {
    while (!delayed_bursts_.empty()) {
      const Duration wait = delayed_bursts_.begin()->first - get_monotonic_time();
      if (wait > 0us) {
        timer_.expires_after(wait);
        return timer_.async_wait([this](const auto& error) {
          if (!error) send_due_bursts();
        });
      }
      send_burst(delayed_bursts_.extract(delayed_bursts_.begin()).mapped());
    }
  }

  EventLoop& loop_;
  NetworkState& network_;
  ProxyRoute route_;
  Random random_;
  asio::steady_timer timer_;
  WatchedSocket client_socket_;
  std::map<Ipv4Endpoint, Flow> flows_;
  std::multimap<TimePoint, DelayedBurst> delayed_bursts_;
};

}  // namespace

Result<std::unique_ptr<Proxy>> create_udp_proxy(EventLoop& loop, NetworkState& network,
                                                ProxyRoute route) {
  Result<BurstSocket> socket = BurstSocket::open(route.advertised);
  VOXCAST_RETURN_IF_ERROR(socket);
  return {std::make_unique<UdpProxy>(loop, network, std::move(route), std::move(*socket))};
}

}  // namespace voxcast
