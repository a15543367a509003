#include "delivery/playout_buffer.h"

#include <algorithm>
#include <bit>

#include "core/display_timing.h"

namespace voxcast {
namespace {

constexpr std::size_t max_pending_frame_count = 64;  // max_frame_age at 120 fps, with slack.
// On a display of 60 Hz or more, keeps the interval between displayed frames within 100 ms.
constexpr Duration max_display_interval = 82ms;
// The same on a display of 72 Hz or more. Hiding a frame is worth that risk on a slower one.
constexpr Duration max_hold_interval = 86ms;
// A frame displayed at this age is replaced before it is older than max_frame_age.
constexpr Duration max_playout_delay = 335ms;
// An incomplete frame may be displayed this long after its playout time: max_display_interval after
// its predecessor, at 30 fps.
constexpr Duration max_repair_lateness = 49ms;
// A repair that misses that time counts as this much later, since it is never observed.
constexpr Duration missed_repair_lateness = 20ms;
// These two keep the picture in sync with the audio.
constexpr Duration max_playout_advance = 35ms;
constexpr Duration max_smoothing_lateness = 25ms;
// Beyond one frame interval and this tolerance, time without a frame delays playout by a multiple.
constexpr Duration arrival_gap_tolerance = 5ms;
constexpr int arrival_gap_gain = 2;
// A base layer that is this much later than a frame interval after the previous one is overdue.
constexpr Duration overdue_gap_tolerance = 15ms;
constexpr Duration late_decode_margin = 5ms;  // For a decode that takes longer than predicted.
// A longer gap has interrupted the audio too, so the picture need not wait for it.
constexpr Duration min_interruption_gap = 150ms;
// Upsampling uses what the units leave of this fraction of the frame interval.
constexpr double upsampling_decode_load = 0.85;
// After a longer interruption, the link may have changed.
constexpr Duration max_resume_age = 1500ms;
// After a stall, the layers of several frames arrive within this time.
constexpr Duration arrival_burst_duration = 2ms;
// A frame that is ready this long after its expiry time is still displayed at every refresh.
constexpr Duration safe_expiry_overrun = min_display_delay - display_margin - max_refresh_wait;
// The same for most phases of the refresh. That phase can be equal for all frames.
constexpr Duration max_expiry_overrun = 12ms;
// Covers the error of the capturing rig's own clock estimate.
constexpr Duration future_tolerance = 50ms;
constexpr Duration max_display_lead = 100ms;  // Twice that of a headset's compositor.

}  // namespace

void PlayoutBuffer::set_timing(Duration clock_offset, Duration clock_error,
                               Duration round_trip_time) {
  clock_offset_ = clock_offset;
  clock_error_ = clock_error;
  round_trip_time_ = round_trip_time;
  update_next_decode_time();
}

void PlayoutBuffer::set_display_lead(Duration display_lead) {
  display_lead_ = std::min(display_lead, max_display_lead);
  playout_delay_.set_display_lead(display_lead_);
}

void PlayoutBuffer::add_layer(TimePoint now, const ReceivedLayer& layer) {
  const ClusterTime capture_time = layer.frame_id.capture_time;
  const Duration age = now - to_local_time(capture_time);
  if (!is_age_valid(age)) return;
  if (layer.layer_index == 0) {
    if (layer.units.front().form != Form::Key) return;
    playout_delay_.add_base_arrival(now, age);
    base_arrival_time_ = now;
  }
  if (last_capture_time_ && capture_time <= *last_capture_time_) {
    if (layer.layer_index == 0 && was_frame_skipped(capture_time))
      playout_delay_.add_missed_frame(age + decode_time_.predict_duration(job_cost_));
    return;
  }
  PendingFrame* pending = find_or_add_frame(layer.frame_id);
  if (pending == nullptr || !pending->add_layer(layer)) return;
  pending->last_arrival_time = now;
  update_next_decode_time();
}

void PlayoutBuffer::add_tiles(TimePoint now, const ReceivedMedia& media) {
  if (media.tile_layers.empty() && !media.tile_block) return;
  // One packet belongs to one block, and so to one frame.
  const FrameId& frame_id =
      media.tile_block ? media.tile_block->base_frame_id : media.tile_layers.front().base_frame_id;
  if (!is_age_valid(now - to_local_time(frame_id.capture_time)) ||
      frame_id.capture_time <= last_capture_time_)
    return;
  PendingFrame* pending = find_or_add_frame(frame_id);
  if (pending == nullptr) return;
  for (const ReceivedTileLayer& layer : media.tile_layers) pending->add_tile_layer(layer);
  if (media.tile_block) pending->add_tile_block(*media.tile_block);
  pending->last_arrival_time = now;
  update_next_decode_time();
}

void PlayoutBuffer::clear_frames() {
  pending_frames_.clear();
  update_next_decode_time();
}

const DecodeJob* PlayoutBuffer::start_decode(TimePoint now) {
  while (get_next_decode_time() <= now) {
    const auto pending = std::ranges::find_if(pending_frames_, &PendingFrame::has_base_layer);
    const ClusterTime capture_time = pending->frame.frame_id.capture_time;
    if (now + display_lead_ <= get_expiry_time(*pending) + min_display_delay - display_margin) {
      prepare_job(now, *pending);
    } else {
      reduced_frame_ = {capture_time, 0};
    }
    pending_frames_.erase(pending_frames_.begin(), pending + 1);
    update_next_decode_time();
    if (is_decoding_) return &job_;
  }
  return nullptr;
}

void PlayoutBuffer::finish_decode(TimePoint now, bool has_succeeded, Duration decode_duration) {
  if (!is_decoding_) return;
  is_decoding_ = false;
  job_storage_.clear();
  if (has_succeeded) {
    reference_ = job_planner_.get_units();
    tile_references_ = job_planner_.get_tile_units();
    decode_time_.add_sample(job_cost_, decode_duration);
    decode_probe_.add_frame(
        to_seconds(decode_time_.predict_duration(job_planner_.get_unit_cost())) /
            to_seconds(frame_interval_.get_interval()),
        job_.frame.units.back().slice_count > 1 || !job_.frame.tiles.empty());
    const TimePoint capture_time = to_local_time(job_.frame.frame_id.capture_time);
    update_playout_delay(capture_time, decode_duration);
    if (!flash_filter_.is_last_frame_hidden()) {
      last_display_time_ = std::max(now + display_lead_, job_.playout_time);
      hold_end_time_ = capture_time + max_frame_age;
    }
    if (now + display_lead_ > capture_time + get_expiry_age() + safe_expiry_overrun)
      flash_filter_.record_late_decode();
  } else {
    reduced_frame_ = {job_.frame.frame_id.capture_time, 0};
  }
  update_next_decode_time();
}

TimePoint PlayoutBuffer::get_next_decode_time() const {
  return is_decoding_ ? no_timeout : next_decode_time_;
}

std::optional<Duration> PlayoutBuffer::get_playout_delay() const {
  return playout_delay_.get_delay();
}

ViewerReport PlayoutBuffer::get_report() const {
  const Duration max_display_age = std::min(
      playout_delay_.get_delay().value_or(max_frame_age) + max_repair_lateness, get_expiry_age());
  const Duration deadline_age =
      max_display_age - display_lead_ - decode_time_.predict_duration(job_planner_.get_unit_cost());
  return {.deadline_age = std::clamp(deadline_age, Duration{}, max_frame_age),
          .decode_rate = static_cast<std::uint32_t>(decode_probe_.get_rate_factor() *
                                                    decode_time_.get_decode_rate()),
          .reduced_frame = reduced_frame_,
          .max_point_count = max_point_count_};
}

std::optional<ResumePoint> PlayoutBuffer::get_resume_point(TimePoint arrival_time) const {
  if (!last_capture_time_ || arrival_time - to_local_time(*last_capture_time_) > max_resume_age)
    return std::nullopt;
  ClusterTime newest_time = *last_capture_time_;
  for (const PendingFrame& pending : pending_frames_) {
    if (pending.has_base_layer()) newest_time = pending.frame.frame_id.capture_time;
  }
  const Duration missed_duration =
      arrival_time - to_local_time(newest_time) - *playout_delay_.get_delay() - max_repair_lateness;
  return ResumePoint{
      .first_capture_time =
          newest_time + std::max(missed_duration, frame_interval_.get_interval() / 2),
      .layer_count = static_cast<std::uint8_t>(layer_counts_.get_quantile(0.5)),
      .frame_size = view_frame_sizes_.get_quantile(0.5)};
}

TimePoint PlayoutBuffer::to_local_time(ClusterTime time) const {
  return TimePoint(time.time_since_epoch() - clock_offset_);
}

// Returns the highest age at which a frame can be due, and still be displayed for certain.
Duration PlayoutBuffer::get_expiry_age() const { return get_max_ready_age(clock_error_); }

TimePoint PlayoutBuffer::get_expiry_time(const PendingFrame& pending) const {
  return to_local_time(pending.frame.frame_id.capture_time) + get_expiry_age();
}

TimePoint PlayoutBuffer::get_nominal_playout_time(const PendingFrame& pending) const {
  return std::min(to_local_time(pending.frame.frame_id.capture_time) + *playout_delay_.get_delay(),
                  get_expiry_time(pending));
}

// After missing frames, as at a handover to a nearer relay, a frame that has already arrived is
// displayed early. That divides the gap between several intervals.
TimePoint PlayoutBuffer::get_playout_time(const PendingFrame& pending) const {
  const ClusterTime capture_time = pending.frame.frame_id.capture_time;
  const TimePoint time = get_nominal_playout_time(pending);
  const Duration capture_gap = capture_time - last_capture_time_.value_or(capture_time);
  Duration max_advance = std::max(last_advance_ - max_playout_advance, Duration{});
  if (capture_gap >= 2 * frame_interval_.get_interval() || flash_filter_.is_last_frame_hidden()) {
    const Duration lead_time =
        capture_gap > min_interruption_gap ? time - pending.last_arrival_time : Duration{};
    max_advance = std::max({max_advance, max_playout_advance, lead_time});
  }
  return std::clamp(
      std::min(last_display_time_ + max_display_interval, hold_end_time_ - max_refresh_wait),
      time - max_advance, time);
}

// A wait for a repair ends before the picture freezes, or the displayed frame becomes too old.
TimePoint PlayoutBuffer::get_latest_display_time(const PendingFrame& pending) const {
  const TimePoint playout_time = get_playout_time(pending);
  return std::max(
      playout_time,
      std::min({last_display_time_ + max_display_interval, hold_end_time_ - max_refresh_wait,
                playout_time + max_repair_lateness, get_expiry_time(pending)}));
}

// Returns when the displayed frame must be replaced, even if frames are hidden.
TimePoint PlayoutBuffer::get_hold_deadline() const {
  return std::min(hold_end_time_, last_display_time_ + max_hold_interval);
}

// While no frames arrive, the buffered ones are displayed late, which shortens the freeze that may
// follow. After a late frame, the next one waits for a later refresh, so that both are displayed.
TimePoint PlayoutBuffer::get_smoothed_playout_time(TimePoint now,
                                                   const PendingFrame& pending) const {
  const TimePoint playout_time = get_playout_time(pending);
  const Duration excess_arrival_gap =
      now - base_arrival_time_ - frame_interval_.get_interval() - arrival_gap_tolerance;
  const Duration max_lateness =
      std::min(max_smoothing_lateness, get_latest_display_time(pending) - playout_time);
  return std::clamp(std::max(playout_time + arrival_gap_gain * excess_arrival_gap,
                             last_display_time_ + frame_interval_.get_interval() / 2),
                    playout_time, playout_time + max_lateness);
}

bool PlayoutBuffer::is_age_valid(Duration age) const {
  return age <= max_frame_age && age >= -(clock_error_ + future_tolerance);
}

// Another stream may stamp the same capture differently.
bool PlayoutBuffer::was_frame_skipped(ClusterTime capture_time) const {
  const auto next = std::ranges::lower_bound(recent_capture_times_, capture_time);
  return next != recent_capture_times_.begin() && next != recent_capture_times_.end() &&
         std::min(*next - capture_time, capture_time - next[-1]) >
             frame_interval_.get_interval() / 2;
}

// Returns null if a frame of another stream with the same capture time has its base layer.
PendingFrame* PlayoutBuffer::find_or_add_frame(const FrameId& frame_id) {
  if (pending_frames_.size() > max_pending_frame_count) {
    pending_frames_.erase(pending_frames_.begin());
    update_next_decode_time();
  }
  auto position = std::ranges::lower_bound(
      pending_frames_, frame_id.capture_time, {},
      [](const PendingFrame& pending) { return pending.frame.frame_id.capture_time; });
  if (position != pending_frames_.end() &&
      position->frame.frame_id.capture_time == frame_id.capture_time) {
    if (position->frame.frame_id == frame_id) return &*position;
    if (position->has_base_layer()) return nullptr;
    position = pending_frames_.erase(position);
  }
  PendingFrame& pending = *pending_frames_.insert(position, {.frame = {.frame_id = frame_id}});
  pending.frame.units.reserve(job_.frame.units.size());
  return &pending;
}

void PlayoutBuffer::update_next_decode_time() {
  const auto pending = std::ranges::find_if(pending_frames_, &PendingFrame::has_base_layer);
  if (pending == pending_frames_.end()) {
    next_decode_time_ = no_timeout;
    return;
  }
  if (!last_capture_time_) {  // The first picture does not wait for its detail.
    next_decode_time_ = pending->last_arrival_time;
    return;
  }
  const Duration capture_gap = pending->frame.frame_id.capture_time - *last_capture_time_;
  const bool lacks_predecessor = 2 * capture_gap > 3 * frame_interval_.get_interval();
  const auto next = pending + 1;
  const bool has_complete_next = next != pending_frames_.end() && next->is_complete();
  TimePoint finish_time = get_latest_display_time(*pending);
  if (pending->is_complete() && !lacks_predecessor) {
    const Duration interval = frame_interval_.get_interval();
    finish_time =
        flash_filter_.should_await_successor(*pending, {next, pending_frames_.end()}, interval)
            ? get_playout_time(*pending)
            : get_decode_end_time(*pending, next != pending_frames_.end());
  }
  next_decode_time_ = finish_time - display_lead_ - predict_decode_duration(*pending);
  if (!pending->is_complete()) {
    // If this frame is hidden too, its successor must be ready by finish_time.
    if (flash_filter_.is_last_frame_hidden() && has_complete_next) {
      next_decode_time_ -= predict_decode_duration(*next);
    } else if (has_complete_next && flash_filter_.is_whole(*next) &&
               flash_filter_.may_be_flash(*pending, frame_interval_.get_interval())) {
      // After a longer wait for its repair, it could no longer be hidden.
      next_decode_time_ =
          std::min(next_decode_time_, get_hold_deadline() - display_lead_ -
                                          predict_decode_duration(*pending) -
                                          predict_decode_duration(*next) - arrival_burst_duration);
    }
    next_decode_time_ =
        std::max(next_decode_time_, pending->last_arrival_time + arrival_burst_duration);
  }
}

// Returns when the decode of a complete frame should end. A frame whose successor would be overdue
// at the start of a just-in-time decode waits for that successor. If the stream is interrupted,
// the frame is then displayed as late as possible, which shortens the freeze by as much.
TimePoint PlayoutBuffer::get_decode_end_time(const PendingFrame& pending,
                                             bool has_successor) const {
  const TimePoint playout_time = get_playout_time(pending);
  const TimePoint overdue_time =
      base_arrival_time_ + frame_interval_.get_interval() + overdue_gap_tolerance;
  if (has_successor ||
      overdue_time + predict_decode_duration(pending) + display_lead_ > playout_time)
    return playout_time - decode_time_.get_lead_time();
  return get_latest_display_time(pending) - late_decode_margin;
}

Duration PlayoutBuffer::get_upsampling_time_limit() const {
  return from_seconds(upsampling_decode_load * to_seconds(frame_interval_.get_interval()));
}

Duration PlayoutBuffer::predict_decode_duration(const PendingFrame& pending) const {
  const Duration upsampled_duration = decode_time_.predict_duration(get_decode_cost(pending.frame));
  return std::max(decode_time_.predict_duration(pending.decode_cost),
                  std::min(upsampled_duration, get_upsampling_time_limit()));
}

// A decoder that is behind gets half a frame interval, so that it catches up (F3). One slow decode
// may be a preemption, so it only limits the next to what would not freeze the picture.
double PlayoutBuffer::compute_max_decode_cost(TimePoint now, const PendingFrame& pending) const {
  const Duration interval = frame_interval_.get_interval();
  const Duration slack = get_playout_time(pending) + max_playout_lateness - now;
  const Duration time_limit = slack < 0ms ? interval / 2 : std::max(slack + 1ms, interval);
  Duration lifetime = get_expiry_time(pending) + 1ms - now;
  // A whole frame that may miss its last refresh is better than a coarse one that does not.
  if (flash_filter_.can_omit_frame(pending.frame.frame_id.capture_time, interval)) {
    lifetime = std::clamp(decode_time_.predict_duration(pending.decode_cost) + 1ms, lifetime,
                          lifetime + max_expiry_overrun);
  }
  return std::min(decode_time_.get_max_cost(std::min(time_limit, lifetime)),
                  decode_time_.get_safe_cost(std::min(max_display_interval, lifetime)));
}

void PlayoutBuffer::record_arrival(TimePoint now, const PendingFrame& pending) {
  job_arrival_time_ = pending.last_arrival_time;
  is_job_complete_ = pending.is_complete();
  // Only a repair that came too late calls for a margin. A frame that is still arriving is just
  // large, as at a scene cut, and one without any detail was cut off upstream.
  if (!is_job_complete_ && (pending.count_prefix_layers() > 1 || !pending.tiles.empty()) &&
      now - pending.last_arrival_time > round_trip_time_)
    job_arrival_time_ = now + missed_repair_lateness;
  // That tile missed its playout time, which counts as much as a repair that misses the latest one.
  if (is_job_complete_ && pending.reports_late_tile) {
    job_arrival_time_ = now + max_playout_lateness + missed_repair_lateness;
    is_job_complete_ = false;
  }
}

void PlayoutBuffer::update_playout_delay(TimePoint capture_time, Duration decode_duration) {
  // A decoder that needs over a frame interval gets less detail, not more time.
  const TimePoint ready_time = std::max(job_arrival_time_, last_ready_time_) +
                               std::min(decode_duration, frame_interval_.get_interval());
  if (is_job_complete_) last_ready_time_ = ready_time;
  playout_delay_.add_frame(ready_time - capture_time, round_trip_time_,
                           std::min(get_expiry_age(), max_playout_delay));
}

void PlayoutBuffer::prepare_job(TimePoint now, PendingFrame& pending) {
  const ClusterTime capture_time = pending.frame.frame_id.capture_time;
  job_.playout_time = get_smoothed_playout_time(now, pending);

  const int intact_layer_count =
      select_units(pending, compute_max_decode_cost(now + display_lead_, pending));
  const TileMask intact_tiles = job_planner_.get_intact_tiles();
  if (!pending.is_complete() || intact_layer_count < pending.sent_layer_count ||
      std::popcount(intact_tiles) < std::ssize(pending.tiles)) {
    reduced_frame_ = {capture_time, static_cast<std::uint8_t>(intact_layer_count), intact_tiles};
  } else if (reduced_frame_ && capture_time - reduced_frame_->capture_time > max_frame_age) {
    reduced_frame_.reset();
  }

  record_arrival(now, pending);

  const std::span later_frames(&pending + 1, &pending_frames_.back() + 1);
  const bool is_expiring = get_nominal_playout_time(pending) + frame_interval_.get_interval() / 2 >=
                           get_expiry_time(pending);
  // A frame that has waited for a repair leaves its successor no time to prevent a freeze.
  const bool can_hold =
      later_frames.empty() ||
      now + display_lead_ + predict_decode_duration(later_frames.front()) <= get_hold_deadline();
  const bool is_hidden =
      can_hold &&
      flash_filter_.should_hide_frame(job_.frame, pending.hints, later_frames,
                                      frame_interval_.get_interval(), is_expiring, pending.tiles);
  flash_filter_.add_frame(job_.frame, pending.hints, is_hidden, frame_interval_.get_interval(),
                          pending.tiles);
  if (is_hidden) {
    job_.playout_time = to_local_time(capture_time) + 2 * max_frame_age;
    const bool may_be_reference = later_frames.empty() || !later_frames.front().is_complete() ||
                                  later_frames.front().has_delta_form;
    select_units(pending, may_be_reference ? pending.decode_cost + 1 : 0);
  }
  frame_interval_.add_frame(capture_time);
  last_advance_ = get_nominal_playout_time(pending) - job_.playout_time;
  layer_counts_.add_sample(intact_layer_count);
  view_frame_sizes_.add_sample(
      pending.hints.empty() && pending.tiles.empty() ? 0 : pending.sum_payload_sizes());
  last_capture_time_ = capture_time;
  std::shift_left(recent_capture_times_.begin(), recent_capture_times_.end(), 1);
  recent_capture_times_.back() = capture_time;
  job_storage_ = std::move(pending.storage);
  is_decoding_ = true;
}

// Fills the job. Returns the count of leading layers from which no unit is missing.
int PlayoutBuffer::select_units(const PendingFrame& pending, double max_cost) {
  const JobLimits limits{.max_cost = max_cost,
                         .sustainable_cost = decode_time_.get_max_cost(get_upsampling_time_limit()),
                         .max_point_count = max_point_count_};
  const int intact_layer_count =
      job_planner_.plan_job(pending, reference_, limits, job_.frame, tile_references_);
  job_cost_ = get_decode_cost(job_.frame);
  return intact_layer_count;
}

}  // namespace voxcast
