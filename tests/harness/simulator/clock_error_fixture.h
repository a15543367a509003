#pragma once

// Measures the true age of displayed frames, with the production classes on every hop.
#include <gmock/gmock.h>

#include "client/viewer_client.h"
#include "cluster/timebase_node.h"
#include "cluster/topology.h"
#include "core/random.h"
#include "encoder/encoder_node.h"
#include "relay/relay_node.h"
#include "relay/test_viewer.h"
#include "rig/rig_server.h"

namespace voxcast {

inline constexpr Duration encode_latency = 50ms;

// Records the true time of each capture.
struct RecordingImageSource : ImageSource {
  explicit RecordingImageSource(const VirtualNetwork& own_network) : network(own_network) {}
  Result<RigImage> read_image(ClusterTime capture_time) override {
    capture_times[capture_time] = network.get_time();
    RigImage image{.calibration = {.width = 1, .height = 1}};
    image.append_sample(0, 0, 1000, {});
    return image;
  }

  const VirtualNetwork& network;
  std::map<ClusterTime, Duration> capture_times;
};

struct CallbackPipeline : StagePipeline {
  void submit_frame(CapturedFrame frame, const FrameParameters&) override {
    handle_capture(frame.capture_time);
  }
  std::function<void(ClusterTime)> handle_capture;
};

class ClockErrorFixture : public testing::Test {
 protected:
  // Nodes of different regions are region_delay apart. Two archive nodes, which run only a
  // Timebase, confirm the others' time service if has_archive_nodes.
  ClockErrorFixture(bool has_time_service, bool has_archive_nodes)
      : has_time_service_(has_time_service), has_archive_nodes_(has_archive_nodes) {
    network.get_delay = [this](const NodeRecord& source, const NodeRecord& destination) {
      const Duration delay =
          1ms + (regions[source.name] == regions[destination.name] ? 0ms : region_delay) +
          extra_delays[{source.name, destination.name}];
      if (source.role != Role::Rig || !preserves_rig_message_order) return delay;
      // A rig sends over TCP, so a shorter delay reorders nothing.
      Duration& arrival_time = arrival_times_[{source.name, destination.name}];
      arrival_time = std::max(arrival_time, network.get_time() + delay);
      return arrival_time - network.get_time();
    };
  }

  void start_cluster(int rig_count, int encoder_count, int relay_count = 1) {
    for (const auto& [role, count] : {std::pair(Role::Rig, rig_count),
                                      {Role::Encoder, encoder_count},
                                      {Role::Relay, relay_count},
                                      {Role::Archive, has_archive_nodes_ ? 2 : 0}}) {
      for (int index = 0; index < count; ++index) {
        const NodeName name = std::string(get_role_name(role)) + "-" + std::to_string(index);
        auto& host = network.add_host({.name = name,
                                       .role = role,
                                       .region = regions[name],
                                       .stage = role == Role::Rig ? "main" : ""});
        host.clock_offset = 1h * membership.nodes.size();
        host.clock_drift_ppm = clock_drifts_ppm[host.record.name];
        membership.nodes.push_back(host.record);
      }
    }
    viewer_host_.clock_drift_ppm = clock_drifts_ppm["viewer"];
    for (const NodeRecord& node : membership.nodes) start_node(network.get_host(node.name));
    network.run_for(10s);
    ViewerOptions options{.relay_addresses = {network.get_host("relay-0").record.address},
                          .ticket = "ticket"};
    if (was_viewer_admitted) {
      options.resume_token =
          verifier_.issue_resume_token({.ticket = verifier_.tickets["ticket"],
                                        .admission_time = ClusterTime(1000h),
                                        .ticket_expiry_time = ClusterTime(2000h)});
    }
    options.payload_mode = PayloadMode::Discard;
    viewer_host_.set_handler(&client.emplace(viewer_host_, options));
    client->start(viewer_host_.get_time());
  }

  // Returns the true ages of the displayed frames, by the captures of rig-0.
  std::vector<Duration> measure_ages(Duration duration) {
    std::vector<Duration> ages;
    for (Duration elapsed{}; elapsed < duration; elapsed += 5ms) {
      network.run_for(5ms);
      const TimePoint now = viewer_host_.get_time();
      while (client->poll_decode_job(now) != nullptr)
        gate_.add_frame(now, client->handle_decode_result(now, true, 1ms).value());
      if (const auto frame = gate_.select_frame(now)) {
        ages.push_back(network.get_time() -
                       first_source_->capture_times.at(frame->frame_id.capture_time));
      }
    }
    return ages;
  }

  // Makes encoder-0, and through it every node, step forward.
  void step_cluster_time(Duration step) {
    VirtualNetwork::Host& host = network.get_host("encoder-0");
    const auto& [capture_time, true_time] = *first_source_->capture_times.rbegin();
    const ClusterTime time = capture_time + (network.get_time() - true_time) + step;
    constexpr ConnectionId connection = 1'000'000;
    ConnectionHandler& encoder = *roles_.at("encoder-0");
    encoder.handle_connected(host.get_time(), connection,
                             {.role = Role::Archive, .name = "archive"});
    encoder.handle_message(
        host.get_time(), connection,
        serialize_message(TimebaseRequest{{}, {.is_synchronized = true, .time = time}}));
  }

  void restart_node(const NodeName& name) { start_node(network.get_host(name)); }

  RelayStatus get_relay_status(const NodeName& name) {
    return dynamic_cast<RelayNode&>(*roles_.at(name)).get_status();
  }

  // Returns 0 if no frame is displayed.
  double measure_max_age_ms(Duration duration) {
    const std::vector<Duration> ages = measure_ages(duration);
    return ages.empty() ? 0 : to_milliseconds(std::ranges::max(ages));
  }

  static constexpr double max_age_ms = (max_frame_age - min_display_lead) / 1.0ms;

  VirtualNetwork network;
  Membership membership{.stages = {{.name = "main"}}};
  std::map<std::pair<NodeName, NodeName>, Duration> extra_delays;  // By source and destination.
  std::map<NodeName, double> clock_drifts_ppm;
  std::map<NodeName, std::string> regions;
  Duration region_delay{};
  std::map<NodeName, Duration> wall_clock_errors;  // Each time service states an error of 2 ms.
  std::map<NodeName, NodeName> clock_owners;       // Of nodes that share another's wall clock.
  bool was_viewer_admitted = true;                 // No relay then refuses it for its distance.
  bool preserves_rig_message_order = false;
  int capture_count = 0;  // Of all encoders.

 private:
  void start_node(VirtualNetwork::Host& host) {
    const NodeName& name = host.record.name;
    const auto start_role = [&](auto role) {
      host.set_handler(role.get());
      role->set_membership(host.get_time(), membership);
      roles_[name] = std::move(role);
    };
    TimebaseOptions timebase;
    if (has_time_service_) {
      const NodeName owner = clock_owners.contains(name) ? clock_owners[name] : name;
      timebase.time_service =
          make_virtual_time_service(network, host, wall_clock_errors[owner], owner);
    }
    if (host.record.role == Role::Archive) {
      start_role(std::make_unique<TimebaseNode>(host, timebase));
    } else if (host.record.role == Role::Rig) {
      const auto source =
          name == "rig-0" ? first_source_ : std::make_shared<RecordingImageSource>(network);
      start_role(std::make_unique<RigServer>(
          host, RigServerOptions{.node_name = name, .timebase = timebase, .image_source = source}));
    } else if (host.record.role == Role::Relay) {
      start_role(std::make_unique<RelayNode>(host, verifier_,
                                             RelayOptions{.name = name, .timebase = timebase}));
    } else {
      timebase.wall_clock_offset = 1000h;
      start_role(std::make_unique<EncoderNode>(
          host, EncoderNodeOptions{.name = name, .timebase = timebase},
          [this, &host](const StageRecord&) { return make_pipeline(host); }));
    }
  }

  std::unique_ptr<StagePipeline> make_pipeline(VirtualNetwork::Host& host) {
    auto pipeline = std::make_unique<CallbackPipeline>();
    pipeline->handle_capture = [this, &host, stream_id = ++stream_count_](ClusterTime time) {
      ++capture_count;
      const SharedLayer layer = std::make_shared<EncodedLayer>(
          EncodedLayer{.frame_id = {stream_id, time},
                       .layer_count = 1,
                       .full_layer_count = 1,
                       .voxel_size = 0.064F,
                       .slices = {{.key_payload = Bytes(100), .point_count = 100}}});
      network.post_action(host, encode_latency, [this, &host, layer] {
        dynamic_cast<EncoderNode&>(*roles_.at(host.record.name))
            .publish_layer(host.get_time(), "main", layer);
      });
    };
    return pipeline;
  }

  bool has_time_service_;
  bool has_archive_nodes_;
  TableVerifier verifier_ = [] {
    TableVerifier verifier;
    verifier.tickets["ticket"] = {"ticket", {"*"}};
    return verifier;
  }();
  std::shared_ptr<RecordingImageSource> first_source_ =
      std::make_shared<RecordingImageSource>(network);
  std::map<NodeName, std::unique_ptr<ConnectionHandler>> roles_;
  std::map<std::pair<NodeName, NodeName>, Duration> arrival_times_;  // Of the last message.
  StreamId stream_count_ = 0;
  VirtualNetwork::Host& viewer_host_ = network.add_host({.name = "viewer", .role = Role::Viewer});
  DisplayGate gate_;

 protected:
  std::optional<ViewerClient> client;
};

}  // namespace voxcast
