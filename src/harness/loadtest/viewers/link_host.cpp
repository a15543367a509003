#include "harness/loadtest/viewers/link_host.h"

#include "core/prefetch.h"
#include "harness/scenario/viewer/emulated_viewer.h"
#include "transport/datagram/datagram_endpoint.h"

namespace voxcast {
namespace {

// Bounds how far a viewer runs ahead of real time, as behind a stalled link.
constexpr Duration max_viewer_lead = 100ms;

}  // namespace

// An EmulatedViewer with its DTLS endpoint, socket binding and decoder.
class LinkHost::Viewer final : public ViewerEndpoint, public DatagramSink {
 public:
  Viewer(LinkHost& link, int viewer_index)
      : link_(link),
        audience_(link.context_.audience),
        viewer_index_(viewer_index),
        decoder_(
            audience_.plan.viewers[viewer_index].is_decoding
                ? create_real_decoder(audience_.calibration,
                                      audience_.plan.viewers[viewer_index].decoder_thread_count)
                : create_calibrated_decoder(
                      audience_.calibration, audience_.plan.viewers[viewer_index].seed,
                      audience_.plan.viewers[viewer_index].decoder_thread_count)),
        viewer_(audience_.plan, viewer_index, make_options(), *this, *decoder_,
                audience_.time_zero) {
    discard_connections();
    change_address();
    update_timeouts();
  }

  RunTime get_next_time() const { return std::min(endpoint_timeout_, viewer_timeout_); }

  void handle_packet(RunTime now, int node_index, ByteSpan datagram) {
    endpoint_->handle_datagram(audience_.time_zero + now,
                               audience_.directory.get_entry(node_index).advertised_socket_address,
                               datagram);
    update_timeouts();
  }

  void handle_timeout(RunTime now) {
    if (endpoint_timeout_ <= now) endpoint_->handle_timeout(audience_.time_zero + now);
    if (viewer_timeout_ <= now) viewer_.handle_timeout(audience_.time_zero + now);
    update_timeouts();
  }

  ViewerRecord finish_run(RunTime end_time) {
    return viewer_.finish(audience_.time_zero + end_time);
  }

  // A viewer connects only to relays.
  ConnectionId open_connection(TimePoint local_time, const Address& address, TransportKind kind,
                               Role /*expected_role*/) override {
    return open_relay_connection(local_time, address, kind, {});
  }
  // The client passes a time on the viewer's skewed clock, but the endpoint runs on the host's.
  ConnectionId open_relay_connection(TimePoint /*local_time*/, const Address& address,
                                     TransportKind kind, const HandshakeClaim& claim) override {
    // Certificate validation is the only use of a viewer's wall clock.
    set_verification_time(
        *link_.context_.dtls_context,
        std::chrono::system_clock::now() +
            audience_.plan.viewers[viewer_index_].get_wall_clock_error(link_.viewer_time_));
    // The endpoint takes only numeric addresses.
    const std::optional<int> node_index = audience_.directory.find_by_configured_address(address);
    return endpoint_->open_relay_connection(
        audience_.time_zero + link_.viewer_time_,
        node_index
            ? to_address(audience_.directory.get_entry(*node_index).advertised_socket_address)
            : address,
        kind, claim);
  }
  void send_message(ConnectionId connection, std::span<const ByteSpan> parts) override {
    endpoint_->send_message(connection, parts);
  }
  void close_connection(ConnectionId connection) override {
    endpoint_->close_connection(connection);
  }
  std::size_t get_queued_size(ConnectionId) const override { return 0; }

  void discard_connections() override {
    constexpr ConnectionId connection_ids_per_endpoint = ConnectionId{1} << 32;
    discarded_endpoint_ = std::move(endpoint_);  // It may be the caller.
    endpoint_ = DatagramEndpoint::create(link_.context_.dtls_context, *this,
                                         {.first_connection_id = first_connection_id_});
    endpoint_->set_handler(viewer_);
    first_connection_id_ += connection_ids_per_endpoint;
  }

  void change_address() override {
    const auto binding = link_.context_.sockets.bind_viewer(viewer_index_, binding_);
    if (binding) {
      binding_ = *binding;
    } else {
      link_.context_.status = binding.error();
    }
  }

  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override {
    const std::optional<int> node_index =
        audience_.directory.find_by_advertised_address(destination);
    if (node_index && binding_ && !is_muted_)
      link_.send_uplink(*binding_, viewer_index_, *node_index, datagram);
  }

 private:
  ViewerOptions make_options() const {
    ViewerOptions options{.ticket = audience_.tickets[viewer_index_]};
    if (!audience_.plan.viewers[viewer_index_].is_decoding)
      options.payload_mode = PayloadMode::Discard;
    for (const int node_index : audience_.plan.viewers[viewer_index_].contact_node_indices) {
      options.relay_addresses.push_back(
          audience_.directory.get_entry(node_index).configured_address);
    }
    return options;
  }

  void update_timeouts() {
    is_muted_ = true;
    discarded_endpoint_.reset();
    is_muted_ = false;
    endpoint_timeout_ = endpoint_->get_next_timeout() - audience_.time_zero;
    viewer_timeout_ = viewer_.get_next_timeout() - audience_.time_zero;
  }

  LinkHost& link_;
  AudienceContext& audience_;
  int viewer_index_;
  bool is_muted_ = false;
  std::optional<ViewerSockets::Binding> binding_;
  RunTime endpoint_timeout_{};
  RunTime viewer_timeout_{};
  ConnectionId first_connection_id_ = 1;
  std::unique_ptr<DatagramEndpoint> endpoint_;
  std::unique_ptr<DatagramEndpoint> discarded_endpoint_;
  std::unique_ptr<ViewerDecoder> decoder_;
  EmulatedViewer viewer_;
};

LinkHost::LinkHost(ViewerThreadContext& context, int first_viewer_index)
    : context_(context),
      first_viewer_index_(first_viewer_index),
      region_index_(context.audience.plan.viewers[first_viewer_index].region_index),
      random_(
          Random(context.audience.plan.viewers[first_viewer_index].seed).derive_stream("backbone")),
      link_(context.audience.plan
                .links[context.audience.plan.viewers[first_viewer_index].link_index]) {
  const Plan& plan = context.audience.plan;
  const LinkPlan& link = plan.links[plan.viewers[first_viewer_index].link_index];
  lookahead_ = std::max(get_min_one_way_delay(link) - context.audience.tick_interval, 0us);
  for (int offset = 0; offset < link.viewer_count; ++offset) {
    // A real decode takes real time, so it must start when it is due.
    if (plan.viewers[first_viewer_index + offset].is_decoding) lookahead_ = 0us;
    viewers_.push_back(std::make_unique<Viewer>(*this, first_viewer_index + offset));
  }
}

LinkHost::~LinkHost() = default;

RunTime LinkHost::handle_run(RunTime send_time, int viewer_index, int node_index, DatagramRun run) {
  NetworkState& network = context_.audience.network;
  network.add_sent_size(node_index, run.bytes.size());
  if (network.is_blocked(node_index, viewer_node_index)) return infinite_run_time;
  const double loss_probability =
      network.get_faults().get_viewer_loss_probability(node_index, region_index_);
  const Duration delay = get_backbone_delay(node_index);

  // The packets are copied after the lock is released.
  thread_local std::vector<std::pair<RunTime, ByteSpan>> departures;
  departures.clear();
  network.access_egress_queue(node_index, [&](EgressQueue& queue) {
    while (!run.bytes.empty()) {
      const ByteSpan datagram = run.pop_datagram();
      if (const auto time = queue.enqueue_packet(send_time, datagram.size()))
        departures.emplace_back(*time, datagram);
    }
  });
  for (const auto& [time, datagram] : departures) {
    if (random_.draw_bernoulli(loss_probability)) continue;
    // A packet that reaches the link within a tick enters it at once, without a copy.
    if (time + delay <= send_time + context_.audience.tick_interval) {
      pass_backbone_packets(time + delay);
      pass_into_downlink(time + delay, node_index, viewer_index, datagram);
    } else {
      backbone_packets_.push_packet(
          context_.packet_pool.make_packet(time + delay, node_index, viewer_index, datagram));
    }
  }
  return advance_to(send_time);
}

RunTime LinkHost::advance_to(RunTime now) {
  pass_backbone_packets(now);
  const RunTime next_viewer_time = advance_viewers(get_safe_time(now));
  return std::min(get_next_response_time(), next_viewer_time + lookahead_);
}

// Returns the time up to which no packet that enters the link from now on can reach a viewer.
RunTime LinkHost::get_safe_time(RunTime now) const {
  const RunTime queued_time =
      lookahead_ == 0us ? now
                        : std::min(link_.get_min_downlink_arrival_time(), now + max_viewer_lead);
  return std::min(std::max(now + lookahead_, queued_time), context_.audience.plan.duration);
}

// A response to a packet that has not entered the link yet needs a whole round trip.
RunTime LinkHost::get_next_response_time() const {
  return backbone_packets_.get_next_time() + 2 * lookahead_;
}

void LinkHost::finish_viewers(RunTime end_time, std::vector<ViewerRecord>& records) {
  advance_to(end_time);
  for (const std::unique_ptr<Viewer>& viewer : viewers_)
    records.push_back(viewer->finish_run(end_time));
}

void LinkHost::send_uplink(ViewerSockets::Binding binding, int viewer_index, int node_index,
                           ByteSpan datagram) {
  const LinkDelivery delivery = link_.send_uplink(viewer_time_, datagram.size());
  const RunTime due_time = delivery.arrival_time + get_backbone_delay(node_index);
  for (int copy_index = 0; copy_index < delivery.copy_count; ++copy_index) {
    context_.uplink_queue.push_packet(
        context_.packet_pool.make_packet(due_time, node_index, viewer_index, datagram), binding);
  }
}

void LinkHost::pass_backbone_packets(RunTime now) {
  while (backbone_packets_.get_next_time() <= now) {
    HeldPacket& packet = backbone_packets_.pop_packet();
    prefetch_bytes(packet.buffer.data(), packet.size);
    pass_into_downlink(packet.due_time, packet.node_index, packet.viewer_index, packet.get_data());
    context_.packet_pool.release_packet(packet);
  }
}

void LinkHost::pass_into_downlink(RunTime now, int node_index, int viewer_index,
                                  ByteSpan datagram) {
  const auto [copy_count, arrival_time] = link_.send_downlink(now, datagram.size());
  for (int copy_index = 0; copy_index < copy_count; ++copy_index) {
    if (arrival_time <= get_safe_time(now)) {
      advance_viewers(arrival_time);
      deliver_packet(arrival_time, node_index, viewer_index, datagram);
    } else {
      downlink_packets_.push_packet(
          context_.packet_pool.make_packet(arrival_time, node_index, viewer_index, datagram));
    }
  }
}

void LinkHost::deliver_packet(RunTime now, int node_index, int viewer_index, ByteSpan datagram) {
  viewer_time_ = std::max(viewer_time_, now);
  viewers_[viewer_index - first_viewer_index_]->handle_packet(viewer_time_, node_index, datagram);
  context_.delivered_size += datagram.size();
}

RunTime LinkHost::advance_viewers(RunTime now) {
  while (true) {
    Viewer& next_viewer = **std::ranges::min_element(viewers_, {}, &Viewer::get_next_time);
    const RunTime next_time =
        std::min(next_viewer.get_next_time(), downlink_packets_.get_next_time());
    if (next_time > now) return next_time;
    viewer_time_ = std::max(viewer_time_, next_time);
    if (next_time == next_viewer.get_next_time()) {
      next_viewer.handle_timeout(viewer_time_);
      continue;
    }
    HeldPacket& packet = downlink_packets_.pop_packet();
    deliver_packet(next_time, packet.node_index, packet.viewer_index, packet.get_data());
    context_.packet_pool.release_packet(packet);
  }
}

Duration LinkHost::get_backbone_delay(int node_index) const {
  const Plan& plan = context_.audience.plan;
  return plan.get_region_delay(region_index_, plan.nodes[node_index].region_index);
}

}  // namespace voxcast
