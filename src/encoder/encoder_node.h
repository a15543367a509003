#pragma once

#include <functional>
#include <map>

#include "backbone/backbone_publisher.h"
#include "backbone/media_recorder.h"
#include "cluster/timebase.h"
#include "codec/frame_encoder.h"
#include "delivery/sample_window.h"
#include "encoder/cue_scheduler.h"
#include "encoder/effort_controller.h"
#include "encoder/rig_probes.h"
#include "encoder/stage_pipeline.h"
#include "encoder/tiles/tile_coordinator.h"
#include "rig/rig_subscriber.h"
#include "timing/frame_timing_log.h"

namespace voxcast {

// What a node encodes of a stage while no subscriber needs its fine layers.
enum class StandbyLayers : std::uint8_t {
  Auto,  // All if it is the node's only stage and the pool has over two encoders for each stage.
  All,   // A failover loses no detail, for twice the CPU (journal/standby-layers.md).
  Base,
};

struct EncoderNodeOptions {
  NodeName name;
  // Stages that the node takes as a standby beyond those assigned to it. Further requests are
  // refused, unless the subscriber has no other source: less detail is better than no frames.
  std::size_t spare_stage_count = 1;
  TimebaseOptions timebase;
  MediaRecorder* spool = nullptr;  // Used while the cluster has an archive node.
  StandbyLayers standby_layers = StandbyLayers::Auto;
  // See EffortController::check_frame_size().
  std::size_t max_fused_sample_count = SIZE_MAX;
};

struct EncoderStageStatus {
  StageName name;
  StageStateVersion state;
  int layer_limit = 1;  // 1, or max_layer_count while a subscriber needs all layers.
  bool is_streaming = false;
  std::uint32_t max_sample_count = unlimited_sample_count;  // Requested of all rigs together.
  Duration frame_age{};  // Of the newest base layer when it was published.
  std::uint64_t frame_count = 0;
  std::uint64_t reduced_frame_count = 0;  // Started with fewer layers, for lack of CPU.
  std::vector<DownstreamStatus> subscribers;
  std::vector<RigStatus> rigs;
  std::optional<TiledStageStatus> tiles;
};

struct EncoderNodeStatus {
  bool is_synchronized = false;
  bool is_draining = false;
  std::uint64_t rejected_timestamp_count = 0;  // Layers and audio packets: future or expired.
  std::uint64_t unexpected_request_count = 0;  // See may_request_keyframe().
  std::vector<EncoderStageStatus> stages;      // The running stages, sorted by name.
  std::optional<TileWorkerStatus> tile;
};

// One member of the encoder pool. It runs the stages assigned to it and those that subscribers
// request: for each, it subscribes to the rigs, feeds a StagePipeline and publishes its layers.
// A stage that is too large for that keeps only its base layer here, and gets tiles on the encoders
// that run no stage.
class EncoderNode : public ConnectionHandler, private BackbonePublisher::Listener {
 public:
  EncoderNode(Transport& transport, EncoderNodeOptions options, StagePipelineFactory make_pipeline);

  void set_membership(TimePoint now, const Membership& membership);
  // Drops a layer of a stage that is not running, from the future, or too old to be of use.
  void publish_layer(TimePoint now, const StageName& name, SharedLayer layer);
  // Drops a packet in the same cases.
  void publish_audio(TimePoint now, const StageName& name, AudioPacket packet);
  // Call when a pipeline has fused the images of a frame.
  void record_fusion(TimePoint now, const StageName& name, ClusterTime capture_time) {
    if (running_stages_.contains(name))
      timing_log_.record_fusion(timebase_.get_cluster_time(now), name, capture_time);
  }

  // While true, subscribers that get all layers from another encoder do not return to this one.
  void set_busy(bool is_busy) { publisher_.set_busy(is_busy); }
  // Asks subscribers to move, and keeps serving until they have.
  void start_drain(TimePoint now);
  // Stays false while a subscriber has nowhere else to go, so the host also needs a timeout.
  bool is_drained() const { return is_draining_ && !publisher_.has_demand() && !tiles_.has_tile(); }
  EncoderNodeStatus get_status() const;
  const Timebase& get_timebase() const { return timebase_; }
  const FrameTimingLog& get_timing_log() const { return timing_log_; }

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override;
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override;
  void handle_closed(TimePoint now, ConnectionId connection, const Error& reason) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  struct RunningStage {
    StageRecord record;
    EffortController effort_controller{};
    std::unique_ptr<StagePipeline> pipeline;
    std::unique_ptr<RigSubscriber> rigs;
    CueScheduler cues{};
    TimePoint stop_time;             // Advances while the stage is assigned or has subscribers.
    bool is_only_recording = false;  // It runs beyond stop_time, for the spool.
    bool has_reduced_tiles = false;
    TimePoint idle_time = TimePoint::min();      // Advances with each frame.
    SampleWindow<Duration, 64> provable_ages{};  // Of the base layers when they were published.
    EncoderStageStatus status;                   // Only the fields that describe frames.
  };

  bool accept_subscription(const PeerInfo& peer, const SubscribeRequest& request) override;
  void handle_subscription_change(TimePoint now, const StageName& name) override;
  std::optional<OffsetRange> find_utc_offset(TimePoint now) const override {
    return timebase_.get_time_service().find_utc_offset(now);
  }
  Duration get_provable_frame_age(const StageName& name) const override;
  bool is_assigned(const StageName& name) const;
  bool encodes_unrequested_layers() const;
  bool is_recording() const { return options_.spool != nullptr && has_archive_node_; }
  bool spool_needs_all_layers(const StageName& name) const;
  bool may_be_only_recorder(const RunningStage& stage) const;
  void update_stage(TimePoint now, const StageRecord& record);
  void start_stage(TimePoint now, const StageRecord& record);
  void record_wait_for_command(TimePoint now, const StageRecord& record);
  void apply_tile_plan(TimePoint now, const TilePlan& plan);
  void publish_tile_layer(TimePoint now, const StageName& name, SharedLayer layer);
  void submit_frame(TimePoint now, RunningStage& stage, CapturedFrame frame);
  bool accept_capture_time(TimePoint now, ClusterTime capture_time);
  void spool_media(TimePoint now, const StageName& name, ClusterTime capture_time,
                   std::variant<SharedLayer, AudioPacket> content);

  Transport& transport_;
  EncoderNodeOptions options_;
  StagePipelineFactory make_pipeline_;
  Timebase timebase_;
  BackbonePublisher publisher_;
  RigProbes rig_probes_{transport_, timebase_};
  TileCoordinator tiles_;
  FrameTimingLog timing_log_;
  Membership membership_;
  std::vector<StageName> assigned_stages_;
  std::map<StageName, RunningStage> running_stages_;
  bool has_spare_encoder_ = false;
  bool has_archive_node_ = false;
  bool is_draining_ = false;
  std::uint64_t rejected_timestamp_count_ = 0;
  std::uint64_t unexpected_request_count_ = 0;
  TimePoint last_update_time_;
  TimePoint responsive_time_;  // Since then, the node has been synchronized and has not paused.
  TimePoint next_update_time_ = no_timeout;
};

}  // namespace voxcast
