#include "encoder/encoder_node.h"

#include <utility>

#include "backbone/capture_window.h"
#include "cluster/topology.h"
#include "control/stage_record.h"

namespace voxcast {
namespace {

constexpr Duration update_interval = 50ms;
// Keeps the rig connections through a short gap in demand, such as a subscriber that reconnects.
constexpr Duration stop_delay = 1s;
// A longer pause between two updates is an outage of the node.
constexpr Duration max_update_delay = 1s;
// A command that takes longer has missed a part of its show.
constexpr Duration max_command_delay = 10s;
// A stage is reported idle after this many frame intervals without a fresh frame.
constexpr int idle_frame_count = 3;

bool has_spare_encoder(const Membership& membership) {
  const std::size_t stage_count =
      membership.stages.size() -
      std::ranges::count(membership.stages, StageState::Ended, &StageRecord::state);
  return std::cmp_greater(std::ranges::count(membership.nodes, Role::Encoder, &NodeRecord::role),
                          encoders_per_stage * stage_count);
}

// A rig that is misaligned, slow or unsynchronized is so for every encoder.
bool is_missing(const RigStatus& rig) {
  return rig.health == RigHealth::Dead || rig.health == RigHealth::Late ||
         rig.health == RigHealth::ClockAhead;
}

MissingRigReport count_missing_rigs(const std::vector<RigStatus>& rigs) {
  return {
      static_cast<std::uint32_t>(std::ranges::count_if(rigs, is_missing)),
      static_cast<std::uint32_t>(std::ranges::count(rigs, RigHealth::Dead, &RigStatus::health))};
}

}  // namespace

EncoderNode::EncoderNode(Transport& transport, EncoderNodeOptions options,
                         StagePipelineFactory make_pipeline)
    : transport_(transport),
      options_(std::move(options)),
      make_pipeline_(std::move(make_pipeline)),
      timebase_(transport, options_.name, options_.timebase),
      publisher_(transport, *this, roots_per_region),
      tiles_(transport, timebase_, options_.name, make_pipeline_,
             std::bind_front(&EncoderNode::apply_tile_plan, this)) {}

void EncoderNode::set_membership(TimePoint now, const Membership& membership) {
  membership_ = membership;
  timebase_.set_membership(now, membership);
  publisher_.set_stages(membership.stages);
  assigned_stages_ = compute_assigned_stages(membership, options_.name);
  has_spare_encoder_ = has_spare_encoder(membership);
  has_archive_node_ = std::ranges::count(membership.nodes, Role::Archive, &NodeRecord::role) > 0;
  std::erase_if(running_stages_, [&](const auto& entry) {
    const StageRecord* record = find_stage(membership, entry.first);
    const bool is_outdated = record == nullptr || !has_same_settings(*record, entry.second.record);
    if (is_outdated) tiles_.stop_base(entry.first);
    return is_outdated;
  });
  tiles_.set_membership(now, membership);
  for (auto& [name, stage] : running_stages_) stage.rigs->set_membership(now, membership);
  next_update_time_ = now;
}

void EncoderNode::publish_layer(TimePoint now, const StageName& name, SharedLayer layer) {
  if (layer->tile_id != 0) return publish_tile_layer(now, name, std::move(layer));
  const auto match = running_stages_.find(name);
  if (match == running_stages_.end()) return;
  RunningStage& stage = match->second;
  const ClusterTime capture_time = layer->frame_id.capture_time;
  stage.effort_controller.record_layer(now, *layer, stage.rigs->get_socket_delay());
  stage.rigs->limit_images(now, stage.effort_controller.get_image_limits());
  if (!accept_capture_time(now, capture_time)) return;
  const ClusterTime cluster_now = timebase_.get_cluster_time(now);
  if (layer->layer_index == 0 && cluster_now - capture_time < max_frame_age) {
    stage.idle_time = now + from_seconds(idle_frame_count / stage.record.frame_rate_hz);
    stage.status.frame_age = cluster_now - capture_time;
    ++stage.status.frame_count;
  }
  // This tells subscribers that the detail is in tiles, rather than omitted.
  if (stage.effort_controller.is_restricted() && layer->layer_count == 1) {
    EncodedLayer only_layer = *layer;
    only_layer.full_layer_count = 1;
    layer = std::make_shared<const EncodedLayer>(std::move(only_layer));
  }
  timing_log_.record_layer(cluster_now, name, *layer);
  layer = stage.cues.attach_cues(std::move(layer));
  SharedLayer live_layer = layer;
  if (layer->layer_index == 0) {
    EncodedLayer base_layer = *layer;
    base_layer.capture_bound = {.earliest_capture_time =
                                    stage.rigs->get_earliest_capture_time(now, capture_time)};
    const Duration age = now - base_layer.capture_bound->earliest_capture_time;
    if (age < max_frame_age) stage.provable_ages.add_sample(age);
    live_layer = std::make_shared<const EncodedLayer>(std::move(base_layer));
  }
  publisher_.publish_layer(now, cluster_now, name, std::move(live_layer));
  spool_media(now, name, capture_time, std::move(layer));
}

void EncoderNode::publish_tile_layer(TimePoint now, const StageName& name, SharedLayer layer) {
  const ClusterTime capture_time = layer->frame_id.capture_time;
  if (!tiles_.record_tile_layer(now, name, *layer) || !accept_capture_time(now, capture_time))
    return;
  publisher_.publish_layer(now, timebase_.get_cluster_time(now), name, layer);
  spool_media(now, name, capture_time, std::move(layer));
}

void EncoderNode::publish_audio(TimePoint now, const StageName& name, AudioPacket packet) {
  if (!running_stages_.contains(name) || !accept_capture_time(now, packet.capture_time)) return;
  publisher_.publish_audio(now, timebase_.get_cluster_time(now), name, packet);
  spool_media(now, name, packet.capture_time, packet);
}

void EncoderNode::start_drain(TimePoint) {
  is_draining_ = true;
  publisher_.start_drain();
  tiles_.start_drain();
}

EncoderNodeStatus EncoderNode::get_status() const {
  EncoderNodeStatus status{.is_synchronized = timebase_.is_synchronized(),
                           .is_draining = is_draining_,
                           .rejected_timestamp_count = rejected_timestamp_count_,
                           .unexpected_request_count = unexpected_request_count_,
                           .tile = tiles_.find_worker_status()};
  for (const auto& [name, stage] : running_stages_) {
    EncoderStageStatus& entry = status.stages.emplace_back(stage.status);
    entry.name = name;
    entry.state = publisher_.get_stage_state(name);
    entry.layer_limit = get_layer_limit(publisher_.get_demand(name));
    entry.max_sample_count = stage.effort_controller.get_image_limits().max_sample_count;
    entry.subscribers = publisher_.get_subscribers(name);
    entry.rigs = stage.rigs->get_status();
    entry.tiles = tiles_.find_stage_status(name);
  }
  return status;
}

void EncoderNode::handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) {
  if (timebase_.handle_connected(now, connection, peer)) return;
  if (peer.role == Role::Viewer) transport_.close_connection(connection);
  for (auto& [name, stage] : running_stages_) stage.rigs->handle_connected(now, connection, peer);
  rig_probes_.handle_connected(now, connection, peer);
  tiles_.handle_connected(now, connection, peer);
  publisher_.handle_connected(connection, peer);
}

void EncoderNode::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  if (timebase_.handle_message(now, connection, message)) return;
  for (auto& [name, stage] : running_stages_) {
    if (stage.rigs->handle_message(now, connection, message)) return;
  }
  if (rig_probes_.handle_message(now, connection, message)) return;
  if (tiles_.handle_message(now, connection, message)) return;
  unexpected_request_count_ += may_request_keyframe(get_message_type(message));
  publisher_.handle_message(now, connection, message);
}

void EncoderNode::handle_closed(TimePoint now, ConnectionId connection, const Error&) {
  if (timebase_.handle_closed(now, connection)) return;
  for (auto& [name, stage] : running_stages_) stage.rigs->handle_closed(now, connection);
  rig_probes_.handle_closed(now, connection);
  tiles_.handle_closed(now, connection);
  publisher_.handle_closed(now, connection);
}

void EncoderNode::handle_timeout(TimePoint now) {
  timebase_.handle_timeout(now);
  publisher_.handle_timeout(now);
  rig_probes_.handle_timeout(now);
  tiles_.handle_timeout(now);
  if (now >= next_update_time_) {
    if (!timebase_.is_synchronized() || now > last_update_time_ + max_update_delay)
      responsive_time_ = now;
    tiles_.record_timer_delay(now - next_update_time_);
    last_update_time_ = now;
    next_update_time_ = now + update_interval;
    for (const StageRecord& record : membership_.stages) update_stage(now, record);
  }
  for (auto& [name, stage] : running_stages_) {
    if (now >= stage.rigs->get_next_timeout()) stage.rigs->handle_timeout(now);
  }
}

TimePoint EncoderNode::get_next_timeout() const {
  TimePoint timeout =
      std::min({next_update_time_, timebase_.get_next_timeout(), publisher_.get_next_timeout(),
                rig_probes_.get_next_timeout(), tiles_.get_next_timeout()});
  for (const auto& [name, stage] : running_stages_) {
    timeout = std::min(timeout, stage.rigs->get_next_timeout());
  }
  return timeout;
}

bool EncoderNode::accept_subscription(const PeerInfo&, const SubscribeRequest& request) {
  if (request.is_only_source || is_assigned(request.stage) ||
      running_stages_.contains(request.stage)) {
    return true;
  }
  const auto is_spare = [&](const auto& entry) {
    return !is_assigned(entry.first) && !entry.second.is_only_recording;
  };
  return std::cmp_less(std::ranges::count_if(running_stages_, is_spare),
                       options_.spare_stage_count);
}

void EncoderNode::handle_subscription_change(TimePoint now, const StageName& name) {
  update_stage(now, *find_stage(membership_, name));
}

// A low quantile, so that a short overload refuses no viewer.
Duration EncoderNode::get_provable_frame_age(const StageName& name) const {
  constexpr Duration age_without_frames = 50ms;  // That of fast cameras.
  const auto entry = running_stages_.find(name);
  if (entry == running_stages_.end() || entry->second.provable_ages.size() == 0)
    return age_without_frames;
  return entry->second.provable_ages.get_quantile(0.25);
}

bool EncoderNode::is_assigned(const StageName& name) const {
  return std::ranges::count(assigned_stages_, name) > 0;
}

bool EncoderNode::encodes_unrequested_layers() const {
  if (options_.standby_layers == StandbyLayers::Auto)
    return has_spare_encoder_ && running_stages_.size() == 1;
  return options_.standby_layers == StandbyLayers::All;
}

// A subscribed archive node requests the fine layers from this encoder or from another. Without
// one, this node's spool may hold the only recording.
bool EncoderNode::spool_needs_all_layers(const StageName& name) const {
  return is_recording() && !publisher_.has_subscriber(name, Role::Archive);
}

// Subscribers that have left may be cut off rather than served by another encoder. Only a report
// since then shows that the archive records the stage without this node.
bool EncoderNode::may_be_only_recorder(const RunningStage& stage) const {
  const StageName& name = stage.record.name;
  return is_recording() && timebase_.is_synchronized() &&
         publisher_.get_stage_state(name).state != StageState::Ended &&
         options_.spool->get_live_report_time(name) < stage.stop_time - stop_delay;
}

// Starts or stops the stage, and tells its subscribers whether it has frames.
void EncoderNode::update_stage(TimePoint now, const StageRecord& record) {
  const StageName& name = record.name;
  const bool is_needed =
      timebase_.is_synchronized() && publisher_.get_stage_state(name).state != StageState::Ended &&
      (is_assigned(name) || publisher_.get_demand(name) != SubscriptionLevel::None);
  if (is_needed && !running_stages_.contains(name)) start_stage(now, record);
  if (publisher_.has_probe(name) && !running_stages_.contains(name))
    rig_probes_.renew_probe(now, membership_, name);

  RigContact rig_contact = rig_probes_.get_rig_contact(name);
  bool is_streaming = false;
  MissingRigReport missing_rigs;
  if (const auto match = running_stages_.find(name); match != running_stages_.end()) {
    RunningStage& stage = match->second;
    if (is_needed) stage.stop_time = now + stop_delay;
    if (is_needed && options_.spool != nullptr)
      options_.spool->record_uptime(name, timebase_.get_cluster_time(now));
    is_streaming = stage.status.is_streaming = now < std::min(stage.idle_time, stage.stop_time);
    if (is_streaming) missing_rigs = count_missing_rigs(stage.rigs->get_status());
    if (rig_contact != RigContact::Present) rig_contact = stage.rigs->get_rig_contact();
    stage.rigs->propose_corrections(now, stage.pipeline->get_proposed_corrections());
    stage.effort_controller.check_backlog(now, stage.rigs->get_socket_delay());
    stage.rigs->limit_images(now, stage.effort_controller.get_image_limits());
    stage.is_only_recording = now >= stage.stop_time && may_be_only_recorder(stage);
    if (now >= stage.stop_time && !stage.is_only_recording) {
      tiles_.stop_base(name);
      running_stages_.erase(match);
    }
  }
  publisher_.set_missing_rigs(name, missing_rigs);
  publisher_.set_rig_contact(name, rig_contact);
  publisher_.set_offers_all_layers(name, encodes_unrequested_layers());
  publisher_.set_source_state(name, is_streaming ? SourceState::Streaming : SourceState::Idle);
}

void EncoderNode::start_stage(TimePoint now, const StageRecord& record) {
  RunningStage& stage = running_stages_.try_emplace(record.name, record).first->second;
  tiles_.start_base(now, record, [&stage] { return stage.pipeline->list_cells(); });
  stage.pipeline = make_pipeline_(record);
  record_wait_for_command(now, record);
  const auto handle_frame = [this, &stage](TimePoint now, CapturedFrame frame) {
    submit_frame(now, stage, std::move(frame));
  };
  const auto handle_audio = [this, &stage](TimePoint now, AudioPacket packet) {
    publish_audio(now, stage.record.name, std::move(packet));
  };
  stage.rigs = std::make_unique<RigSubscriber>(
      transport_, timebase_,
      RigSubscriberOptions{
          .stage = record.name,
          .frame_rate_hz = record.frame_rate_hz,
          .handle_frame = handle_frame,
          .handle_audio = handle_audio,
          .handle_image = std::bind_front(&StagePipeline::prepare_image, stage.pipeline.get()),
          .handle_cue = std::bind_front(&CueScheduler::add_cue, &stage.cues)});
  if (stage.effort_controller.is_restricted())
    stage.rigs->limit_images(now, stage.effort_controller.get_image_limits());
  stage.rigs->set_membership(now, membership_);
}

void EncoderNode::apply_tile_plan(TimePoint now, const TilePlan& plan) {
  RunningStage& stage = running_stages_.at(plan.stage);
  stage.has_reduced_tiles = std::ranges::any_of(
      plan.tiles, [](const TileAssignment& tile) { return tile.min_effort_level > 1; });
  EffortController& effort_controller = stage.effort_controller;
  if (plan.has_published_tiles() && !effort_controller.is_restricted())
    effort_controller.restrict_to_base_layer();
  if (!plan.has_published_tiles() && effort_controller.is_restricted()) effort_controller = {};
  publisher_.set_tile_plan(now, plan);
}

// Nothing is lost while a running encoder has yet to get the command that starts a show.
void EncoderNode::record_wait_for_command(TimePoint now, const StageRecord& record) {
  const ClusterTime cluster_now = timebase_.get_cluster_time(now);
  if (options_.spool == nullptr || !is_assigned(record.name) ||
      record.state_change_time < cluster_now - max_command_delay ||
      now > last_update_time_ + max_update_delay)
    return;
  for (ClusterTime time =
           std::max(record.state_change_time, cluster_now - (now - responsive_time_));
       time < cluster_now; time += update_interval)
    options_.spool->record_uptime(record.name, time);
}

void EncoderNode::submit_frame(TimePoint now, RunningStage& stage, CapturedFrame frame) {
  const int layer_limit = encodes_unrequested_layers() || spool_needs_all_layers(stage.record.name)
                              ? max_layer_count
                              : get_layer_limit(publisher_.get_demand(stage.record.name));
  stage.effort_controller.check_frame_size(now, frame, options_.max_fused_sample_count);
  FrameParameters parameters =
      stage.effort_controller.start_frame(now, frame, layer_limit, stage.rigs->get_socket_delay());
  const EffortController& effort = stage.effort_controller;
  const int level = effort.reduce_delayed_frame(now, stage.rigs->get_socket_delay(), parameters);
  stage.status.reduced_frame_count +=
      effort.is_restricted() ? stage.has_reduced_tiles
                             : effort.omits_layers() || parameters.layer_limit < layer_limit;
  const bool needs_layers =
      publisher_.get_demand(stage.record.name) == SubscriptionLevel::AllLayers ||
      spool_needs_all_layers(stage.record.name);
  tiles_.record_base_frame(now, stage.record.name, frame.capture_time,
                           needs_layers && !effort.is_restricted() ? level : 0);
  const ClusterTime cluster_now = timebase_.get_cluster_time(now);
  timing_log_.record_match(cluster_now, stage.record.name, frame.capture_time,
                           cluster_now - (now - frame.send_time) - frame.capture_time);
  parameters.reserved_base_layer_size =
      stage.cues.start_frame(publisher_.get_stage_state(stage.record.name),
                             stage.record.frame_rate_hz, parameters.capture_time);
  stage.pipeline->submit_frame(std::move(frame), parameters);
}

void EncoderNode::spool_media(TimePoint now, const StageName& name, ClusterTime capture_time,
                              std::variant<SharedLayer, AudioPacket> content) {
  if (!is_recording()) return;
  const StageStateVersion& state = publisher_.get_stage_state(name);
  options_.spool->record_media(
      now, {name, timebase_.get_cluster_time(now), is_capture_on_air(state, capture_time),
            std::move(content), state.make_stamp(capture_time).command_id});
}

bool EncoderNode::accept_capture_time(TimePoint now, ClusterTime capture_time) {
  if (is_forwardable(timebase_.get_cluster_time(now), capture_time)) return true;
  ++rejected_timestamp_count_;
  return false;
}

}  // namespace voxcast
