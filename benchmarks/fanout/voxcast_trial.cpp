#include <cmath>
#include <utility>

#include "delivery/media_receiver.h"
#include "fanout/relay_fixture.h"
#include "fanout/trial.h"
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

  std::vector<EncodedLayer> make_layers(ByteSpan frame) const {
    std::vector<EncodedLayer> layers(layer_count);
    for (std::uint8_t index = 0; index < layer_count; ++index)
      layers[index] = make_layer(index, frame);
    return layers;
  }

 private:
  EncodedLayer make_layer(std::uint8_t layer_index, ByteSpan frame) const {
    EncodedLayer layer{.layer_index = layer_index};
    layer.layer_count = layer.full_layer_count = layer_count;
    layer.voxel_size = 0.004F;
    const std::vector<std::size_t>& offsets = offsets_[layer.layer_index];
    for (std::size_t index = 0; index + 1 < offsets.size(); ++index) {
      EncodedSlice& slice = layer.slices.emplace_back();
      slice.key_payload.assign(frame.begin() + offsets[index], frame.begin() + offsets[index + 1]);
      slice.point_count = slice.key_payload.size();
      if (layer.layer_index == 0) continue;
      slice.delta_payload = slice.key_payload;
      slice.reference_slices = get_slice_bit(index);
    }
    return layer;
  }

  std::array<std::vector<std::size_t>, layer_count> offsets_;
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
      // A relay repeats its refusal of a request_id for as long as the session lasts.
      if (!is_admitted_) transport_.close_connection(std::exchange(connection_, 0));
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
  const std::size_t capacity = 4 * options.viewer_count;
  const auto server = fork_relay({.membership = membership,
                                  .credentials = create_credentials(Role::Relay),
                                  .ticket_public_key_pem = ticket_keys.public_key_pem,
                                  .admission = {.egress_mbps = options.bitrate_mbps * capacity,
                                                .max_viewer_count = capacity,
                                                .max_sessions_per_ticket = capacity},
                                  .thread_count = options.sender_thread_count});

  const FrameLayout layout(trial.get_workload().get_frame_size());
  FrameSource source(trial.get_source_loop(), **network, membership,
                     from_milliseconds(options.layer_interval_ms), [&](FrameNumber number) {
                       return layout.make_layers(trial.get_workload().get_frame(number));
                     });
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
