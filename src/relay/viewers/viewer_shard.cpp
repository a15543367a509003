#include "relay/viewers/viewer_shard.h"

#include <utility>

#include "protocol/audio_messages.h"
#include "protocol/version_check.h"
#include "relay/viewers/audio_response.h"
#include "relay/viewers/orphaned_sessions.h"

namespace voxcast {
namespace {

constexpr Duration maintenance_interval = 100ms;
constexpr Duration capture_offset_lifetime = 3s;  // Exceeds the longest frame interval.
// A report covers about a second, and a freeze lasts over 100 ms.
constexpr std::uint16_t max_reported_freeze_count = 10;

Random make_random(const RelayOptions& options, std::size_t shard_index, std::string_view purpose) {
  return Random(options.seed)
      .derive_stream(options.name)
      .derive_stream(shard_index)
      .derive_stream(purpose);
}

void count_join(SessionCounters& counters, JoinResult result, const JoinRequest& request) {
  if (is_permanent_refusal(result)) {
    ++counters.unauthorized_count;
  } else if (is_refusal(result)) {
    ++counters.refused_count;
  } else if (result == JoinResult::Admitted) {
    ++counters.admitted_count;
    if (request.ticket.empty() || !request.resume_token.empty()) ++counters.resumed_count;
  }
}

}  // namespace

ViewerShard::ViewerShard(Transport& transport, const AccessVerifier& verifier,
                         AdmissionBudget& budget, const RelayOptions& options,
                         std::size_t shard_index, ReportCallback send_report)
    : transport_(transport),
      verifier_(verifier),
      budget_(budget),
      send_report_(std::move(send_report)),
      join_policy_(verifier, budget, make_random(options, shard_index, "join")),
      directory_(options.name, make_random(options, shard_index, "directory")),
      fan_out_(transport),
      part_server_(transport, options.part_cache),
      overload_(transport, fan_out_, sessions_, make_random(options, shard_index, "order"),
                options.get_rate_cap_mbps),
      handshake_policy_(transport, verifier, budget.get_claim_ledger(),
                        overload_.get_cpu_governor(), configuration_, options.name),
      viewings_(configuration_, sessions_, shard_index,
                make_random(options, shard_index, "viewings").draw_bits(),
                options.handle_viewing_snapshot),
      report_{.shard_index = shard_index} {}

void ViewerShard::handle_update(TimePoint now, const ShardUpdate& update) {
  if (const auto* layer = std::get_if<ShardLayer>(&update)) {
    if (const auto offset = layer->layer->get_max_capture_offset())
      update_capture_offset(now, layer->stage_id, *offset);
    fan_out_.add_layer(now, configuration_.clock->get_cluster_time(now), *layer);
    if (layer->layer->layer_index == 0 && layer->layer->tile_id == 0) {
      delivery_monitor_.add_frame(now, layer->stage_id,
                                  fan_out_.get_arrival_age(now, layer->stage_id));
    }
    // The base layer of a stage with tiles says nothing about their layers.
    if (layer->layer->full_layer_count > 1 || full_layer_count_ == 0)
      full_layer_count_ = layer->layer->full_layer_count;
  } else if (const auto* audio = std::get_if<ShardAudio>(&update)) {
    const ClusterTime cluster_now = configuration_.clock->get_cluster_time(now);
    fan_out_.add_audio(now, cluster_now, *audio);
    delivery_monitor_.add_audio(now, audio->stage_id, cluster_now - audio->packet.capture_time);
  } else if (const auto* evictions = std::get_if<ShardEvictions>(&update)) {
    evict_sessions(now, evictions->evictions);
  } else if (const auto* candidates = std::get_if<ShardSourceCandidates>(&update)) {
    directory_.set_source_candidates(*candidates);
  } else {
    apply_configuration(now, std::get<ShardConfiguration>(update));
    maintenance_time_ = std::min(maintenance_time_, now + maintenance_interval);
  }
}

void ViewerShard::handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) {
  sessions_[connection] = {.connection = connection,
                           .transport_kind = peer.kind,
                           .host = peer.address.host,
                           .connect_time = now,
                           .receive_time = now};
}

void ViewerShard::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  const auto match = sessions_.find(connection);
  if (match == sessions_.end()) return;
  ViewerSession& session = match->second;
  const MessageType type = get_message_type(message);
  if (!session.admit_message(now, type)) {
    ++report_.sessions.rate_limited_message_count;
  } else if (type == MessageType::MediaFeedback) {
    fan_out_.handle_feedback(now, connection, message);
  } else if (session.denial) {
    send_control_message(transport_, connection, *session.denial);
  } else if (type == MessageType::PartRequest) {
    handle_part_request(now, session, message);
  } else if (message.size() <= max_datagram_message_size || type == MessageType::JoinRequest) {
    handle_control_message(now, session, message);
  }
}

void ViewerShard::handle_closed(TimePoint now, ConnectionId connection, const Error&) {
  erase_session(now, connection, SessionEnd::Closed);
}

void ViewerShard::handle_timeout(TimePoint now) {
  update_cpu_limits(now);
  last_timeout_time_ = now;
  fan_out_.handle_timeout(now);
  if (now >= maintenance_time_) run_maintenance(now);
}

TimePoint ViewerShard::get_next_timeout() const {
  return std::max(std::min(fan_out_.get_next_timeout(), maintenance_time_),
                  last_timeout_time_ + 1us);
}

void ViewerShard::apply_configuration(TimePoint now, const ShardConfiguration& configuration) {
  const ShardConfiguration previous = std::exchange(configuration_, configuration);
  directory_.apply_configuration(configuration);
  if (configuration.membership != previous.membership || configuration.stages != previous.stages)
    check_access(now);
  if (configuration.stages == previous.stages &&
      configuration.is_draining == previous.is_draining) {
    return;
  }
  for (const ShardStage& stage : configuration.stages) report_.audiences.try_emplace(stage.id);
  for (auto& [connection, session] : sessions_) {
    if (!session.accepted_request_id) continue;
    const ShardStage* stage = find_stage_configuration(session.stage_id);
    if (session.apply_stage_state(stage, configuration.is_draining)) send_status(now, session);
    viewings_.update_viewing(now, session);
    if (stage != nullptr || session.stage_id == 0) continue;
    session.removed_stage =
        std::ranges::find(previous.stages, session.stage_id, &ShardStage::id)->name;
    release_session(now, session, SessionEnd::Closed);
    session.stage_id = 0;
  }
  for (const ShardStage& stage : previous.stages) {
    if (find_stage_configuration(stage.id) != nullptr) continue;
    fan_out_.remove_stage(stage.id);
    delivery_monitor_.remove_stage(stage.id);
    capture_offsets_.erase(stage.id);
    report_.audiences.erase(stage.id);
  }
}

void ViewerShard::handle_control_message(TimePoint now, ViewerSession& session, ByteSpan message) {
  if (const std::optional<Bytes> refusal = make_version_refusal(message)) {
    ++report_.sessions.unauthorized_count;
    transport_.send_bytes(session.connection, *refusal);
  } else if (auto request = parse_message<JoinRequest>(message)) {
    const bool is_first_request = request->allows_redirect;
    request->allows_redirect &= directory_.count_local_relays() > 0;
    handle_join(now, session, *request);
    if (is_first_request) viewings_.add_first_answer(now, session, request->stage);
  } else if (!session.access.grant) {
    return;
  } else if (const auto ping = parse_message<ClockPing>(message)) {
    if (overload_.get_load().is_base_only() && !session.admit_pong(now)) return;
    send_control_message(
        transport_, session.connection,
        ClockPong{make_clock_sample(now, session, ping->send_time), make_status(now, session)});
  } else if (const auto audio_request = parse_message<AudioRequest>(message)) {
    send_audio(now, session, audio_request->first_capture_time);
  } else if (const auto page = parse_message<DirectoryRequest>(message)) {
    send_directory(session,
                   directory_.make_relay_page(page->first_relay_index, session.connection));
  } else if (const auto changes = parse_message<RelayChangesRequest>(message)) {
    send_control_message(transport_, session.connection,
                         directory_.draw_relay_changes(changes->known_relay_hash));
  } else if (parse_message<SourceHintRequest>(message)) {
    const SourceHints hints = directory_.draw_source_hints(session.stage_id);
    if (!hints.relays.empty()) send_control_message(transport_, session.connection, hints);
  } else if (const auto report = parse_message<PlaybackReport>(message); report && session.sender) {
    session.layer_count = std::min<int>(report->layer_count, max_layer_count);
    session.frame_age = std::min(report->frame_age, max_frame_age);
    session.is_late = report->is_late;
    if (const std::optional<PlaybackTiming>& timing = report->timing) {
      if (const auto age = session.sender->take_send_age(timing->capture_time, timing->layer_count))
        report_.viewer_timings.push_back({session.stage_id, {*age, *timing}});
    }
    report_.audiences.at(session.stage_id).freeze_count +=
        std::min(report->freeze_count, max_reported_freeze_count);
    viewings_.add_summary(now, session, report->summary);
  } else if (const auto summary = parse_message<PlaybackSummary>(message)) {
    viewings_.add_summary(now, session, *summary);
  } else {
    handle_proof_message(now, session, message);
  }
}

void ViewerShard::handle_join(TimePoint now, ViewerSession& session, const JoinRequest& request) {
  if (request.request_id < session.newest_request_id) return;
  if (std::exchange(session.newest_request_id, request.request_id) != request.request_id)
    session.refusal.reset();
  const bool was_authenticated = session.access.grant.has_value();
  // A copy of a request gets the first answer again, since the viewer acts on only one. Only a
  // relay that was unavailable decides again.
  JoinResult result = session.is_active() ? JoinResult::Admitted : JoinResult::Standby;
  if (session.refusal) {
    result = *session.refusal;
  } else if (request.request_id != session.accepted_request_id || session.stage_id == 0) {
    const JoinDecision decision =
        join_policy_.decide_join(now, configuration_, request, session.access,
                                 overload_.get_cpu_room(directory_.count_local_relays()));
    result = decision.result;
    if (result == JoinResult::TooFar) {
      const ShardStage& stage = *find_stage_configuration(decision.stage_id);
      session.refused_frame_age = configuration_.get_provable_frame_age(stage);
      session.status.allows_rewind = allows_rewind(stage.name);
    }
    if (!session.is_active() || is_refusal(result)) count_join(report_.sessions, result, request);
    if (is_refusal(result) && result != JoinResult::Unavailable) session.refusal = result;
    if (!is_refusal(result)) attach_session(now, session, request, decision.stage_id);
  } else if (session.is_active() && !request.is_trial && std::exchange(session.is_trial, false)) {
    budget_.confirm_trial(session.access.reservation_id,
                          configuration_.clock->get_cluster_time(now));
    if (session.sender) overload_.apply_limits(session);
  }
  const JoinResponse response = make_response(now, session, request, result);
  send_control_message(transport_, session.connection, response);
  fan_out_.send_pending(now, session.connection);
  // If this relay fails before a new viewer has its resume token, the others may refuse that
  // viewer.
  if (result == JoinResult::Admitted && !request.ticket.empty() &&
      session.transport_kind == TransportKind::Datagram)
    send_control_message(transport_, session.connection, response);
  if (session.access.grant && !was_authenticated)
    send_directory(session, directory_.draw_relay_list());
}

JoinResponse ViewerShard::make_response(TimePoint now, ViewerSession& session,
                                        const JoinRequest& request, JoinResult result) {
  JoinResponse response{.request_id = request.request_id, .result = result};
  if (!is_refusal(result)) {
    const ShardStage& stage = *find_stage_configuration(session.stage_id);
    response.stage = stage.name;
    response.frame_interval = from_seconds(1 / stage.frame_rate_hz);
    response.clock = make_clock_sample(now, session, request.send_time);
    response.status = make_status(now, session);
    if (session.is_active()) {
      response.resume_token = join_policy_.issue_resume_token(session.access);
      response.pass = handshake_policy_.issue_pass(*session.access.grant);
    }
  } else if (!is_permanent_refusal(result)) {
    if (result == JoinResult::TooFar)
      response.distance = {request.send_time, session.refused_frame_age};
    response.status.allows_rewind = response.distance && session.status.allows_rewind;
    response.retry_delay = join_policy_.draw_retry_delay(now, configuration_);
    if (join_policy_.should_redirect(result, request, session.access)) {
      // A viewer that is refused again may be in a region that is full.
      response.redirect = directory_.draw_redirect(std::exchange(session.was_redirected, true));
    }
  }
  return response;
}

void ViewerShard::attach_session(TimePoint now, ViewerSession& session, const JoinRequest& request,
                                 StageId stage_id) {
  session.stage_id = stage_id;
  session.removed_stage.clear();
  session.accepted_request_id = request.request_id;
  const bool needs_stream = !request.is_standby && !request.is_time_shifted;
  if (!needs_stream) stop_stream(now, session, ViewingEnd::Moved);
  session.is_standby = request.is_standby;
  session.is_time_shifted = request.is_time_shifted;
  if (!request.is_standby) session.is_trial = request.is_trial;
  if (needs_stream) {
    // The frames that a viewer missed in a failover must not displace the others' new frames.
    const bool allows_backfill = overload_.get_load().get_level() < OverloadLevel::ReducedFrameRate;
    session.limit_backfill(now, configuration_.clock->get_cluster_time(now));
    session.sender = &fan_out_.start_stream(
        session.connection, stage_id,
        {.transport_kind = session.transport_kind,
         .channel = static_cast<MediaChannel>(request.request_id),
         .resume_point = allows_backfill ? request.resume_point : std::nullopt});
    overload_.apply_limits(session);
  }
  session.apply_stage_state(find_stage_configuration(stage_id), configuration_.is_draining);
  viewings_.update_viewing(now, session);

  const AudienceStatus& reported = report_.audiences.at(stage_id);
  const bool raises_demand =
      reported.viewer_count == 0 &&
      (session.sender || reported.standby_count + reported.time_shifted_count == 0);
  if (raises_demand) send_report(now);
}

void ViewerShard::stop_stream(TimePoint now, ViewerSession& session, ViewingEnd end) {
  viewings_.end_viewing(now, session, end);
  fan_out_.stop_stream(session.connection);
  session.sender = nullptr;
  session.is_standby = true;
  session.sender_status = {};
}

void ViewerShard::erase_session(TimePoint now, ConnectionId connection, SessionEnd end) {
  const auto entry = sessions_.find(connection);
  if (entry == sessions_.end()) return;
  release_session(now, entry->second, end);
  sessions_.erase(entry);
}

const ShardStage* ViewerShard::find_stage_configuration(StageId stage_id) const {
  const auto match = std::ranges::find(configuration_.stages, stage_id, &ShardStage::id);
  return match == configuration_.stages.end() ? nullptr : &*match;
}

void ViewerShard::update_capture_offset(TimePoint now, StageId stage_id, Duration max_offset) {
  capture_offsets_[stage_id] = {max_offset, now + capture_offset_lifetime};
  fan_out_.set_clock_error(stage_id, compute_clock_error(now, stage_id));
}

Duration ViewerShard::compute_clock_error(TimePoint now, StageId stage_id) const {
  const auto entry = capture_offsets_.find(stage_id);
  if (entry == capture_offsets_.end() || now >= entry->second.expiry_time) return 0us;
  return std::max(entry->second.max_offset - configuration_.clock->get_offset(now), 0us);
}

ClockSample ViewerShard::make_clock_sample(TimePoint now, const ViewerSession& session,
                                           TimePoint request_send_time) const {
  return {request_send_time, configuration_.clock->get_cluster_time(now),
          compute_clock_error(now, session.stage_id), now,
          extrapolate_range(configuration_.utc_offset, now)};
}

SessionStatus ViewerShard::make_status(TimePoint now, ViewerSession& session) const {
  SessionStatus status = session.make_status(directory_.get_version());
  status.newest_capture_time = fan_out_.get_newest_capture_time(now, session.stage_id);
  status.frame_age = fan_out_.get_arrival_age(now, session.stage_id);
  status.frame_jitter = delivery_monitor_.get_frame_jitter(session.stage_id);
  status.delivery_age = delivery_monitor_.get_delivery_age(now, session.stage_id);
  status.load = overload_.get_load(session.is_active() ? 0 : 1);
  const ShardStage* stage = find_stage_configuration(session.stage_id);
  status.allows_rewind = stage != nullptr && allows_rewind(stage->name);
  return status;
}

void ViewerShard::send_status(TimePoint now, ViewerSession& session) {
  send_control_message(transport_, session.connection, make_status(now, session));
}

void ViewerShard::send_audio(TimePoint now, ViewerSession& session,
                             ClusterTime first_capture_time) {
  const ShardStage* stage = find_stage_configuration(session.stage_id);
  if (stage == nullptr || overload_.get_load().is_base_only()) return;
  const AudioResponse response{
      stage->name,
      select_audio_packets(fan_out_.get_audio(stage->id),
                           std::max(first_capture_time, session.get_first_allowed_time(stage)))};
  if (!response.packets.empty() && session.admit_audio_request(now))
    send_control_message(transport_, session.connection, response);
}

void ViewerShard::send_directory(const ViewerSession& session, const RelayList& relays) {
  send_control_message(transport_, session.connection, relays);
  if (relays.page && relays.page->first_index > 0) return;
  for (const StageList& list : directory_.make_stage_lists(session.access.grant->ticket)) {
    send_control_message(transport_, session.connection, list);
  }
}

void ViewerShard::run_maintenance(TimePoint now) {
  const std::set<ReservationId> superseded_ids = budget_.get_superseded_ids();
  std::map<ConnectionId, SessionEnd> expired_connections;
  for (const auto& [connection, session] : sessions_) {
    const bool has_expired = session.has_expired(now);
    // Only a new request can start a stream, and a viewer sends one when it reconnects.
    const bool has_stage_returned =
        !session.removed_stage.empty() &&
        std::ranges::count(configuration_.stages, session.removed_stage, &ShardStage::name) > 0;
    if (has_expired || has_stage_returned ||
        superseded_ids.contains(session.access.reservation_id)) {
      // The device of an orphaned session has another viewer by now.
      expired_connections[connection] =
          has_expired && !session.is_orphaned ? SessionEnd::Silent : SessionEnd::Closed;
    }
  }
  for (const auto [connection, end] : expired_connections) {
    transport_.close_connection(connection);
    erase_session(now, connection, end);
  }
  for (ViewerSession* session : update_orphaned_sessions(now, sessions_)) {
    session->apply_stage_state(find_stage_configuration(session->stage_id),
                               configuration_.is_draining);
  }
  overload_.update_egress_limits(now, budget_, report_.sessions);
  update_part_rate(now);
  delivery_monitor_.measure_loss(now, sessions_);
  if (now >= seat_report_time_) {
    seat_report_time_ = now + SeatReport::interval;
    check_access(now);
    update_seats(now);
  }
  viewings_.take_due_snapshot(now);
  send_report(now);
  maintenance_time_ = now + maintenance_interval;
}

void ViewerShard::update_cpu_limits(TimePoint now) {
  const bool was_base_only = overload_.get_load().is_base_only();
  if (!overload_.update_cpu_limits(now, full_layer_count_)) return;
  send_report(now);
  if (overload_.get_load().is_base_only() == was_base_only) return;
  // Viewers probe a stalled relay until they learn of its overload, and pongs would come late.
  for (auto& [connection, session] : sessions_) {
    if (session.accepted_request_id) send_status(now, session);
  }
}

void ViewerShard::send_report(TimePoint now) {
  overload_.fill_report(report_);
  report_.egress_mbps += part_server_.get_egress_mbps();
  report_.sessions.proven_hello_count = handshake_policy_.get_proven_hello_count();
  // A lack of CPU limits the subscription by layer_limit instead.
  const bool is_egress_limited = overload_.is_egress_limited();
  for (auto& [stage_id, audience] : report_.audiences) {
    audience = {.freeze_count = audience.freeze_count};
  }
  for (const auto& [connection, session] : sessions_) {
    if (session.stage_id != 0)
      session.add_to_audience(report_.audiences.at(session.stage_id), is_egress_limited);
  }
  send_report_(now, report_);
  report_.forwarded_commands.clear();
  report_.viewer_timings.clear();
}

}  // namespace voxcast
