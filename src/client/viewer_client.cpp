#include "client/viewer_client.h"

#include <algorithm>

#include "client/refusal_text.h"
#include "protocol/audio_messages.h"
#include "protocol/version_check.h"

namespace voxcast {
namespace {

// A shorter freeze, such as a failover, does not change the state.
constexpr Duration interruption_threshold = 500ms;
constexpr Duration reported_freeze_threshold = 100ms;
constexpr Duration playback_report_interval = 1s;
// Frames are reported as too old once none has been in time for this long.
constexpr Duration lateness_report_delay = 2s;
// Holds max_frame_age of audio from two sources.
constexpr std::size_t max_queued_audio_packet_count = 40;
constexpr double max_bandwidth_limit_kbps = 1e9;

}  // namespace

ViewerClient::ViewerClient(Transport& transport, ViewerOptions options)
    : transport_(transport),
      options_(std::move(options)),
      reconciler_(transport, options_, clock_, playout_, statistics_) {}

void ViewerClient::start(TimePoint now) {
  if (options_.part_reader != nullptr) reconciler_.close_sessions();
  if (options_.start_position || options_.part_reader != nullptr)
    seek_to(now, options_.start_position.value_or(SeekTarget{}));
  update_sessions(now);
}

void ViewerClient::leave() {
  time_shift_.get_player().stop_playback();
  reconciler_.close_sessions();
  playout_.clear_frames();
}

void ViewerClient::switch_stage(TimePoint now, const StageName& stage) {
  ++statistics_.stage_switch_count;
  if (stage == get_stage()) return;
  return_to_live(now);
  if (is_live()) time_shift_.get_player().forget_timeline();
  playout_.clear_frames();
  audio_packets_.clear();
  audio_fetcher_ = {};
  clock_.handle_stage_switch();
  last_playout_time_.reset();
  good_seconds_.stop_counting();
  reconciler_.switch_stage(now, stage);
  update_sessions(now);
}

void ViewerClient::set_bandwidth_limit(TimePoint now, double megabits_per_second) {
  const std::uint32_t limit_kbps =
      megabits_per_second > 0 ? static_cast<std::uint32_t>(std::clamp(
                                    1000 * megabits_per_second, 1.0, max_bandwidth_limit_kbps))
                              : 0;
  time_shift_.get_player().get_limits().bandwidth_mbps = limit_kbps / 1000.0;
  if (std::exchange(bandwidth_limit_kbps_, limit_kbps) != limit_kbps) send_viewer_report(now);
}

void ViewerClient::set_head_pose(TimePoint now, const std::optional<HeadPose>& head_pose) {
  time_shift_.get_player().get_limits().head_pose = head_pose;
  if (std::exchange(head_pose_, head_pose) != head_pose) send_viewer_report(now);
}

const FrameUnits* ViewerClient::poll_decode_job(TimePoint now) {
  if (decoding_frame_) return nullptr;
  const DecodeJob* job = is_live() ? playout_.start_decode(now) : start_recorded_decode(now);
  if (!job) return nullptr;
  decoding_frame_ = describe_frame(job->frame);
  decoding_frame_->playout_time = job->playout_time;
  decoding_units_ = &job->frame;
  decoding_frame_->stage_switch_count = statistics_.stage_switch_count;
  decoding_frame_->is_live = is_live();
  decoding_frame_->seek_count = statistics_.seek_count;
  return &job->frame;
}

std::optional<ScheduledFrame> ViewerClient::handle_decode_result(TimePoint now, bool has_succeeded,
                                                                 Duration decode_duration) {
  std::optional<ScheduledFrame> frame = std::exchange(decoding_frame_, std::nullopt);
  if (!frame) return std::nullopt;
  if (has_succeeded) frame->has_tile_references = tile_chain_.extend_chains(*decoding_units_);
  if (has_succeeded && !decoding_units_->units.empty())
    decoded_cues_ = cue_tracker_.add_frame(*frame, decoding_units_->units[0].payload);
  if (!frame->is_live) return finish_recorded_decode(now, *frame, has_succeeded, decode_duration);
  playout_.finish_decode(now, has_succeeded, decode_duration);
  send_viewer_report(now);
  if (!has_succeeded) {
    ++statistics_.decode_error_count;
    return std::nullopt;
  }
  frame->local_capture_time = clock_.get_local_time(frame->frame_id.capture_time);
  frame->clock_error = clock_.get_frame_error(now, frame->frame_id);
  ++statistics_.decoded_frame_count;
  statistics_.decode_duration = decode_duration;
  playback_timer_.record_decode(now, *frame, decode_duration);
  statistics_.playout_delay = playout_.get_playout_delay().value_or(0ms);
  if (frame->stage_switch_count == statistics_.stage_switch_count) record_playback(now, *frame);
  return frame;
}

void ViewerClient::record_playback(TimePoint now, const ScheduledFrame& frame) {
  const TimePoint playout_time = std::max(now, frame.playout_time);
  if (playout_time - frame.local_capture_time > max_frame_age) return;
  if (last_playout_time_ && playout_time - *last_playout_time_ > reported_freeze_threshold) {
    ++playback_report_.freeze_count;
  }
  last_playout_time_ = playout_time;
  update_state(now);
  playback_report_.layer_count = frame.layer_count;
  playback_report_.frame_age = playout_time - frame.local_capture_time;
  good_seconds_.add_frame(now, {playout_time, playback_report_.frame_age, frame.layer_count,
                                statistics_.full_layer_count});
  send_playback_report(now);
}

void ViewerClient::send_playback_report(TimePoint now) {
  const RelaySession* primary = reconciler_.get_primary();
  if (!primary || now < next_playback_report_time_) return;
  playback_report_.is_late = statistics_.is_late;
  playback_report_.timing = playback_timer_.take_timing();
  playback_report_.summary = good_seconds_.take_summary(primary->get_id());
  send_control_message(transport_, primary->get_id(), std::exchange(playback_report_, {}));
  next_playback_report_time_ = now + playback_report_interval;
}

std::optional<AudioPacket> ViewerClient::poll_audio_packet() {
  if (!is_live()) return time_shift_.get_player().poll_audio_packet();
  if (audio_packets_.empty()) return std::nullopt;
  AudioPacket packet = std::move(audio_packets_.front());
  audio_packets_.pop_front();
  return packet;
}

std::optional<ClusterTime> ViewerClient::get_playout_position(TimePoint now) const {
  if (!is_live()) return time_shift_.get_player().get_playout_position(now);
  const std::optional<Duration> delay = audio_delay_.get_delay(playout_.get_playout_delay());
  if (!delay) return std::nullopt;
  return clock_.get_cluster_time(now) - *delay;
}

std::string ViewerClient::get_last_error() const {
  if (const std::string& error = time_shift_.get_player().get_error();
      !error.empty() && !reconciler_.get_admission().get_refusal_state())
    return error;
  if (!statistics_.is_late) return reconciler_.get_admission().get_last_error();
  return "frames arrive " + std::to_string(arrival_age_ / 1ms) +
         " ms after their capture, too old to be displayed; the limit on this connection is " +
         std::to_string(std::max(get_max_ready_age(statistics_.clock_error), 0us) / 1ms) +
         " ms, since the round trip to the stage leaves their age uncertain by " +
         std::to_string(statistics_.clock_error / 1ms) + " ms";
}

const std::vector<StageListEntry>& ViewerClient::get_stages() const {
  return reconciler_.get_pool().directory.get_stages();
}

const char* ViewerClient::get_refusal_cause() const {
  const std::optional<JoinResult> refusal = reconciler_.get_admission().get_last_refusal();
  return refusal ? get_refusal_name(*refusal) : "";
}

NodeName ViewerClient::get_relay_name() const {
  const RelaySession* primary = reconciler_.get_primary();
  return primary ? primary->relay_name : NodeName();
}

void ViewerClient::handle_connected(TimePoint now, ConnectionId id, const PeerInfo&) {
  RelaySession* session = reconciler_.get_pool().find_session(id);
  if (!session) return;
  reconciler_.handle_connected(now, *session);
  update_sessions(now);
}

void ViewerClient::handle_closed(TimePoint now, ConnectionId id, const Error& reason) {
  RelaySession* session = reconciler_.get_pool().find_session(id);
  if (!session) return;
  reconciler_.handle_closed(now, *session, reason);
  update_sessions(now);
}

void ViewerClient::handle_refused(TimePoint now, ConnectionId id, Duration retry_delay) {
  RelaySession* session = reconciler_.get_pool().find_session(id);
  if (!session) return;
  reconciler_.handle_refused_handshake(now, *session, retry_delay);
  update_sessions(now);
}

void ViewerClient::handle_message(TimePoint now, ConnectionId id, ByteSpan message) {
  RelaySession* session = reconciler_.get_pool().find_session(id);
  if (!session) return;
  statistics_.received_size += message.size();
  if (time_shift_.handle_message(now, id, message)) return session->record_media(now);
  if (is_media_message(get_message_type(message))) return handle_media(now, *session, message);
  handle_control_message(now, *session, message);
  update_sessions(now);
}

void ViewerClient::handle_media(TimePoint now, RelaySession& session, ByteSpan message) {
  if (!session.get_receiver() || !is_live()) return;
  session.record_media(now);
  // Media that overtakes the first JoinResponse stays unacknowledged, so the relay repairs it.
  if (!clock_.has_estimate()) return;
  const ReceivedMedia& media = session.get_receiver()->handle_message(now, message);
  add_tiles(now, media);
  if (media.layers.empty() && media.audio_packets.empty()) return;
  clock_.record_media(now, session.get_id(), &session == reconciler_.get_primary(), media);
  if (&session == reconciler_.get_primary())
    playout_.set_relay_jitter(session.get_status().frame_jitter);

  const ClusterTime latest_capture_time =
      clock_.get_cluster_time(now) + clock_.get_error_bound(now);
  for (const AudioPacket& packet : media.audio_packets) add_audio_packet(now, packet, false);
  bool has_new_frame = false;
  for (const ReceivedLayer& layer : media.layers) {
    if (layer.frame_id.capture_time > latest_capture_time) continue;
    playout_.add_layer(now, layer);
    playback_timer_.record_layer(clock_.get_cluster_time(now), layer.frame_id.capture_time,
                                 layer.layer_index);
    // The base layer of a stage with tiles says nothing about their layers.
    if (layer.full_layer_count > 1 || statistics_.full_layer_count == 0)
      statistics_.full_layer_count = layer.full_layer_count;
    has_new_frame |= layer.layer_index == 0 &&
                     session.add_frame(layer.frame_id.capture_time,
                                       clock_.is_too_old(now, clock_.get_cluster_time(now) -
                                                                  layer.frame_id.capture_time));
  }
  if (!has_new_frame) return;
  if (&session == reconciler_.get_primary()) {
    record_arrival_age(now, clock_.get_cluster_time(now) - session.get_newest_capture_time());
  }
  reconciler_.handle_frame(now, session);
}

void ViewerClient::add_tiles(TimePoint now, const ReceivedMedia& media) {
  playout_.add_tiles(now, media);
  for (const ReceivedTileLayer& tile : media.tile_layers) {
    playback_timer_.record_layer(clock_.get_cluster_time(now), tile.base_frame_id.capture_time,
                                 tile.layer.layer_index);
    statistics_.full_layer_count = tile.layer.full_layer_count;
  }
}

void ViewerClient::record_arrival_age(TimePoint now, Duration age) {
  arrival_age_ = age;
  (clock_.is_too_old(now, age) ? late_arrival_time_ : timely_arrival_time_) = now;
}

void ViewerClient::add_audio_packet(TimePoint now, const AudioPacket& packet, bool is_fetched) {
  const ClusterTime cluster_now = clock_.get_cluster_time(now);
  if (packet.capture_time > cluster_now + clock_.get_error_bound(now)) return;
  if (audio_packets_.size() == max_queued_audio_packet_count) audio_packets_.pop_front();
  audio_packets_.push_back(packet);
  if (!is_fetched) {
    audio_delay_.add_packet(cluster_now - packet.capture_time, playout_.get_playout_delay());
    playout_.set_min_playout_delay(audio_delay_.get_min_picture_delay());
  }
  audio_fetcher_.add_packet(cluster_now, packet.capture_time, is_fetched, get_audio_timing());
}

AudioFetcher::Timing ViewerClient::get_audio_timing() const {
  return {audio_delay_.get_max_arrival_age(playout_.get_playout_delay()),
          statistics_.round_trip_time};
}

void ViewerClient::request_missing_audio(TimePoint now) {
  if (!clock_.has_estimate()) return;
  const std::optional<ClusterTime> capture_time =
      audio_fetcher_.poll_request(clock_.get_cluster_time(now), get_audio_timing());
  const SessionPool& pool = reconciler_.get_pool();
  if (!capture_time || pool.link.is_congested()) return;
  // A relay that sends a stream repairs its audio itself.
  const RelaySession* standby = pool.find_best_session([](const RelaySession& session) {
    return session.get_state() ==
               (session.is_confirmed() ? SessionState::Standby : SessionState::Trial) &&
           session.has_status() && session.get_status().is_media_allowed &&
           !session.get_status().load.is_base_only();
  });
  if (standby) send_control_message(transport_, standby->get_id(), AudioRequest{*capture_time});
}

void ViewerClient::handle_control_message(TimePoint now, RelaySession& session, ByteSpan message) {
  RelayDirectory& directory = reconciler_.get_pool().directory;
  if (const auto pong = parse_message<ClockPong>(message)) {
    handle_pong(now, session, *pong);
    stage_forwarder_.request_proof(now, session);
  } else if (const auto status = parse_message<SessionStatus>(message)) {
    session.handle_status(*status);
    stage_forwarder_.request_proof(now, session);
  } else if (const auto proof = parse_message<StageProof>(message)) {
    stage_forwarder_.forward_proof(session, *proof);
  } else if (const auto audio = parse_message<AudioResponse>(message)) {
    if (audio->stage != get_stage() || !clock_.has_estimate()) return;
    for (const AudioPacket& packet : audio->packets) add_audio_packet(now, packet, true);
  } else if (const auto denial = parse_message<AccessDenial>(message)) {
    reconciler_.handle_denial(now, session, *denial);
  } else if (const auto response = parse_join_response(message)) {
    if (response->distance) statistics_.can_rewind = response->status.allows_rewind;
    if (response->clock) add_clock_sample(now, session, *response->clock);
    if (response->clock) good_seconds_.set_frame_interval(response->frame_interval);
    reconciler_.handle_response(now, session, *response);
  } else if (const auto relay_list = parse_message<RelayList>(message)) {
    session.relay_name = relay_list->sender.name;
    if (directory.handle_relay_list(session.relay, *relay_list)) request_directory(session);
  } else if (const auto changes = parse_message<RelayChanges>(message)) {
    directory.handle_relay_changes(*changes);
  } else if (const auto hints = parse_message<SourceHints>(message)) {
    reconciler_.handle_hints(now, *hints);
  } else if (const auto stage_list = parse_message<StageList>(message)) {
    directory.handle_stage_list(*stage_list);
  }
}

void ViewerClient::add_clock_sample(TimePoint now, const RelaySession& session,
                                    const ClockSample& sample) {
  clock_.remove_sessions_if(
      [&](ConnectionId id) { return reconciler_.get_pool().find_session(id) == nullptr; });
  clock_.add_sample(now, session.get_id(), sample);
  if (&session == reconciler_.get_primary()) clock_.select_idle_source(now, session.get_id());
}

void ViewerClient::handle_pong(TimePoint now, RelaySession& session, const ClockPong& pong) {
  add_clock_sample(now, session, pong.clock);
  session.handle_pong(now, pong);
  if (&session != reconciler_.get_primary() || !clock_.has_estimate()) return;
  // The relay may omit frames that would arrive too late.
  const Duration age = pong.status.frame_age + session.get_detector().get_min_round_trip_time() / 2;
  if (pong.status.frame_age > 0us && clock_.is_too_old(now, age)) record_arrival_age(now, age);
  // Without frames there is no PlaybackReport.
  if (now >= next_playback_report_time_ + playback_report_interval &&
      good_seconds_.has_unsent_totals()) {
    send_control_message(transport_, session.get_id(),
                         good_seconds_.take_summary(session.get_id()));
  }
  request_directory(session);
}

void ViewerClient::request_directory(const RelaySession& primary) {
  if (primary.get_state() != SessionState::Primary) return;
  const SessionStatus& status = primary.get_status();
  RelayDirectory& directory = reconciler_.get_pool().directory;
  if (const auto changes_request = directory.make_changes_request(status.directory_version);
      changes_request && !status.load.is_base_only()) {
    send_control_message(transport_, primary.get_id(), *changes_request);
  }
  const std::optional<DirectoryRequest> request = directory.make_request(status.directory_version);
  // Any RelayList names its sender.
  if (primary.relay_name.empty() || (request && !status.load.is_base_only())) {
    send_control_message(transport_, primary.get_id(), request.value_or(DirectoryRequest{}));
  }
}

void ViewerClient::handle_timeout(TimePoint now) {
  last_timeout_time_ = now;
  if (now >= reconciler_.get_next_timeout()) update_sessions(now);
  stage_forwarder_.handle_timeout(now);
  time_shift_.handle_timeout(now);
  if (!is_live()) update_state(now);
  request_missing_audio(now);
  visit_receivers([&](MediaReceiver& receiver) { receiver.handle_timeout(now); });
}

TimePoint ViewerClient::get_next_timeout() const {
  TimePoint timeout = std::min(reconciler_.get_next_timeout(), stage_forwarder_.get_next_timeout());
  visit_receivers([&](const MediaReceiver& receiver) {
    timeout = std::min(timeout, receiver.get_next_timeout());
  });
  if (const ClusterTime time = audio_fetcher_.get_request_time(); time != ClusterTime::max())
    timeout = std::min(timeout, std::max(clock_.get_local_time(time), last_timeout_time_ + 1ms));
  // A job that is already due waits for poll_decode_job(), not for another timeout.
  timeout = std::min(timeout, time_shift_.get_next_timeout());
  const TimePoint decode_time =
      is_live() ? playout_.get_next_decode_time() : time_shift_.get_player().get_next_decode_time();
  return decode_time > last_timeout_time_ ? std::min(timeout, decode_time) : timeout;
}

void ViewerClient::update_sessions(TimePoint now) {
  reconciler_.reconcile_sessions(now);
  if (const RelaySession* primary = reconciler_.get_primary()) {
    statistics_.stage_state = primary->get_status().stage_state;
    statistics_.transport_kind = primary->get_kind();
    statistics_.round_trip_time = primary->get_detector().get_min_round_trip_time();
  }
  if (clock_.has_estimate()) {
    statistics_.clock_error = clock_.get_error_bound(now);
    playout_.set_timing(clock_.get_cluster_time(now).time_since_epoch() - now.time_since_epoch(),
                        statistics_.clock_error, statistics_.round_trip_time);
  }
  update_state(now);
}

void ViewerClient::update_state(TimePoint now) {
  const RelaySession* primary = reconciler_.get_primary();
  ViewerState& state = statistics_.state;
  // An expired ticket lasts until the end of its show, which is no failure.
  const bool has_expired_with_show =
      is_live() && statistics_.stage_state == StageState::Ended &&
      reconciler_.get_admission().get_last_refusal() == JoinResult::TicketExpired;
  if (reconciler_.get_admission().get_refusal_state() && !has_expired_with_show) {
    state = *reconciler_.get_admission().get_refusal_state();
  } else if (statistics_.stage_state == StageState::Ended) {
    state = ViewerState::Ended;
    last_playout_time_.reset();
  } else if (primary && !primary->get_status().is_media_allowed) {
    state = ViewerState::OffAir;
    last_playout_time_.reset();
  } else if (!last_playout_time_) {
    state = ViewerState::Connecting;
  } else {
    state = now - *last_playout_time_ < interruption_threshold ? ViewerState::Playing
                                                               : ViewerState::Interrupted;
  }
  statistics_.is_late =
      (state == ViewerState::Connecting || state == ViewerState::Interrupted) &&
      now < late_arrival_time_ + lateness_report_delay &&
      now > std::max(timely_arrival_time_, *statistics_.admission_time) + lateness_report_delay;
  update_time_shift(now);
  good_seconds_.set_frames_expected(now, are_frames_expected());
  if (statistics_.is_late) send_playback_report(now);
}

bool ViewerClient::are_frames_expected() const {
  if (!statistics_.admission_time) return false;
  if (!is_live()) {
    // At the end of the recording, the viewer waits for the show.
    constexpr Duration min_recorded_lead = 2s;
    return statistics_.state == ViewerState::Playing ||
           (statistics_.state == ViewerState::Buffering &&
            statistics_.position + min_recorded_lead < statistics_.recorded_duration);
  }
  const RelaySession* primary = reconciler_.get_primary();
  return primary ? primary->get_status().is_media_allowed
                 : statistics_.stage_state == StageState::Live;
}

void ViewerClient::send_viewer_report(TimePoint now) {
  ViewerReport report = playout_.get_report();
  report.bandwidth_limit_kbps = bandwidth_limit_kbps_;
  report.head_pose = head_pose_;
  int stream_count = 0;
  visit_receivers([&](const MediaReceiver&) { ++stream_count; });
  report.other_stream_count = static_cast<std::uint8_t>(std::max(stream_count - 1, 0));
  visit_receivers([&](MediaReceiver& receiver) { receiver.set_viewer_report(now, report); });
}

}  // namespace voxcast
