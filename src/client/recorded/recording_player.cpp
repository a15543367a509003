#include "client/recorded/recording_player.h"

#include <algorithm>
#include <utility>

namespace voxcast {
namespace {

constexpr Duration timeline_interval = 1s;
constexpr Duration timeline_interval_near_end = 400ms;
constexpr Duration timeline_interval_while_live = 10s;
// The first second of a show is archived within this time.
constexpr Duration first_segment_timeout = 8s;
constexpr Duration max_detail_wait = 500ms;
// Frames are decoded this many intervals early, which absorbs a slow decode without a loss of the
// delta chain. A pause takes effect that much later.
constexpr int decode_lead_frame_count = 5;
constexpr Duration max_decode_lead = 170ms;
constexpr Duration start_delay = 50ms;  // For the first decode and the audio.
// A decoder that is this far behind drops detail. Beyond the second, as after a sleep, playback
// continues from the late frame.
constexpr Duration max_decode_lateness = 50ms;
constexpr Duration max_playback_lateness = 400ms;
// A segment is dropped when its last frame is decoded, so its audio must leave earlier.
constexpr Duration audio_lookahead_duration = 350ms;
constexpr double upsampling_decode_load = 0.8;

std::string format_seconds(Duration duration) {
  const std::int64_t tenth_count = duration / 100ms;
  return std::to_string(tenth_count / 10) + "." + std::to_string(tenth_count % 10) + " s";
}

}  // namespace

void RecordingPlayer::seek_to(TimePoint now, const SeekTarget& target, bool shows_picture) {
  const bool was_paused = is_paused_;
  stop_playback();
  is_active_ = true;
  is_paused_ = was_paused;
  target_ = target;
  seek_time_ = now;
  needs_preview_ = needs_still_frame_ = shows_picture;
  if (target.origin == SeekOrigin::Epoch) position_ = ClusterTime(target.offset);
  update_playback(now);
}

void RecordingPlayer::set_paused(TimePoint now, bool is_paused) {
  is_paused_ = is_paused;
  update_playback(now);
}

void RecordingPlayer::stop_playback() {
  is_active_ = is_paused_ = has_failed_ = needs_preview_ = needs_still_frame_ = false;
  error_.clear();
  target_.reset();
  loader_.clear_segments();
  segment_.reset();
  playback_offset_.reset();
  start_deadline_ = no_timeout;
  reference_ = {};
  tile_references_.clear();
}

void RecordingPlayer::forget_timeline() {
  if (timeline_read_id_ != 0) reader_.cancel_read(std::exchange(timeline_read_id_, 0));
  timeline_ = {};
  has_timeline_ = false;
  timeline_time_ = TimePoint::min();
}

void RecordingPlayer::handle_read_result(TimePoint now, PartReadResult result) {
  if (result.id == timeline_read_id_) {
    handle_timeline(now, std::move(result.bytes));
  } else if (const Status status = loader_.handle_read_result(now, std::move(result)); !status) {
    error_ = status.error().message;
  }
  update_playback(now);
}

void RecordingPlayer::handle_timeline(TimePoint now, Result<Bytes> bytes) {
  timeline_read_id_ = 0;
  timeline_time_ = now;
  Result<ShowTimeline> timeline = bytes ? parse_timeline(*bytes) : bytes.error();
  if (timeline) {
    timeline_ = *std::move(timeline);
    has_timeline_ = true;
    if (is_active_ && !target_ && timeline_.ranges.empty())
      fail_playback("the show's recording has been deleted, or the next show is being prepared");
    return;
  }
  const ErrorCode code = timeline.error().code;
  if (code == ErrorCode::Unavailable || code == ErrorCode::Timeout) {
    if (is_active_ && !has_failed_) error_ = timeline.error().message;
    return;
  }
  timeline_ = {};
  has_timeline_ = false;
  if (is_active_) fail_playback(timeline.error().message);
}

void RecordingPlayer::fail_playback(std::string error) {
  const SeekTarget target =
      target_.value_or(SeekTarget{SeekOrigin::Epoch, position_.time_since_epoch()});
  const bool was_paused = is_paused_;
  stop_playback();
  is_active_ = has_failed_ = true;
  is_paused_ = was_paused;
  target_ = target;
  error_ = std::move(error);
}

// An old timeline suffices for a target well within it, which saves the seek a round trip.
bool RecordingPlayer::can_resolve_target(TimePoint now) const {
  if (!has_timeline_) return false;
  if (reader_.is_static() || now < timeline_time_ + 2 * timeline_interval) return true;
  return target_->origin == SeekOrigin::ShowStart && !timeline_.ranges.empty() &&
         timeline_.get_start_time() + target_->offset + min_end_distance < timeline_.get_end_time();
}

void RecordingPlayer::resolve_target(TimePoint now) {
  if (timeline_.ranges.empty()) {
    if (!has_failed_ && (!timeline_.is_growing || now >= seek_time_ + first_segment_timeout))
      fail_playback("there is no recorded show: none has been on air, or it has been deleted");
    return;
  }
  const ClusterTime start_time = timeline_.get_start_time(), end_time = timeline_.get_end_time();
  const bool knows_live_time = timeline_.is_growing && clock_offset_;
  const ClusterTime live_time =
      knows_live_time ? ClusterTime(seek_time_.time_since_epoch() + *clock_offset_) : end_time;
  ClusterTime time(target_->offset);
  if (target_->origin == SeekOrigin::ShowStart) time = start_time + target_->offset;
  if (target_->origin == SeekOrigin::Live) time = live_time - target_->offset;
  if (target_->origin == SeekOrigin::ShowStart && time > std::max(live_time, end_time) + 1s) {
    return fail_playback("position " + format_seconds(target_->offset) +
                         " is beyond the show's duration of " +
                         format_seconds(live_time - start_time));
  }
  const Duration end_distance = timeline_.is_growing ? min_end_distance : 1us;
  // A viewer that has paused the live show waits for the archive to reach its position.
  if (is_paused_ && !needs_preview_ && timeline_.is_growing && time > end_time - end_distance)
    return;
  position_ =
      *timeline_.find_playable_time(std::max(std::min(time, end_time - end_distance), start_time));
  segment_index_ = get_segment_index(position_);
  target_.reset();
  has_failed_ = false;
  error_.clear();
}

// Returns the first playable time of the segment that plays, or else of the next one.
std::optional<ClusterTime> RecordingPlayer::find_next_time() const {
  return timeline_.find_playable_time(get_segment_start(segment_index_));
}

TimePoint RecordingPlayer::get_timeline_read_time() const {
  if (timeline_read_id_ != 0 || (!is_active_ && !is_timeline_followed_)) return no_timeout;
  if (has_timeline_ && reader_.is_static()) return no_timeout;
  if (!is_active_) return timeline_time_ + timeline_interval_while_live;
  const bool is_near_end =
      timeline_.is_growing &&
      (timeline_.ranges.empty() || position_ + 2 * min_end_distance > timeline_.get_end_time());
  return timeline_time_ + (is_near_end ? timeline_interval_near_end : timeline_interval);
}

void RecordingPlayer::update_playback(TimePoint now) {
  update_time_ = now;
  if (now >= get_timeline_read_time()) {
    timeline_read_id_ = loader_.allocate_read_id();
    reader_.start_read(now, {timeline_read_id_, timeline_part_id});
  }
  if (target_ && can_resolve_target(now)) resolve_target(now);
  if (!is_active_ || target_) return;

  advance_segment();
  limits_.decode_rate = decode_time_.get_max_cost(1s);
  loader_.load_segments(now, timeline_, segment_index_, limits_);
  const bool is_moving = !is_paused_ || needs_still_frame_;
  if (playback_offset_ && (!is_moving || !has_next_frame()) &&
      now >= to_local_time(position_) + max_decode_lateness) {
    playback_offset_.reset();
    if (is_moving && find_next_time()) loader_.grow_buffer();
  }
  if (playback_offset_ || !is_moving || !has_next_frame()) {
    start_deadline_ = no_timeout;
    return;
  }
  start_deadline_ = std::min(start_deadline_, now + max_detail_wait);
  if (now < start_deadline_ && !loader_.has_detail(segment_index_)) return;
  start_deadline_ = no_timeout;
  audio_time_ = segment_->get_capture_time(frame_index_) - audio_packet_duration;
  playback_offset_ = segment_->get_capture_time(frame_index_).time_since_epoch() -
                     (now + display_lead_ + start_delay).time_since_epoch();
  error_.clear();
}

// Moves on to the next segment that has a frame left, as far as heads have arrived.
void RecordingPlayer::advance_segment() {
  while (const std::optional<ClusterTime> time = find_next_time()) {
    const SegmentIndex index = get_segment_index(*time);
    std::shared_ptr<const BufferedSegment> segment = loader_.find_segment(index);
    segment_index_ = index;
    if (segment != segment_) {
      segment_ = std::move(segment);
      frame_index_ = 0;
    }
    if (!segment_) return;
    if (has_next_frame()) {
      // Time that is off air or was not recorded is skipped.
      const Duration gap = segment_->get_capture_time(frame_index_) - position_;
      if (playback_offset_ && frame_index_ == 0 && gap > 1s + max_decode_lateness) {
        *playback_offset_ += gap - segment_->get_frame_interval();
        position_ += gap - segment_->get_frame_interval();
      }
      return;
    }
    ++segment_index_;
  }
  segment_.reset();
}

void RecordingPlayer::handle_timeout(TimePoint now) {
  update_time_ = now;
  if (now >= get_next_timeout()) update_playback(now);
}

TimePoint RecordingPlayer::get_next_timeout() const {
  TimePoint timeout =
      std::min({get_timeline_read_time(), start_deadline_, loader_.get_next_timeout()});
  if (playback_offset_ && (!has_next_frame() || (is_paused_ && !needs_still_frame_)))
    timeout = std::min(timeout, to_local_time(position_) + max_decode_lateness);
  return timeout;
}

TimePoint RecordingPlayer::get_next_decode_time() const {
  if (is_decoding_ || !has_next_frame()) return no_timeout;
  if (!playback_offset_) return needs_preview_ ? update_time_ : no_timeout;
  if (is_paused_ && !needs_still_frame_) return no_timeout;
  return to_local_time(segment_->get_capture_time(frame_index_)) - display_lead_ -
         std::min(decode_lead_frame_count * segment_->get_frame_interval(), max_decode_lead);
}

const DecodeJob* RecordingPlayer::start_decode(TimePoint now) {
  update_time_ = now;
  if (now < get_next_decode_time()) return nullptr;
  needs_preview_ = false;
  const Duration interval = segment_->get_frame_interval();
  JobLimits limits{.max_cost = std::numeric_limits<double>::infinity(),
                   .sustainable_cost = decode_time_.get_max_cost(
                       from_seconds(upsampling_decode_load * to_seconds(interval))),
                   .max_point_count = limits_.max_point_count};
  const std::size_t frame_index = frame_index_;
  position_ = segment_->get_capture_time(frame_index);
  job_.playout_time = now;
  if (playback_offset_) {
    loader_.start_segment(now, segment_index_);
    const Duration lateness = now + display_lead_ - to_local_time(position_);
    if (lateness > max_playback_lateness) {
      *playback_offset_ -= lateness + start_delay;
      audio_time_ = position_;
    } else if (lateness > max_decode_lateness) {
      limits.max_cost = decode_time_.get_max_cost(interval / 2);
    } else if (lateness > -interval) {
      limits.sustainable_cost /= 2;
    }
    job_.playout_time = to_local_time(position_);
    needs_still_frame_ &= frame_index == 0;
    ++frame_index_;
  }
  job_segment_ = segment_;
  const PendingFrame pending = segment_->make_frame(frame_index);
  if (!has_next_frame() || frame_index == 0) update_playback(now);
  if (!pending.has_base_layer()) return nullptr;
  full_layer_count_ =
      std::ranges::max_element(job_segment_->get_head().runs, {}, &PackedRun::full_layer_count)
          ->full_layer_count;
  job_planner_.plan_job(pending, reference_, limits, job_.frame, tile_references_);
  is_decoding_ = true;
  return &job_;
}

void RecordingPlayer::finish_decode(bool has_succeeded, Duration decode_duration) {
  if (!std::exchange(is_decoding_, false)) return;
  job_segment_.reset();
  reference_ = has_succeeded ? job_planner_.get_units() : DecodedUnits{};
  tile_references_ = has_succeeded ? job_planner_.get_tile_units() : std::vector<DecodedUnits>();
  if (has_succeeded) decode_time_.add_sample(get_decode_cost(job_.frame), decode_duration);
}

std::optional<AudioPacket> RecordingPlayer::poll_audio_packet() {
  const Duration lookahead = audio_lookahead_duration + audio_output_delay_;
  const std::optional<ClusterTime> position = get_playout_position(update_time_);
  if (!position) return std::nullopt;
  for (SegmentIndex index = segment_index_; index <= get_segment_index(*position + lookahead);
       ++index) {
    const std::shared_ptr<const BufferedSegment> segment = loader_.find_segment(index);
    if (!segment) break;
    const std::vector<AudioPacket>& packets = segment->get_head().audio_packets;
    const auto packet = std::ranges::find_if(
        packets, [&](const AudioPacket& other) { return other.capture_time >= audio_time_; });
    if (packet == packets.end()) continue;
    if (packet->capture_time > *position + lookahead) break;
    audio_time_ = packet->capture_time + 1us;
    return *packet;
  }
  return std::nullopt;
}

std::optional<ClusterTime> RecordingPlayer::get_playout_position(TimePoint now) const {
  if (!playback_offset_ || (is_paused_ && needs_still_frame_)) return std::nullopt;
  return ClusterTime(now.time_since_epoch() + *playback_offset_);
}

PlayerState RecordingPlayer::get_state() const {
  if (!is_active_) return PlayerState::Stopped;
  if (has_failed_) return PlayerState::Failed;
  if (is_paused_) return PlayerState::Paused;
  if (playback_offset_) return PlayerState::Playing;
  return is_at_end() && !timeline_.is_growing ? PlayerState::Ended : PlayerState::Buffering;
}

}  // namespace voxcast
