#include <cmath>

#include "delivery/media_receiver.h"
#include "encoder/encoder_node.h"
#include "fanout/trial.h"
#include "node/roles/threaded_relay.h"
#include "runtime/clock.h"
#include "security/tickets.h"
#include "transport/datagram/udp_transport.h"
#include "transport/network.h"

namespace voxcast {
namespace {

const StageName stage_name = "main";

// Cuts a workload frame into units shaped like the codec's. Both forms of a unit hold the same
// bytes.
class FrameLayout {
 public:
  static constexpr int layer_count = 10;

  explicit FrameLayout(std::size_t frame_size) {
    constexpr double prefix_growth = 1.5;
    std::size_t begin = 0;
    for (int index = 0; index < layer_count; ++index) {
      const auto end =
          static_cast<std::size_t>(frame_size / std::pow(prefix_growth, layer_count - 1 - index));
      const int slice_count = index < layer_count / 2 ? 1 : 8;
      for (int slice_index = 0; slice_index <= slice_count; ++slice_index) {
        offsets_[index].push_back(begin + (end - begin) * slice_index / slice_count);
      }
      begin = end;
    }
  }

  std::size_t get_offset(const FrameUnit& unit) const {
    return offsets_.at(unit.layer_index).at(unit.slice_index);
  }

  SharedLayer make_layer(EncodedLayer layer, ByteSpan frame) const {
    layer.layer_count = layer.full_layer_count = layer_count;
    layer.voxel_size = 0.004F;
    const std::vector<std::size_t>& offsets = offsets_[layer.layer_index];
    for (std::size_t index = 0; index + 1 < offsets.size(); ++index) {
      EncodedSlice& slice = layer.slices.emplace_back();
      slice.key_payload.assign(frame.begin() + offsets[index], frame.begin() + offsets[index + 1]);
      slice.point_count = slice.key_payload.size();
      if (layer.layer_index == 0) continue;
      slice.delta_payload = slice.key_payload;
      slice.reference_slices = 1U << index;
    }
    return std::make_shared<EncodedLayer>(std::move(layer));
  }

 private:
  std::array<std::vector<std::size_t>, layer_count> offsets_;
};

struct IdlePipeline : StagePipeline {
  void submit_frame(CapturedFrame, const FrameParameters&) override {}
};

// An encoder node without rigs. It starts the cluster timebase at the monotonic time.
class FrameSource {
 public:
  FrameSource(Trial& trial, const FrameLayout& layout, Network& network,
              const Membership& membership, Duration layer_interval)
      : trial_(trial),
        layout_(layout),
        layer_interval_(layer_interval),
        node_(network, {.name = "encoder"},
              [](const StageRecord&) { return std::make_unique<IdlePipeline>(); }) {
    network.set_handler(node_);
    node_.set_membership(get_monotonic_time(), membership);
    publish_frame(get_monotonic_time());
  }

 private:
  void publish_frame(TimePoint now) {
    const FrameNumber number = get_frame_number(now);
    const ClusterTime capture_time(now.time_since_epoch());
    const ClusterTime reference_time = std::exchange(last_capture_time_, capture_time);
    for (std::uint8_t index = 0; index < FrameLayout::layer_count; ++index) {
      const EncodedLayer header{
          .frame_id = {1, capture_time}, .reference_time = reference_time, .layer_index = index};
      const SharedLayer layer = layout_.make_layer(header, trial_.get_workload().get_frame(number));
      trial_.get_source_loop().start_timer(index * layer_interval_, [this, layer](TimePoint time) {
        node_.publish_layer(time, stage_name, layer);
      });
    }
    trial_.get_source_loop().start_timer(get_frame_time(number + 1) - get_monotonic_time(),
                                         [this](TimePoint time) { publish_frame(time); });
  }

  Trial& trial_;
  const FrameLayout& layout_;
  Duration layer_interval_;
  EncoderNode node_;
  ClusterTime last_capture_time_;
};

// Joins one relay and sends what a ViewerClient sends, but compares units instead of decoding them.
class CheckingViewer : public ConnectionHandler {
 public:
  struct Settings {
    std::shared_ptr<const DtlsContext> context;
    Address relay_address;
    std::string ticket;
    const FrameLayout& layout;
    bool uses_gro = false;
  };

  CheckingViewer(EventLoop& loop, FrameChecker& checker, const Settings& settings)
      : checker_(checker), settings_(settings), transport_(loop, settings.context, {}) {
    transport_.set_handler(*this);
    loop.add_state_machine(*this);
  }

  Status bind_socket() {
    return transport_.bind_socket(*to_socket_address(Address{"127.0.0.1", 0}),
                                  {.uses_gro = settings_.uses_gro});
  }

  void handle_connected(TimePoint now, ConnectionId, const PeerInfo&) override {
    receiver_.emplace(transport_, connection_, request_id);
    receiver_->set_viewer_report(now, {.deadline_age = 150ms});
    control_time_ = now;
  }

  void handle_message(TimePoint now, ConnectionId, ByteSpan message) override {
    if (get_message_type(message) == MessageType::Media) {
      for (const ReceivedLayer& layer : receiver_->handle_message(now, message).layers)
        check_layer(now, layer);
    } else if (const auto response = parse_message<JoinResponse>(message)) {
      is_admitted_ = response->result == JoinResult::Admitted;
    }
  }

  void handle_closed(TimePoint, ConnectionId, const Error&) override {
    connection_ = 0;
    is_admitted_ = false;
    receiver_.reset();
  }

  void handle_timeout(TimePoint now) override {
    if (receiver_) receiver_->handle_timeout(now);
    if (now < control_time_) return;
    control_time_ = now + 1s;
    if (connection_ == 0) {
      connection_ = transport_.open_connection(now, settings_.relay_address,
                                               TransportKind::Datagram, Role::Relay);
    } else if (!is_admitted_) {
      send_control_message(transport_, connection_,
                           JoinRequest{.request_id = request_id, .ticket = settings_.ticket});
    } else {
      send_control_message(transport_, connection_, ClockPing{now});
      send_control_message(transport_, connection_, PlaybackReport{});
    }
  }

  TimePoint get_next_timeout() const override {
    return std::min(control_time_, receiver_ ? receiver_->get_next_timeout() : no_timeout);
  }

 private:
  static constexpr MediaChannel request_id = 1;

  void check_layer(TimePoint now, const ReceivedLayer& layer) {
    const TimePoint publication_time(layer.frame_id.capture_time.time_since_epoch());
    const FrameNumber number = get_frame_number(publication_time);
    if (layer.layer_index == 0) checker_.record_base_layer_delay(number, now - publication_time);
    for (const FrameUnit& unit : layer.units)
      checker_.check_part(number, settings_.layout.get_offset(unit), unit.payload);
  }

  FrameChecker& checker_;
  const Settings& settings_;
  UdpTransport transport_;
  ConnectionId connection_ = 0;
  bool is_admitted_ = false;
  std::optional<MediaReceiver> receiver_;
  TimePoint control_time_;
};

Status serve_relay(const TrialOptions& options, const Credentials& credentials,
                   const Membership& membership, const std::string& ticket_public_key_pem) {
  const NodeRecord& record = membership.nodes.back();
  EventLoop loop;
  const auto network = Network::create(loop, {credentials, record.address});
  VOXCAST_RETURN_IF_ERROR(network);
  const auto verifier = create_access_verifier(ticket_public_key_pem, create_resume_secret());
  VOXCAST_RETURN_IF_ERROR(verifier);
  const std::size_t capacity = 4 * options.viewer_count;
  const AdmissionOptions admission{.egress_mbps = options.bitrate_mbps * capacity,
                                   .max_viewer_count = capacity,
                                   .max_sessions_per_ticket = capacity};
  ThreadedRelay relay(loop, **network, **verifier, {.name = record.name, .admission = admission});
  VOXCAST_RETURN_IF_ERROR(relay.start_threads(options.sender_thread_count));
  (*network)->set_handler(relay.get_node());
  relay.get_node().set_membership(get_monotonic_time(), membership);
  loop.run();
  return {};
}

}  // namespace

Result<TrialResult> run_voxcast_trial(const TrialOptions& options) {
  Trial trial(options);
  const CertifiedKey authority = *create_certificate_authority("benchmark");
  const auto create_credentials = [&](Role role) {
    return Credentials{authority.certificate_pem,
                       *issue_certificate(authority, {role, NodeName(get_role_name(role))})};
  };
  const TicketKeyPair ticket_keys = *create_ticket_key_pair();
  const auto network = Network::create(
      trial.get_source_loop(), {create_credentials(Role::Encoder), Address{"127.0.0.1", 0}});
  VOXCAST_RETURN_IF_ERROR(network);
  const Address relay_address = find_free_loopback_address();
  const Membership membership{
      .nodes = {{.name = "encoder",
                 .role = Role::Encoder,
                 .address = {"127.0.0.1", (*network)->get_listen_port()}},
                {.name = "relay", .role = Role::Relay, .address = relay_address}},
      .stages = {{.name = stage_name}}};
  const auto server = fork_server([&] {
    return serve_relay(options, create_credentials(Role::Relay), membership,
                       ticket_keys.public_key_pem);
  });

  const FrameLayout layout(trial.get_workload().get_frame_size());
  FrameSource source(trial, layout, **network, membership,
                     from_milliseconds(options.layer_interval_ms));
  const CheckingViewer::Settings settings{
      .context = *create_dtls_context({authority.certificate_pem}),
      .relay_address = relay_address,
      .ticket = *issue_ticket(ticket_keys.private_key_pem, {.stages = {stage_name}},
                              std::chrono::system_clock::now() + 1h),
      .layout = layout,
      .uses_gro = options.uses_gro};
  std::deque<CheckingViewer> viewers;
  for (int index = 0; index < options.viewer_count; ++index) {
    viewers.emplace_back(trial.get_viewer_loop(index), trial.get_checker(index), settings);
    VOXCAST_RETURN_IF_ERROR(viewers.back().bind_socket());
  }
  VOXCAST_RETURN_IF_ERROR(trial.measure_server(*server));
  return trial.compute_result();
}

}  // namespace voxcast
