#pragma once

#include "codec/cues/cue_trailer.h"
#include "control/log/logged_handler.h"
#include "control/log/test_stage_log.h"
#include "encoder/encoder_node.h"
#include "relay/relay_node.h"
#include "relay/test_viewer.h"
#include "viewing/viewing_record.h"

namespace voxcast {

// Encoder nodes and relays in virtual time. In place of rigs and the codec, each running stage gets
// small synthetic frames. A killed node stays in the membership, as it does while etcd is down.
class RelayClusterFixture : public testing::Test {
 protected:
  // The nodes' destructors send messages, and should_drop may use the test's objects.
  void TearDown() override { network.heal_partitions(); }

  static constexpr Duration frame_interval = 33333us;
  static constexpr Duration encode_latency = 40ms;

  struct EncoderBehavior {
    bool has_rigs = true;
    bool has_audio = false;
    Duration extra_latency{};
    Duration timestamp_error{};
    int max_layer_count = voxcast::max_layer_count;
  };

  void start_cluster(int encoder_count, int near_relay_count, int far_relay_count = 0) {
    for (int index = 0; index < encoder_count; ++index)
      add_node("encoder-" + std::to_string(index), Role::Encoder);
    for (int index = 0; index < near_relay_count + far_relay_count; ++index) {
      add_node("relay-" + std::to_string(index), Role::Relay,
               index < near_relay_count ? "near" : "far");
    }
    for (const NodeRecord& node : membership.nodes) start_node(node.name);
    network.run_for(1s);
  }

  void add_node(const NodeName& name, Role role, const std::string& region = "near") {
    membership.nodes.push_back(network.add_host({name, role, region}).record);
  }

  void start_node(const NodeName& name) {
    auto& host = network.get_host(name);
    const TimebaseOptions timebase{.wall_clock_offset = 1000h};
    LogReplica& log = load_log(name);
    if (host.record.role == Role::Relay) {
      relays[name] = std::make_unique<RelayNode>(
          host, verifier,
          RelayOptions{name, admission, timebase, ++run_count_, &log, nullptr,
                       handle_viewing_snapshot, [this] { return machine_cap_mbps; }});
      attach_handler(name, *relays[name]);
    } else {
      encoders[name] = std::make_unique<EncoderNode>(
          host, EncoderNodeOptions{.name = name, .timebase = timebase, .spool = spool},
          std::bind_front(make_pipeline, name));
      attach_handler(name, *encoders[name]);
      generate_frames(name, stream_ids_[name] = ++run_count_);
    }
    send_membership(name);
  }

  // Starts from the log of the node's last run, if it had one.
  LogReplica& load_log(const NodeName& name) {
    std::unique_ptr<LogReplica>& log = logs[name];
    CommandLog saved_log = make_test_log();
    if (log) merge_trusted_batches(saved_log, log->get_log().list_missing_batches({}));
    network.get_host(name).set_handler(nullptr);
    handlers_.erase(name);
    log = std::make_unique<LogReplica>(std::move(saved_log));
    log->add_listener([=, this](const std::set<CommandKey>& keys) {
      if (!keys.empty()) apply_membership(name);
    });
    return *log;
  }

  // Requires load_log().
  void attach_handler(const NodeName& name, ConnectionHandler& handler) {
    auto& host = network.get_host(name);
    handlers_[name] = std::make_unique<LoggedHandler>(host, handler, *logs[name], host.record.role);
    host.set_handler(handlers_[name].get());
    if (are_logs_current) logs[name]->set_links({});
  }

  void kill_node(const NodeName& name) {
    network.get_host(name).set_handler(nullptr);
    handlers_.erase(name);
    relays.erase(name);
    encoders.erase(name);
  }

  // As a control node does, with all stage commands.
  void send_membership(const NodeName& name) {
    if (!handlers_.contains(name)) return;
    views_[name] = membership;
    for (const StageRecord& stage : membership.stages) {
      for (const StageEntry& entry : get_stage_log(stage.log).get_entries())
        send_stage_command(name, stage.name, entry, Role::Control);
    }
    apply_membership(name);
  }

  void send_stage_command(const NodeName& name, const StageName& stage, const StageEntry& entry,
                          Role signer_role) {
    const auto batches = sign_run(entry.id, make_stage_batch(stage, entry).commands, signer_role);
    merge_tasks_.start_task(logs[name]->merge_batches(batches, BatchTrust::Trusted));
  }

  void broadcast_membership() {
    for (const NodeRecord& node : membership.nodes) send_membership(node.name);
  }

  // Only updated_node_name gets the command from a control node.
  ClusterTime set_stage_state(StageState state, const NodeName& updated_node_name) {
    append_stage_command(membership.stages[0], state, get_cluster_time());
    send_membership(updated_node_name);
    return get_cluster_time();
  }

  TestViewer& connect_peer(const NodeName& server_name, Role role = Role::Viewer,
                           NodeName name = "") {
    if (name.empty()) name = "peer-" + std::to_string(viewers.size());
    auto& host = network.add_host({name, role, network.get_host(server_name).record.region});
    viewers.push_back(std::make_unique<TestViewer>(host, server_name));
    network.run_for(3ms);
    return *viewers.back();
  }

  JoinResult request_join(TestViewer& viewer, const JoinRequest& request) {
    viewer.send_join(request);
    network.run_for(3ms);
    return viewer.response.value().result;
  }

  std::string issue_ticket(std::vector<StageName> stages = {"*"}, bool is_crew = false) {
    const std::string id = "ticket-" + std::to_string(++run_count_);
    return verifier.tickets.emplace(id, Ticket{id, std::move(stages), is_crew}).first->first;
  }

  TestViewer& add_viewer(const NodeName& relay_name, const StageName& stage = "main",
                         bool is_crew = false) {
    TestViewer& viewer = connect_peer(relay_name);
    EXPECT_EQ(request_join(viewer, {.stage = stage, .ticket = issue_ticket({"*"}, is_crew)}),
              JoinResult::Admitted);
    return viewer;
  }

  // Waits for the tree to settle, and starts the viewers' records from there.
  void wait_until_stable(Duration duration = 3s) {
    network.run_for(duration);
    for (const auto& viewer : viewers) viewer->clear_history();
  }

  // Index 0 is the primary encoder, or the first root relay, of the stage "main".
  NodeName get_ranked_name(Role role, std::size_t index) const {
    return rank_nodes(membership, role, "main").at(index)->name;
  }

  NodeName get_parent_name(const NodeName& relay_name) {
    const auto upstreams = relays.at(relay_name)->get_status().stages.at(0).subscriber.upstreams;
    const auto active = std::ranges::find(upstreams, true, &UpstreamStatus::is_active);
    return active == upstreams.end() ? "" : active->name;
  }

  ClusterTime get_cluster_time() const {
    return relays.begin()->second->get_timebase().get_cluster_time(TimePoint(network.get_time()));
  }

  VirtualNetwork network;
  TableVerifier verifier;
  Membership membership{.stages = {{.name = "main"}}};
  AdmissionOptions admission;
  double machine_cap_mbps = 0;  // See RelayOptions::get_rate_cap_mbps.
  std::function<void(ViewingSnapshot)> handle_viewing_snapshot;
  std::vector<Cue> repeated_cues;  // In every base layer, whatever the encoder knows.
  int full_layer_count = 4;
  std::size_t fine_layer_size = 100;
  std::map<NodeName, EncoderBehavior> encoder_behaviors;
  std::map<NodeName, std::unique_ptr<LogReplica>> logs;
  bool are_logs_current = true;    // As if each node had reached a control node at its start.
  MediaRecorder* spool = nullptr;  // Of every encoder.
  std::function<std::unique_ptr<StagePipeline>(const NodeName&, const StageRecord&)> make_pipeline =
      [](const NodeName&, const StageRecord&) { return std::make_unique<NullPipeline>(); };
  std::map<NodeName, std::unique_ptr<EncoderNode>> encoders;
  std::map<NodeName, std::unique_ptr<RelayNode>> relays;
  std::vector<std::unique_ptr<TestViewer>> viewers;

 private:
  struct NullPipeline : StagePipeline {
    void submit_frame(CapturedFrame, const FrameParameters&) override {}
  };

  void apply_membership(const NodeName& name) {
    Membership view = views_[name];
    for (StageRecord& stage : view.stages) apply_stage_commands(stage, logs[name]->get_log());
    const TimePoint now = network.get_host(name).get_time();
    if (relays.contains(name)) relays[name]->set_membership(now, view);
    if (encoders.contains(name)) encoders[name]->set_membership(now, view);
  }

  void generate_frames(const NodeName& name, StreamId stream_id) {
    if (stream_ids_[name] != stream_id) return;
    auto& host = network.get_host(name);
    const Duration phase = network.get_time() % frame_interval;
    network.post_action(host, frame_interval - phase,
                        [=, this] { generate_frames(name, stream_id); });
    const EncoderBehavior& behavior = encoder_behaviors[name];
    if (!behavior.has_rigs) return;
    for (const EncoderStageStatus& stage : encoders[name]->get_status().stages) {
      const FrameId frame_id{
          stream_id, encoders[name]->get_timebase().get_cluster_time(host.get_time()) - phase -
                         encode_latency + behavior.timestamp_error};
      for (const Duration delay : {0us, frame_interval / 2}) {
        if (!behavior.has_audio) break;
        network.post_action(host, delay, [=, this, &host, stage_name = stage.name] {
          encoders[name]->publish_audio(host.get_time(), stage_name,
                                        {1, frame_id.capture_time + delay, {0}});
        });
      }
      const int layer_count =
          std::min({stage.layer_limit, behavior.max_layer_count, full_layer_count});
      network.post_action(host, behavior.extra_latency, [=, this, &host, stage_name = stage.name] {
        for (int index = 0; index < layer_count; ++index) {
          encoders[name]->publish_layer(host.get_time(), stage_name,
                                        make_layer(frame_id, index, layer_count));
        }
      });
    }
  }

  SharedLayer make_layer(FrameId frame_id, int index, int layer_count) const {
    const SharedLayer layer = std::make_shared<EncodedLayer>(
        EncodedLayer{.frame_id = frame_id,
                     .reference_time = frame_id.capture_time - frame_interval,
                     .layer_index = static_cast<std::uint8_t>(index),
                     .layer_count = static_cast<std::uint8_t>(layer_count),
                     .full_layer_count = static_cast<std::uint8_t>(full_layer_count),
                     .voxel_size = 0.064F / static_cast<float>(1 << index),
                     .slices = {{.key_payload = Bytes(index == 0 ? 100 : fine_layer_size),
                                 .point_count = 100}}});
    return index == 0 && !repeated_cues.empty() ? replace_cues(*layer, repeated_cues) : layer;
  }

  std::uint64_t run_count_ = 0;
  std::map<NodeName, StreamId> stream_ids_;
  std::map<NodeName, Membership> views_;
  std::map<NodeName, std::unique_ptr<LoggedHandler>> handlers_;
  TaskGroup merge_tasks_;
};

}  // namespace voxcast
