#include "harness/loadtest/browser/browser_link.h"

#include <poll.h>
#include <unistd.h>

#include <fmt/core.h>

#include "harness/loadtest/browser/ipv4_packet.h"
#include "harness/loadtest/browser/network_namespace.h"
#include "harness/scenario/record/run_record.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr std::uint32_t first_public_subnet = 0x64400000;  // 100.64.0.0/24
constexpr std::uint32_t public_address_count = 250;
constexpr std::uint32_t private_ip = 0xc0a80002;  // 192.168.0.2
constexpr int max_packet_size = 1500;
constexpr Duration max_wait_duration = 50ms;

Bytes read_packet(const FileDescriptor& tunnel) {
  std::array<std::uint8_t, max_packet_size> buffer;
  const ssize_t size = ::read(tunnel.get(), buffer.data(), buffer.size());
  return {buffer.begin(), buffer.begin() + std::max<ssize_t>(size, 0)};
}

void write_packet(const FileDescriptor& tunnel, ByteSpan packet) {
  std::ignore = ::write(tunnel.get(), packet.data(), packet.size());
}

// The emulation adds the size of the UDP and IP headers back.
std::size_t get_payload_size(ByteSpan packet) {
  return std::max<std::size_t>(packet.size(), udp_ipv4_header_size) - udp_ipv4_header_size;
}

}  // namespace

BrowserLink::BrowserLink(const NodeDirectory& nodes, NetworkState& network, int viewer_index)
    : nodes_(nodes),
      network_(network),
      viewer_(network.get_plan().viewers[viewer_index]),
      public_subnet_(first_public_subnet +
                     ((viewer_index - network.get_plan().scale.viewer_count) << 8)),
      random_(Random(viewer_.seed).derive_stream("backbone")),
      link_(network.get_plan().links[viewer_.link_index]) {}

Status BrowserLink::open_tunnels() {
  auto cluster_tunnel =
      open_tunnel({fmt::format("link{}", viewer_.link_index), public_subnet_ + 1});
  VOXCAST_RETURN_IF_ERROR(cluster_tunnel);
  cluster_tunnel_ = *std::move(cluster_tunnel);
  VOXCAST_RETURN_IF_ERROR(enter_network_namespace());
  const double mtu = network_.get_plan().links[viewer_.link_index].parameters.mtu_bytes;
  auto browser_tunnel =
      open_tunnel({.device_name = "eth0",
                   .local_ip = private_ip,
                   .mtu = static_cast<int>(std::min<double>(mtu, max_packet_size)),
                   .is_default_route = true});
  VOXCAST_RETURN_IF_ERROR(browser_tunnel);
  browser_tunnel_ = *std::move(browser_tunnel);
  return {};
}

void BrowserLink::forward_packets(const std::stop_token& stop_token, TimePoint time_zero) {
  std::array<pollfd, 2> tunnels = {
      {{browser_tunnel_.get(), POLLIN}, {cluster_tunnel_.get(), POLLIN}}};
  while (!stop_token.stop_requested()) {
    const RunTime now = get_monotonic_time() - time_zero;
    if (tunnels[0].revents != 0) handle_browser_packet(now, read_packet(browser_tunnel_));
    if (tunnels[1].revents != 0) handle_node_packet(now, read_packet(cluster_tunnel_));
    while (!packets_.empty() && packets_.begin()->first <= now) {
      auto entry = packets_.extract(packets_.begin());
      delays_.add_sample(now - entry.key());
      forward_packet(entry.key(), std::move(entry.mapped()));
    }
    const RunTime next_time = packets_.empty() ? infinite_run_time : packets_.begin()->first;
    const Duration wait_duration = std::clamp<Duration>(
        next_time - (get_monotonic_time() - time_zero), 0us, max_wait_duration);
    const timespec timeout{.tv_nsec = std::chrono::nanoseconds(wait_duration).count()};
    ::ppoll(tunnels.data(), tunnels.size(), &timeout, nullptr);
  }
}

std::uint32_t BrowserLink::get_public_ip() const {
  return public_subnet_ + 2 + address_change_count_ % public_address_count;
}

Duration BrowserLink::get_backbone_delay(int node_index) const {
  const Plan& plan = network_.get_plan();
  return plan.get_region_delay(viewer_.region_index, plan.nodes[node_index].region_index);
}

void BrowserLink::handle_browser_packet(RunTime now, Bytes bytes) {
  const std::optional<Ipv4Header> header = parse_ipv4_header(bytes);
  if (!header) return;
  const std::optional<int> node_index = nodes_.find_by_ip(header->destination_ip);
  if (!node_index) return;
  translate_addresses(bytes, get_public_ip(), nodes_.get_entry(*node_index).direct.ip);
  const LinkDelivery delivery = link_.send_uplink(now, get_payload_size(bytes));
  queue_copies(delivery, get_backbone_delay(*node_index),
               {NextHop::Node, *node_index, std::move(bytes)});
}

void BrowserLink::handle_node_packet(RunTime now, Bytes bytes) {
  const std::optional<Ipv4Header> header = parse_ipv4_header(bytes);
  if (!header || header->destination_ip != get_public_ip()) return;
  const std::optional<int> node_index = nodes_.find_by_ip(header->source_ip);
  if (!node_index) return;
  network_.add_sent_size(*node_index, get_payload_size(bytes));
  if (network_.is_blocked(*node_index, viewer_node_index)) return;
  std::optional<RunTime> departure_time;
  network_.access_egress_queue(*node_index, [&](EgressQueue& queue) {
    departure_time = queue.enqueue_packet(now, get_payload_size(bytes));
  });
  const double loss_probability =
      network_.get_faults().get_viewer_loss_probability(*node_index, viewer_.region_index);
  if (!departure_time || random_.draw_bernoulli(loss_probability)) return;
  // A browser knows the UDP port by its advertised address, and the web port by its own.
  const NodeDirectory::Entry& node = nodes_.get_entry(*node_index);
  translate_addresses(bytes, (header->is_udp ? node.advertised : node.direct).ip, private_ip);
  packets_.emplace(*departure_time + get_backbone_delay(*node_index),
                   Packet{NextHop::Downlink, *node_index, std::move(bytes)});
}

void BrowserLink::queue_copies(const LinkDelivery& delivery, Duration extra_delay,
                               const Packet& packet) {
  for (int index = 0; index < delivery.copy_count; ++index) {
    packets_.emplace(delivery.arrival_time + extra_delay, packet);
  }
}

void BrowserLink::forward_packet(RunTime due_time, Packet packet) {
  if (packet.next_hop == NextHop::Downlink) {
    packet.next_hop = NextHop::Browser;
    queue_copies(link_.send_downlink(due_time, get_payload_size(packet.bytes)), 0us, packet);
  } else if (packet.next_hop == NextHop::Browser) {
    write_packet(browser_tunnel_, packet.bytes);
    add_received_size(received_sizes_, due_time, packet.bytes.size());
    if (parse_ipv4_header(packet.bytes)->is_udp) received_udp_size_ += packet.bytes.size();
  } else if (!network_.is_blocked(viewer_node_index, packet.node_index)) {
    write_packet(cluster_tunnel_, packet.bytes);
  }
}

}  // namespace voxcast
