#include "harness/loadtest/network/udp_proxy.h"

#include <spdlog/spdlog.h>

namespace voxcast {

Status UdpProxy::add_route(ProxyRoute route) {
  VOXCAST_RETURN_IF_ERROR(socket_group_.open_socket(route.advertised));
  random_ = random_.derive_stream(route.node_index);
  sockets_.push_back({std::move(route)});
  return {};
}

void UdpProxy::handle_timeout(TimePoint now) {
  next_poll_time_ = now + poll_interval_;
  socket_group_.receive_runs(
      [this](SocketIndex socket_index, TimePoint arrival_time, const DatagramRun& run) {
        if (const Path* path = find_or_add_path(socket_index, run.address)) {
          forward_run(*path, arrival_time, run);
        }
      });
  while (!delayed_runs_.empty() && delayed_runs_.begin()->first <= now) {
    const DelayedRun run = std::move(delayed_runs_.extract(delayed_runs_.begin()).mapped());
    socket_group_.send_run(run.path.socket_index,
                           {run.path.destination, run.segment_size, run.bytes});
  }
}

const UdpProxy::Path* UdpProxy::find_or_add_path(SocketIndex socket_index,
                                                 const SocketAddress& sender) {
  auto& [route, paths] = sockets_[socket_index];
  if (const auto path = paths.find(sender); path != paths.end()) return &path->second;
  const Ipv4Endpoint client = to_ipv4_endpoint(sender);
  const std::optional<int> client_index = route ? route->identify_client(client) : std::nullopt;
  if (!client_index) return nullptr;
  const Result<SocketIndex> target_socket_index = socket_group_.open_socket({client.ip, 0});
  if (!target_socket_index) {
    spdlog::error("backbone proxy: {}", target_socket_index.error().message);
    return nullptr;
  }
  const SocketAddress target = to_socket_address(route->target);
  sockets_.emplace_back().paths[target] = {route->node_index, *client_index, socket_index, sender};
  return &(paths[sender] = {*client_index, route->node_index, *target_socket_index, target});
}

void UdpProxy::forward_run(const Path& path, TimePoint arrival_time, DatagramRun run) {
  const int source = path.source_node_index;
  const int destination = path.destination_node_index;
  network_.add_sent_size(source, run.bytes.size());
  if (network_.is_blocked(source, destination)) return;
  const double loss_probability = network_.get_faults().get_loss_probability(source, destination);

  DelayedRun delayed{path, run.segment_size};
  delayed.bytes.reserve(run.bytes.size());
  while (!run.bytes.empty()) {
    const ByteSpan datagram = run.pop_datagram();
    if (random_.draw_bernoulli(loss_probability)) continue;
    delayed.bytes.insert(delayed.bytes.end(), datagram.begin(), datagram.end());
  }
  if (delayed.bytes.empty()) return;
  delayed_runs_.emplace(arrival_time + network_.get_plan().get_node_delay(source, destination) +
                            network_.get_faults().get_extra_delay(source, destination),
                        std::move(delayed));
}

}  // namespace voxcast
