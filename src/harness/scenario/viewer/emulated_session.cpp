#include "harness/scenario/viewer/emulated_session.h"

#include "harness/scenario/quality/frame_measurement.h"

namespace voxcast {
namespace {

constexpr Duration decoder_poll_interval = 1ms;

// Running an AudioPlayer for every viewer would dominate the harness's CPU time.
bool has_audio_player(const Plan& plan, int viewer_index) {
  const ViewerPlan& viewer = plan.viewers[viewer_index];
  return viewer.is_decoding || &*std::ranges::find(plan.viewers, viewer.cohort_index,
                                                   &ViewerPlan::cohort_index) == &viewer;
}

}  // namespace

EmulatedSession::EmulatedSession(RunTime now, const Plan& plan, ViewerOptions options,
                                 Transport& transport, ViewerDecoder& decoder, ViewerRecord& record)
    : plan_(plan),
      viewer_(plan.viewers[record.viewer_index]),
      decoder_(decoder),
      record_(record),
      clock_(viewer_.clock_offset, viewer_.clock_drift_ppm),
      client_(transport, std::move(options)),
      freeze_sampler_(now, client_, record.freeze_samples),
      next_audio_tick_(now),
      stage_indices_{viewer_.get_stage_index(now)},
      audio_(now, has_audio_player(plan, record.viewer_index), record.audio_gaps),
      unanswered_request_time_(now) {
  if (viewer_.view) view_path_.emplace(plan, viewer_, record_.sessions.size());
  record_.sessions.push_back({.interval = {now}, .viewer_tag = client_.get_viewer_tag()});
  update_head_pose(now);
  client_.set_max_point_count(viewer_.max_point_count);
  client_.start(clock_.get_local_time(now));
}

void EmulatedSession::handle_connected(RunTime now, ConnectionId connection, const PeerInfo& peer) {
  advance_playback(now);
  freeze_sampler_.record_connection();
  client_.handle_connected(clock_.get_local_time(now), connection, peer);
}

void EmulatedSession::handle_message(RunTime now, ConnectionId connection, ByteSpan message) {
  advance_playback(now);
  freeze_sampler_.record_message(message);
  reference_checker_.handle_message(connection, message);
  eviction_detector_.handle_message(now, connection, message);
  client_.handle_message(clock_.get_local_time(now), connection, message);
  const MessageType type = get_message_type(message);
  if (!is_media_message(type) && type != MessageType::PartFragment) record_admission(now);
  take_audio(now);
  run_decoder(now);
}

void EmulatedSession::take_audio(RunTime now) {
  if (viewer_.rewind) {
    const bool is_playing = client_.get_playout_position(clock_.get_local_time(now)).has_value();
    if (std::exchange(is_recorded_audio_playing_, is_playing) && !is_playing)
      audio_.stop_playback(now);
  }
  while (const std::optional<AudioPacket> packet = client_.poll_audio_packet()) {
    audio_.add_packet(*packet);
  }
}

void EmulatedSession::handle_closed(RunTime now, ConnectionId connection, const Error& reason) {
  advance_playback(now);
  freeze_sampler_.record_closure();
  reference_checker_.handle_closed(connection);
  eviction_detector_.handle_closed(now, connection);
  client_.handle_closed(clock_.get_local_time(now), connection, reason);
}

void EmulatedSession::handle_refused(RunTime now, ConnectionId connection, Duration retry_delay) {
  advance_playback(now);
  freeze_sampler_.record_refused_handshake();
  client_.handle_refused(clock_.get_local_time(now), connection, retry_delay);
  record_admission(now);
}

void EmulatedSession::handle_timeout(RunTime now) {
  advance_playback(now);
  const TimePoint local_time = clock_.get_local_time(now);
  if (client_.get_next_timeout() <= local_time) client_.handle_timeout(local_time);
  if (viewer_.rewind) take_audio(now);
  run_decoder(now);
}

// Display and audio ticks need no timeout: they send nothing, and the next input catches up on
// them.
RunTime EmulatedSession::get_next_timeout() const {
  return std::min(clock_.get_run_time(client_.get_next_timeout()),
                  decode_ ? decode_->check_time : infinite_run_time);
}

void EmulatedSession::switch_stage(RunTime now, int stage_index) {
  advance_playback(now);
  stage_indices_.push_back(stage_index);
  audio_.stop_playback(now);
  client_.switch_stage(clock_.get_local_time(now), plan_.stages[stage_index].name);
  if (viewer_.rewind)
    client_.seek_to(clock_.get_local_time(now), {SeekOrigin::Live, *viewer_.rewind});
}

void EmulatedSession::seek_to(RunTime now, double position_fraction) {
  advance_playback(now);
  const ViewerStatistics& statistics = client_.get_statistics();
  if (displayed_seek_count_ != statistics.seek_count) return;
  record_.seeks.push_back({now});
  client_.seek_to(clock_.get_local_time(now),
                  {SeekOrigin::ShowStart,
                   from_seconds(position_fraction * to_seconds(statistics.recorded_duration))});
  take_audio(now);
}

void EmulatedSession::resume_playback(RunTime now) {
  eviction_detector_.handle_resume(now);
  freeze_sampler_.restart_interval(now);
  next_audio_tick_ = now;
  schedule_display_tick(now);
}

void EmulatedSession::leave(RunTime now) {
  advance_playback(now);
  record_admission(now);
  audio_.stop_playback(now);
  record_.sessions.back().interval.end = now;
  if (!record_.seeks.empty()) record_.seeks.back().end = std::min(record_.seeks.back().end, now);
  client_.leave();
}

bool EmulatedSession::is_decoder_busy() {
  if (decode_ && !decode_->outcome) decode_->outcome = decoder_.poll_outcome();
  return decode_ && !decode_->outcome;
}

// Runs before each input, so a tick that is handled late still sees the state of its own time.
void EmulatedSession::advance_playback(RunTime now) {
  while (std::min(next_audio_tick_, next_display_tick_) <= now) {
    if (next_display_tick_ < next_audio_tick_) {
      display_frame(next_display_tick_);
      schedule_display_tick(next_display_tick_ + 1us);
      continue;
    }
    if (const auto position =
            client_.get_playout_position(clock_.get_local_time(next_audio_tick_))) {
      audio_.play_packets(next_audio_tick_, *position);
    }
    next_audio_tick_ += audio_decode_interval;
  }
  freeze_sampler_.take_due_sample(now, clock_.get_local_time(now));
  update_head_pose(now);
}

// A headset has a new pose at each display tick. The client sends it with its next feedback.
void EmulatedSession::update_head_pose(RunTime now) {
  if (!view_path_ || now < next_pose_time_) return;
  client_.set_head_pose(clock_.get_local_time(now), view_path_->advance_to(now).pose);
  next_pose_time_ = viewer_.get_next_display_tick(now + 1us);
}

void EmulatedSession::display_frame(RunTime tick) {
  const TimePoint local_time = clock_.get_local_time(tick);
  const std::optional<ScheduledFrame> frame = gate_.select_frame(local_time);
  if (!frame) return;
  freeze_sampler_.restart_interval(tick);
  if (std::exchange(displayed_seek_count_, frame->seek_count) != frame->seek_count &&
      !record_.seeks.empty())
    record_.seeks.back().end = std::min(record_.seeks.back().end, tick);
  client_.record_display(frame->frame_id.capture_time, local_time - frame->local_capture_time);
  const auto decoded =
      std::ranges::find(decoded_frames_, frame->frame_id, &DisplayRecord::frame_id);
  DisplayRecord record =
      decoded != decoded_frames_.end()
          ? *decoded
          : DisplayRecord{.frame_id = frame->frame_id, .has_complete_references = false};
  record.display_time = tick;
  if (const auto position = client_.get_playout_position(local_time)) {
    if (const auto audible_time = audio_.get_audible_time(tick, *position)) {
      record.audio_offset = *audible_time - frame->frame_id.capture_time;
    }
  }
  record_.frames.append_record(record);
}

void EmulatedSession::schedule_display_tick(RunTime earliest_time) {
  const RunTime playout_time = clock_.get_run_time(gate_.get_next_playout_time());
  next_display_tick_ = playout_time == infinite_run_time
                           ? playout_time
                           : viewer_.get_next_display_tick(std::max(playout_time, earliest_time));
}

void EmulatedSession::run_decoder(RunTime now) {
  while (!decode_ || decode_->check_time <= now) {
    if (!decode_) {
      const FrameUnits* frame = client_.poll_decode_job(clock_.get_local_time(now));
      if (!frame) return;
      decoder_.start_decode(stage_indices_.back(), *frame);
      decode_ = {.frame = frame, .start_time = now, .check_time = now};
    } else if (decode_->outcome) {
      finish_decode(now);
    } else if (is_decoder_busy()) {
      decode_->check_time = now + decoder_poll_interval;
    } else {
      const double slowdown = viewer_.get_decoder_slowdown(decode_->start_time);
      decode_->check_time =
          decode_->start_time + from_seconds(slowdown * to_seconds(decode_->outcome->cpu_duration));
    }
  }
}

void EmulatedSession::finish_decode(RunTime now) {
  const RunningDecode decode = *std::exchange(decode_, std::nullopt);
  const bool has_succeeded = decode.outcome->has_succeeded;
  if (const NodeName name = client_.get_relay_name(); name != plan_.nodes[relay_node_index_].name) {
    relay_node_index_ = plan_.find_node_index(name).value_or(relay_node_index_);
  }
  if (viewer_.rewind) reference_checker_.add_recorded_frame(*decode.frame);
  DisplayRecord record{
      .frame_id = decode.frame->frame_id,
      .relay_node_index = relay_node_index_,
      .has_complete_references = has_succeeded && reference_checker_.check_decode(*decode.frame),
      .checksum = decode.outcome->checksum,
      .upsampled_percent = compute_upsampled_percent(*decode.frame),
      .point_budget = decode.frame->point_budget,
      .requested_depths = decode.frame->upsampling_depths,
      .tiles = describe_tiles(*decode.frame)};
  for (const FrameUnit& unit : decode.frame->units) {
    record.slices[unit.layer_index] |= get_slice_bit(unit.slice_index);
  }
  if (viewer_.view || decode.frame->units.size() == 1)
    record.upsampling_depths = plan_upsampling_depths(*decode.frame);

  const bool is_drawable =
      viewer_.max_point_count == 0 ||
      estimate_point_count(*decode.frame) <=
          std::max(viewer_.max_point_count, decode.frame->units[0].point_count);
  const TimePoint local_time = clock_.get_local_time(now);
  const std::optional<ScheduledFrame> frame = client_.handle_decode_result(
      local_time, has_succeeded, decode.check_time - decode.start_time);
  if (!frame || !is_drawable || !gate_.add_frame(local_time, *frame)) return;
  record.stage_index = stage_indices_.at(frame->stage_switch_count);
  std::erase_if(decoded_frames_, [&](const DisplayRecord& decoded) {
    return decoded.frame_id == record.frame_id || !gate_.is_pending(decoded.frame_id.capture_time);
  });
  decoded_frames_.push_back(record);
  schedule_display_tick(now + 1us);
}

void EmulatedSession::record_admission(RunTime now) {
  const ViewerStatistics& statistics = client_.get_statistics();
  SessionRecord& session = record_.sessions.back();
  const RunTime request_time = clock_.get_run_time(statistics.join_request_time);
  if (!unanswered_request_time_ && !session.admission_time && request_time > last_response_time_) {
    unanswered_request_time_ = request_time;
  }
  if (unanswered_request_time_) {
    session.max_response_delay =
        std::max(session.max_response_delay, now - *unanswered_request_time_);
  }
  const bool has_new_refusal =
      std::exchange(refusal_count_, statistics.refusal_count) != statistics.refusal_count;
  if (has_new_refusal || statistics.admission_time || statistics.state == ViewerState::Denied) {
    if (!session.response_time) session.response_time = now;
    last_response_time_ = now;
    unanswered_request_time_.reset();
  }
  if (!session.admission_time && statistics.admission_time) {
    session.admission_time = now;
    const bool was_refused = session.response_time != now;
    session.accepted_request_time =
        was_refused ? clock_.get_run_time(statistics.join_request_time) : session.interval.begin;
    session.max_response_delay =
        std::max(session.max_response_delay, now - session.accepted_request_time);
  }
  if (!session.eviction_time) session.eviction_time = eviction_detector_.get_eviction_time(now);
  if (!session.eviction_time && statistics.eviction_count > 0) session.eviction_time = now;
}

}  // namespace voxcast
