#include "relay/relay_backbone.h"

#include "backbone/cue_gate.h"
#include "codec/cues/cue_trailer.h"

namespace voxcast {
namespace {

// Keeps a stage through a short gap in demand, such as a viewer that reconnects.
constexpr Duration downgrade_delay = 2s;
// Keeps most layers through a short loss of detail, such as an encoder's failover.
constexpr Duration layer_decrease_interval = 250ms;
constexpr Duration load_update_interval = 50ms;

void add_audience(AudienceStatus& total, const AudienceStatus& part) {
  total.viewer_count += part.viewer_count;
  total.standby_count += part.standby_count;
  total.time_shifted_count += part.time_shifted_count;
  total.late_viewer_count += part.late_viewer_count;
  std::ranges::transform(total.viewer_count_by_layer_count, part.viewer_count_by_layer_count,
                         total.viewer_count_by_layer_count.begin(), std::plus());
  total.max_frame_age = std::max(total.max_frame_age, part.max_frame_age);
  total.usable_layer_count = std::max(total.usable_layer_count, part.usable_layer_count);
  total.budget_mbps += part.budget_mbps;
  total.congested_viewer_count += part.congested_viewer_count;
  total.max_queue_delay = std::max(total.max_queue_delay, part.max_queue_delay);
  total.freeze_count += part.freeze_count;
}

void add_counters(SessionCounters& total, const SessionCounters& part) {
  total.admitted_count += part.admitted_count;
  total.resumed_count += part.resumed_count;
  total.refused_count += part.refused_count;
  total.unauthorized_count += part.unauthorized_count;
  total.proven_hello_count += part.proven_hello_count;
  total.rate_limited_message_count += part.rate_limited_message_count;
  total.sent_size += part.sent_size;
  total.cut_frame_count += part.cut_frame_count;
  total.skipped_frame_count += part.skipped_frame_count;
  total.repair_packet_count += part.repair_packet_count;
}

}  // namespace

RelayBackbone::RelayBackbone(Transport& transport, AdmissionBudget& budget,
                             const RelayOptions& options, UpdateCallback broadcast_update)
    : transport_(transport),
      budget_(budget),
      name_(options.name),
      broadcast_update_(std::move(broadcast_update)),
      timebase_(transport, options.name, options.timebase),
      publisher_(transport, *this, max_child_count),
      seats_(transport, options.name, budget, options.timebase.persisted_time != ClusterTime{},
             [this](TimePoint now, std::vector<SeatVerdict> evictions) {
               broadcast_update_(now, ShardEvictions{std::move(evictions)});
             }),
      log_(options.log) {
  budget_.set_open_to_new_viewers(false);
}

void RelayBackbone::set_membership(TimePoint now, const Membership& membership) {
  if (membership_ && *membership_ == membership) return;
  const bool have_nodes_changed = !membership_ || membership_->nodes != membership.nodes;
  const bool has_topology_changed =
      have_nodes_changed || !std::ranges::equal(membership_->stages, membership.stages, {},
                                                &StageRecord::name, &StageRecord::name);
  membership_ = std::make_shared<const Membership>(membership);
  if (have_nodes_changed) {
    timebase_.set_membership(now, membership);
    seats_.set_membership(now, membership);
  }
  budget_.set_stages(membership.stages);
  publisher_.set_stages(membership.stages);
  std::erase_if(stages_,
                [&](const auto& entry) { return find_stage(membership, entry.first) == nullptr; });
  for (const StageRecord& record : membership.stages) {
    Stage& stage = stages_[record.name];
    if (!stage.subscriber) stage = make_stage(now, record.name);
    stage.base_layer_cap_mbps = record.base_layer_cap_mbps;
    stage.census->set_membership(*membership_, name_);
    if (has_topology_changed) {
      stage.subscriber->set_membership(now, membership);
    } else {
      stage.subscriber->set_stage_record(now, record);
    }
  }
  load_update_time_ = now;
  propagate_state(now);
}

void RelayBackbone::handle_report(TimePoint now, const ShardReport& report) {
  reports_[report.shard_index] = report;
  level_update_time_ = now;
  for (const auto& [name, batch] : report.forwarded_commands) {
    if (log_ != nullptr) std::ignore = log_->merge_batch(batch);
  }
  for (const auto& [stage_id, timing] : report.viewer_timings) {
    for (const auto& [name, stage] : stages_) {
      if (stage.id == stage_id) timing_log_.record_viewer(name, timing);
    }
  }
  // Shard 0 shares this thread.
  if (report.shard_index != 0) return;
  cpu_layer_limit_ = report.layer_limit;
  forwarded_layer_limit_ = report.forwarded_layer_limit;
  publisher_.set_layer_limit(forwarded_layer_limit_);
}

void RelayBackbone::start_drain(TimePoint now) {
  is_draining_ = true;
  publisher_.start_drain();
  propagate_state(now);
}

bool RelayBackbone::is_drained() const {
  return is_draining_ && !publisher_.has_demand() && budget_.get_status().viewer_count == 0;
}

RelayStatus RelayBackbone::get_status() const {
  RelayStatus status{.is_synchronized = timebase_.is_synchronized(),
                     .has_started = has_started_,
                     .is_draining = is_draining_,
                     .admission = budget_.get_status()};
  std::size_t spare_stream_count = 0;
  for (const auto& [shard_index, report] : reports_) {
    // Beside other shards, the first has almost no viewers.
    if (shard_index > 0 || reports_.size() == 1) spare_stream_count += report.spare_stream_count;
    status.load.percent = std::max(status.load.percent, report.load.percent);
    status.egress_mbps += report.egress_mbps;
    add_counters(status.sessions, report.sessions);
  }
  if (!reports_.empty()) {
    status.admission.spare_viewer_count =
        std::min<std::size_t>(status.admission.spare_viewer_count, spare_stream_count);
  }
  for (const auto& [name, stage] : stages_) {
    status.stages.push_back({.name = name,
                             .state = stage.subscriber->get_stage_state(),
                             .subscriber = stage.subscriber->get_status(),
                             .children = publisher_.get_subscribers(name),
                             .audience = sum_audience(stage.id)});
  }
  return status;
}

void RelayBackbone::handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) {
  if (seats_.handle_connected(now, connection, peer)) return;
  if (timebase_.handle_connected(now, connection, peer)) return;
  for (auto& [name, stage] : stages_) stage.subscriber->handle_connected(now, connection, peer);
  publisher_.handle_connected(connection, peer);
}

void RelayBackbone::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  if (seats_.handle_message(now, connection, message)) return;
  if (const auto report = parse_message<CensusReport>(message)) {
    for (auto& [name, stage] : stages_) stage.census->handle_report(now, connection, *report);
    return;
  }
  const bool is_handled = std::ranges::any_of(stages_, [&](auto& entry) {
    if (!entry.second.subscriber->handle_message(now, connection, message)) return false;
    if (get_message_type(message) == MessageType::PublisherStatus &&
        entry.second.subscriber->is_relay_link(connection))
      entry.second.census->record_contact(now, connection, true);
    return true;
  });
  if (!is_handled && !timebase_.handle_message(now, connection, message)) {
    publisher_.handle_message(now, connection, message);
    if (get_message_type(message) == MessageType::SubscribeRequest) {
      if (const StageName* name = publisher_.find_relay_stage(connection))
        stages_.at(*name).census->record_contact(now, connection, false);
    }
  }
  if (!is_media_message(get_message_type(message))) propagate_state(now);
}

void RelayBackbone::handle_closed(TimePoint now, ConnectionId connection, const Error&) {
  if (seats_.handle_closed(connection) || timebase_.handle_closed(now, connection)) return;
  for (auto& [name, stage] : stages_) stage.subscriber->handle_closed(now, connection);
  publisher_.handle_closed(now, connection);
}

void RelayBackbone::handle_timeout(TimePoint now) {
  if (now < get_next_timeout()) return;
  timebase_.handle_timeout(now);
  publisher_.handle_timeout(now);
  seats_.handle_timeout(now);
  if (now >= load_update_time_) {
    load_update_time_ = now + load_update_interval;
    update_admission(now);
    update_censuses(now);
    check_revocations(now);
  }
  if (now >= level_update_time_) {
    level_update_time_ = no_timeout;
    for (auto& [name, stage] : stages_) update_level(now, name, stage);
    propagate_state(now);  // A report may have forwarded a stage state.
  }
  for (auto& [name, stage] : stages_) {
    const SourceState previous_state = stage.subscriber->get_source_state();
    stage.subscriber->handle_timeout(now);
    if (stage.subscriber->get_source_state() != previous_state) propagate_state(now);
  }
}

TimePoint RelayBackbone::get_next_timeout() const {
  TimePoint timeout = std::min({level_update_time_, load_update_time_, timebase_.get_next_timeout(),
                                publisher_.get_next_timeout(), seats_.get_next_timeout()});
  for (const auto& [name, stage] : stages_) {
    timeout = std::min(timeout, stage.subscriber->get_next_timeout());
  }
  return timeout;
}

// Serving only relays of a higher order rules out cycles, whatever a subscriber requests.
bool RelayBackbone::accept_subscription(const PeerInfo& peer, const SubscribeRequest& request) {
  if (peer.role == Role::Archive) return true;
  const NodeRecord* self = find_node(*membership_, name_);
  const NodeRecord* subscriber = find_node(*membership_, peer.name);
  const bool has_regions = self != nullptr && subscriber != nullptr;
  return compute_relay_order(request.stage, has_regions ? subscriber->region : "", peer.name) >
         compute_relay_order(request.stage, has_regions ? self->region : "", name_);
}

void RelayBackbone::handle_subscription_change(TimePoint now, const StageName& name) {
  update_level(now, name, stages_.at(name));
}

void RelayBackbone::check_revocations(TimePoint now) {
  const RevocationSet* revocations = find_revocations();
  const std::uint64_t version = revocations != nullptr ? revocations->get_version() : 0;
  if (std::exchange(revocation_version_, version) != version)
    broadcast_update_(now, ShardEvictions{});
}

RelayBackbone::Stage RelayBackbone::make_stage(TimePoint now, const StageName& name) {
  const StageId id = next_stage_id_++;
  const auto forward_layer = [this, id, name](TimePoint now, const SharedLayer& layer) {
    if (!may_forward_media()) return;
    check_revocations(now);
    // The encoder may have missed a command.
    const auto is_cue_allowed = [&](const Cue& cue) {
      return may_carry_cue(stages_.at(name).subscriber->get_stage_state(),
                           find_stage(*membership_, name)->frame_rate_hz,
                           layer->frame_id.capture_time, cue);
    };
    publisher_.publish_layer(now, timebase_.get_cluster_time(now), name, layer);
    broadcast_update_(now, ShardLayer{id, filter_cues(layer, is_cue_allowed)});
    if (layer->tile_id == 0) record_layer_timing(now, name, *layer);
  };
  const auto forward_audio = [this, id, name](TimePoint now, const AudioPacket& packet) {
    if (!may_forward_media()) return;
    check_revocations(now);
    publisher_.publish_audio(now, timebase_.get_cluster_time(now), name, packet);
    broadcast_update_(now, ShardAudio{id, packet});
  };
  Stage stage{.id = id,
              .subscriber = std::make_unique<StageSubscriber>(
                  transport_, timebase_, name_, name, MediaCallbacks{forward_layer, forward_audio}),
              .census = std::make_unique<SourceCensus>(transport_)};
  stage.subscriber->set_level(now, stage.level);
  return stage;
}

void RelayBackbone::record_layer_timing(TimePoint now, const StageName& name,
                                        const EncodedLayer& layer) {
  FrameTiming* frame = timing_log_.record_layer(timebase_.get_cluster_time(now), name, layer);
  if (frame == nullptr || !frame->parent.empty()) return;
  for (const UpstreamStatus& upstream : stages_.at(name).subscriber->get_status().upstreams) {
    if (upstream.is_active) frame->parent = upstream.name;
  }
}

void RelayBackbone::update_level(TimePoint now, const StageName& name, Stage& stage) {
  const AudienceStatus audience = sum_audience(stage.id);
  SubscriptionLevel demand = publisher_.get_demand(name);
  if (audience.standby_count + audience.time_shifted_count > 0)
    demand = std::max(demand, SubscriptionLevel::Base);
  if (audience.viewer_count > 0) demand = SubscriptionLevel::AllLayers;
  const int requested_layer_count = publisher_.count_requested_layers(name);
  TileLayerLimits tile_limits = publisher_.get_tile_demand(name);
  const bool forwards_detail = requested_layer_count > 1 || tile_limits.has_any_tile();
  const int cpu_limit =
      forwards_detail || reports_.size() > 1 ? forwarded_layer_limit_ : cpu_layer_limit_;
  update_layer_limit(now, stage,
                     demand == SubscriptionLevel::AllLayers
                         ? std::max(audience.usable_layer_count, requested_layer_count)
                         : max_layer_count,
                     cpu_limit);

  if (demand < stage.level && now < stage.downgrade_time) {
    stage.downgrade_time = std::min(stage.downgrade_time, now + downgrade_delay);
    level_update_time_ = std::min(level_update_time_, stage.downgrade_time);
    return;
  }
  stage.level = demand;
  stage.downgrade_time = no_timeout;
  stage.subscriber->set_level(now, demand);
  const int viewer_layer_count = audience.viewer_count > 0 ? stage.needed_layer_count : 0;
  for (std::uint8_t& limit : tile_limits)
    limit = std::min(std::max<int>(limit, viewer_layer_count), cpu_limit);
  stage.subscriber->set_tile_layer_limits(now, tile_limits);
}

void RelayBackbone::update_layer_limit(TimePoint now, Stage& stage, int usable_layer_count,
                                       int cpu_layer_limit) const {
  if (usable_layer_count >= stage.needed_layer_count || now >= stage.layer_decrease_time) {
    stage.needed_layer_count = std::max(usable_layer_count, stage.needed_layer_count - 1);
    stage.layer_decrease_time = now + layer_decrease_interval;
  }
  stage.subscriber->set_layer_limit(now, std::min(stage.needed_layer_count, cpu_layer_limit));
  stage.subscriber->set_cpu_starved(now, cpu_layer_limit_ == 1);
}

// Passes each stage's state to the shards, and that of its source to the publisher too.
void RelayBackbone::propagate_state(TimePoint now) {
  ShardConfiguration configuration{.clock = timebase_.get_clock(),
                                   .is_draining = is_draining_,
                                   .membership = membership_,
                                   .revocations = find_revocations(),
                                   .utc_offset = timebase_.get_time_service().get_utc_sample()};
  for (auto& [name, stage] : stages_) {
    StageSubscriber& subscriber = *stage.subscriber;
    publisher_.set_source_state(name, subscriber.get_source_state());
    configuration.provable_frame_ages.push_back(subscriber.get_provable_frame_age());
    const StageRecord& record = *find_stage(*membership_, name);
    configuration.stages.push_back({stage.id, name, subscriber.get_stage_state(),
                                    subscriber.get_source_state(), stage.base_layer_cap_mbps,
                                    record.max_viewer_mbps, record.frame_rate_hz});
  }
  if (configuration == sent_configuration_) return;
  sent_configuration_ = std::move(configuration);
  broadcast_update_(now, sent_configuration_);
}

void RelayBackbone::update_admission(TimePoint now) {
  has_started_ |= timebase_.is_synchronized() && seats_.knows_leases(now);
  const bool is_base_only = std::ranges::any_of(
      reports_, [](const auto& entry) { return entry.second.load.is_base_only(); });
  budget_.set_open_to_new_viewers(has_started_ && !is_base_only);
  budget_.set_cut_off(std::ranges::none_of(
      stages_, [](const auto& entry) { return entry.second.subscriber->has_encoder_path(); }));
}

void RelayBackbone::update_censuses(TimePoint now) {
  for (auto& [name, stage] : stages_) {
    std::optional<bool> has_frames;
    if (stage.level != SubscriptionLevel::None)
      has_frames = stage.subscriber->get_source_state() == SourceState::Streaming;
    if (stage.census->update_census(now, has_frames))
      broadcast_update_(now, ShardSourceCandidates{stage.id, stage.census->get_candidates()});
  }
}

AudienceStatus RelayBackbone::sum_audience(StageId stage_id) const {
  AudienceStatus total;
  for (const auto& [shard_index, report] : reports_) {
    const auto match = report.audiences.find(stage_id);
    if (match != report.audiences.end()) add_audience(total, match->second);
  }
  return total;
}

}  // namespace voxcast
