#include "rig/frame_matcher.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace voxcast {
namespace {

// A single scheduling delay does not change which rigs are awaited.
constexpr int min_streak_length = 3;
// The wait starts with a quorum, so that one rig with a fast clock cannot make all others late.
constexpr std::size_t quorum_divisor = 4;
// A rig is awaited again only if it beats deadlines by max_rig_wait divided by this.
constexpr int hysteresis_divisor = 10;
// A rig whose images are closer together than this share of a frame interval has a faster camera.
constexpr double max_fast_interval_ratio = 0.7;
// Of two images that are equally near to a frame, the earlier is used. In camera intervals.
constexpr double early_image_preference = 0.05;
// Camera intervals within this ratio of each other count as equal.
constexpr double min_equal_interval_ratio = 0.9;
constexpr Duration max_genlock_error = 2ms;
constexpr std::size_t max_exposure_count = 64;
constexpr std::size_t max_interval_count = 15;
// This many long intervals in a row are a lower rate, not dropped images.
constexpr std::size_t rate_change_interval_count = 4;

}  // namespace

FrameMatcher::FrameMatcher(double frame_rate_hz, Duration max_rig_wait)
    : frame_interval_(from_seconds(1 / frame_rate_hz)), max_rig_wait_(max_rig_wait) {}

bool FrameMatcher::add_image(TimePoint now, const NodeName& rig_name, ClusterTime capture_time,
                             RigImage image, TimePoint send_time,
                             std::optional<ClusterTime> crop_time) {
  const bool is_skipped = is_between_frames(rig_name, capture_time);
  if (find_exposure(capture_time) == nullptr) {
    recent_exposures_.push_back({capture_time, is_skipped});
    if (recent_exposures_.size() > max_exposure_count) recent_exposures_.pop_front();
  }
  if (is_skipped) {
    rigs_[rig_name].record_capture(capture_time);
    return true;
  }
  PendingFrame* frame = find_or_add_frame(now, capture_time);
  RigState& rig =
      rigs_.try_emplace(rig_name, RigState{.last_capture_time = capture_time}).first->second;
  rig.record_capture(capture_time);
  if (!rig.is_awaited) {
    const FrameTiming& timing = frame != nullptr ? frame->timing : *last_frame_;
    const TimePoint deadline = timing.deadline + (capture_time - timing.nominal_time);
    rig.record_frame(now + max_rig_wait_ / hysteresis_divisor <= deadline);
  }
  if (frame == nullptr) return false;
  frame->images.try_emplace(rig_name, TimedImage{capture_time, rig.camera_interval,
                                                 std::move(image), send_time, crop_time});
  if (has_quorum(*frame)) {
    frame->timing.deadline = std::min(frame->timing.deadline, now + max_rig_wait_);
  }
  return true;
}

std::optional<CapturedFrame> FrameMatcher::poll_frame(TimePoint now) {
  while (!pending_frames_.empty() &&
         (now >= get_next_timeout() || is_complete(pending_frames_.front()))) {
    CapturedFrame frame = take_oldest_frame();
    if (frame.capture_time <= last_capture_time_) continue;
    last_capture_time_ = frame.capture_time;
    return frame;
  }
  return std::nullopt;
}

TimePoint FrameMatcher::get_next_timeout() const {
  TimePoint timeout = no_timeout;
  for (const PendingFrame& frame : pending_frames_) {
    timeout = std::min(timeout, frame.timing.deadline);
  }
  return timeout;
}

void FrameMatcher::RigState::record_capture(ClusterTime capture_time) {
  const Duration interval = capture_time - std::exchange(last_capture_time, capture_time);
  if (interval <= 0us) return;
  recent_intervals.push_back(interval);
  if (recent_intervals.size() > max_interval_count) recent_intervals.pop_front();
  std::vector<Duration> intervals(recent_intervals.begin(), recent_intervals.end());
  const Duration latest_interval = std::ranges::min(
      std::span(intervals).last(std::min(intervals.size(), rate_change_interval_count)));
  std::ranges::sort(intervals);
  camera_interval = std::max(intervals[intervals.size() / 4], latest_interval);
}

void FrameMatcher::RigState::record_frame(bool is_on_time) {
  streak_length = is_on_time == is_awaited ? 0 : streak_length + 1;
  if (streak_length < min_streak_length) return;
  is_awaited = is_on_time;
  streak_length = 0;
}

// True if the rig has a faster camera, and another of its images is nearer to a frame's time.
bool FrameMatcher::is_between_frames(const NodeName& rig_name, ClusterTime capture_time) const {
  const auto rig = rigs_.find(rig_name);
  if (rig == rigs_.end() || (!last_frame_ && pending_frames_.empty())) return false;
  const Duration camera_interval = rig->second.camera_interval;
  if (camera_interval <= 0us || camera_interval > min_equal_interval_ratio * frame_interval_)
    return false;
  if (const Exposure* exposure = find_exposure(capture_time)) return exposure->is_between_frames;
  if (camera_interval > max_fast_interval_ratio * frame_interval_) return false;
  const ClusterTime frame_time =
      last_frame_ ? phase_time_ : pending_frames_.front().timing.nominal_time;
  const double offset_s = std::remainder(
      to_seconds(capture_time - frame_time) + early_image_preference * to_seconds(camera_interval),
      to_seconds(frame_interval_));
  // Jitter must not discard both of the images around a frame's time.
  const Exposure* previous = find_exposure(rig->second.last_capture_time);
  if (previous != nullptr && previous->is_between_frames && offset_s >= 0 &&
      offset_s < to_seconds(camera_interval))
    return false;
  return std::abs(offset_s) > to_seconds(camera_interval) / 2;
}

const FrameMatcher::Exposure* FrameMatcher::find_exposure(ClusterTime capture_time) const {
  const auto exposure = std::ranges::find_if(recent_exposures_, [&](const Exposure& candidate) {
    return std::chrono::abs(candidate.capture_time - capture_time) <= max_genlock_error;
  });
  return exposure == recent_exposures_.end() ? nullptr : &*exposure;
}

// Faster cameras can match any exposure of the slowest ones that keep the stage's rate, but not the
// reverse. Returns the median capture time of those.
std::optional<ClusterTime> FrameMatcher::find_slowest_camera_time(const PendingFrame& frame) const {
  std::multimap<Duration, ClusterTime> times_by_interval;
  for (const auto& [name, image] : frame.images) {
    if (min_equal_interval_ratio * image.camera_interval <= frame_interval_)
      times_by_interval.emplace(image.camera_interval, image.capture_time);
  }
  std::vector<ClusterTime> times;
  for (const auto& [interval, time] : times_by_interval) {
    if (interval >= min_equal_interval_ratio * times_by_interval.rbegin()->first)
      times.push_back(time);
  }
  if (times.empty()) return std::nullopt;
  std::ranges::sort(times);
  return times[times.size() / 2];
}

FrameMatcher::PendingFrame* FrameMatcher::find_or_add_frame(TimePoint now,
                                                            ClusterTime capture_time) {
  const Duration tolerance = frame_interval_ / 2;
  ClusterTime nominal_time = capture_time;
  if (last_frame_) {
    const auto frame_count =
        (capture_time - last_frame_->nominal_time + tolerance) / frame_interval_;
    if (frame_count <= 0) return nullptr;
    nominal_time = last_frame_->nominal_time + frame_count * frame_interval_;
  }
  const auto frame = std::ranges::find_if(pending_frames_, [&](const PendingFrame& candidate) {
    return candidate.timing.nominal_time + tolerance >= nominal_time;
  });
  if (frame != pending_frames_.end() && frame->timing.nominal_time - tolerance <= nominal_time) {
    return &*frame;
  }
  return &*pending_frames_.insert(frame, {{nominal_time, now + 2 * max_rig_wait_}, rigs_.empty()});
}

bool FrameMatcher::has_quorum(const PendingFrame& frame) const {
  return frame.images.size() * quorum_divisor >= rigs_.size();
}

bool FrameMatcher::is_complete(const PendingFrame& frame) const {
  const auto is_outstanding = [&](const auto& entry) {
    const auto& [name, rig] = entry;
    return rig.is_awaited && rig.last_capture_time < frame.timing.nominal_time &&
           !frame.images.contains(name);
  };
  return !frame.is_discovering_rigs && has_quorum(frame) &&
         std::ranges::none_of(rigs_, is_outstanding);
}

CapturedFrame FrameMatcher::take_oldest_frame() {
  PendingFrame pending = std::move(pending_frames_.front());
  pending_frames_.erase(pending_frames_.begin());
  for (auto& [name, rig] : rigs_) {
    if (rig.is_awaited) rig.record_frame(pending.images.contains(name));
  }
  CapturedFrame frame;
  std::vector<ClusterTime> capture_times;
  for (auto& [name, timed_image] : pending.images) {
    frame.rig_names.push_back(name);
    frame.images.push_back(std::move(timed_image.image));
    capture_times.push_back(timed_image.capture_time);
    if (timed_image.crop_time) frame.crop_times.push_back(*timed_image.crop_time);
    frame.send_time = capture_times.size() == 1 ? timed_image.send_time
                                                : std::max(frame.send_time, timed_image.send_time);
  }
  std::ranges::sort(capture_times);
  frame.capture_time = capture_times.front();
  last_frame_ = {capture_times[capture_times.size() / 2], pending.timing.deadline};
  phase_time_ = find_slowest_camera_time(pending).value_or(last_frame_->nominal_time);
  return frame;
}

}  // namespace voxcast
