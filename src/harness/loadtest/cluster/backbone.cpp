#include "harness/loadtest/cluster/backbone.h"

#include <ranges>

#include <tbb/info.h>

#include "harness/loadtest/cluster/process_inspection.h"

namespace voxcast {
namespace {

constexpr int cores_per_tcp_shard = 4;
// A stream is one stage into one relay or archive. This many leave room for bursts of repairs.
constexpr int streams_per_udp_shard = 16;
// Each poll that forwards to a relay wakes it, so a cluster that needs several shards polls less.
constexpr Duration poll_interval = 250us;
constexpr Duration large_cluster_poll_interval = 1ms;
// Not a divisor of the frame interval, so the probes sample every phase of it.
constexpr Duration probe_interval = 7ms;

}  // namespace

Status Backbone::Shard::add_tcp_proxy(Result<std::unique_ptr<TcpProxy>> proxy) {
  VOXCAST_RETURN_IF_ERROR(proxy);
  proxies.push_back(std::move(*proxy));
  return {};
}

Result<std::unique_ptr<Backbone>> Backbone::start(const ClusterConfig& config,
                                                  const NodeDirectory& directory,
                                                  NetworkState& network) {
  auto backbone = std::make_unique<Backbone>(network.get_plan());
  std::deque<Shard>& media_shards = backbone->media_shards_;
  const int tcp_shard_count = std::max(1, tbb::info::default_concurrency() / cores_per_tcp_shard);
  const ScaleSpec& scale = network.get_plan().scale;
  const int stream_count = (scale.relay_count + scale.archive_count) * scale.stage_count;
  const int udp_shard_count = std::min(stream_count / streams_per_udp_shard + 1, tcp_shard_count);
  media_shards.resize(tcp_shard_count + udp_shard_count);
  for (Shard& shard : media_shards | std::views::drop(tcp_shard_count)) {
    shard.thread.get_loop().add_state_machine(shard.udp_proxy.emplace(
        network, udp_shard_count > 1 ? large_cluster_poll_interval : poll_interval));
  }
  const auto identify_node = [&](Ipv4Endpoint client) { return directory.find_by_ip(client.ip); };

  for (int index = 0; index < std::ssize(config.nodes); ++index) {
    const bool is_control = config.nodes[index].role == Role::Control;
    Shard& shard = is_control ? backbone->control_shard_ : media_shards[index % tcp_shard_count];
    EventLoop& loop = shard.thread.get_loop();
    ProxyRoute route{index, directory.get_entry(index).advertised,
                     directory.get_entry(index).direct, identify_node};
    VOXCAST_RETURN_IF_ERROR(shard.add_tcp_proxy(create_tcp_proxy(loop, network, route)));
    if (!is_control) {
      Shard& udp_shard = media_shards[tcp_shard_count + index % udp_shard_count];
      VOXCAST_RETURN_IF_ERROR(udp_shard.udp_proxy->add_route(route));
      continue;
    }
    route.advertised.port = config.nodes[index].control.peer_advertise->port;
    route.target.port = config.nodes[index].control.peer_listen.port;
    route.identify_client =
        std::bind_front(&Backbone::identify_etcd_member, backbone.get(), route.advertised);
    VOXCAST_RETURN_IF_ERROR(shard.add_tcp_proxy(create_tcp_proxy(loop, network, route)));
  }
  for (Shard& shard : media_shards) shard.thread.start("backbone", ThreadPriority::RealTime);
  backbone->control_shard_.thread.start("control-proxy", ThreadPriority::High);
  return backbone;
}

void Backbone::measure_scheduling_delay(TimePoint begin, TimePoint end) {
  for (Shard& shard : media_shards_) {
    shard.thread.get_loop().post([=, &shard](TimePoint) {
      shard.timer = TickTimer(begin, probe_interval);
      shard.end_time = end;
      shard.thread.get_loop().add_state_machine(shard);
    });
  }
}

DelayHistogram Backbone::stop() {
  control_shard_.thread.stop();
  DelayHistogram delays;
  for (Shard& shard : media_shards_) {
    shard.thread.stop();
    delays.add_histogram(shard.timer.get_delays());
  }
  return delays;
}

// etcd cannot bind the source address of its connections, so its members all appear as 127.0.0.1.
std::optional<int> Backbone::identify_etcd_member(Ipv4Endpoint server, Ipv4Endpoint client) {
  const std::optional<ino_t> inode = find_tcp_socket_inode(client, server);
  if (!inode) return std::nullopt;
  const auto find_owner = [&]() -> std::optional<int> {
    for (const auto& [process_id, node_index] : control_node_indices_) {
      if (has_socket(process_id, *inode)) return node_index;
    }
    return std::nullopt;
  };
  if (const std::optional<int> node_index = find_owner()) return node_index;
  control_node_indices_.clear();
  for (const int node_index : plan_.get_node_indices(Role::Control)) {
    if (process_group_ids_[node_index] == 0) continue;
    for (const pid_t process_id : list_process_group(process_group_ids_[node_index]))
      control_node_indices_[process_id] = node_index;
  }
  return find_owner();
}

}  // namespace voxcast
