#include "delivery/sender/delay_estimator.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr Duration min_queue_threshold = 15ms;
// A delay stands if it lasts for standing_window. One of twice the threshold needs only
// recent_window, so a queue that grows quickly shows before it delays frames past their deadline.
constexpr Duration standing_window = 200ms;
constexpr Duration recent_window = 90ms;
// Within this time, every viewer on a link has backed off from a queue, which then drains.
constexpr Duration path_delay_window = 1200ms;
// A larger step in the delay is a stall of the link or a suspension of the receiver.
constexpr Duration min_stall_duration = 200ms;

// A queue drains if its delay falls by min_drained_delay within this many intervals.
constexpr std::size_t drain_interval_count = 6;
constexpr Duration min_drained_delay = 15ms;

constexpr Duration history_interval = 25ms;  // One frame at 30 fps.
constexpr std::size_t max_interval_count = path_delay_window / history_interval + 1;
// The minimum transit time rises by one part in this many, which exceeds any clock's drift.
constexpr int clock_drift_divisor = 2000;

}  // namespace

void DelayEstimator::add_packet(TimePoint send_time, Duration receive_time) {
  const Duration drift = (send_time - last_sample_.send_time) / clock_drift_divisor;
  const Duration previous_delay = get_last_delay();
  last_sample_ = {send_time, receive_time - send_time.time_since_epoch()};
  min_transit_time_ = history_.empty()
                          ? last_sample_.transit_time
                          : std::min(last_sample_.transit_time, min_transit_time_ + drift);
  if (get_last_delay() - previous_delay > min_stall_duration)
    backlog_end_time_ = send_time + get_last_delay();
  if (history_.empty() || send_time - history_.back().send_time >= history_interval) {
    if (history_.size() == max_interval_count) history_.pop_front();
    history_.push_back(last_sample_);
  }
  history_.back().transit_time = std::min(history_.back().transit_time, last_sample_.transit_time);
}

void DelayEstimator::update_estimates(Duration round_trip_time, Duration jitter) {
  round_trip_time_ = round_trip_time;
  min_round_trip_time_ = std::min(get_min_round_trip_time(), round_trip_time);
  queue_threshold_ = min_queue_threshold + jitter;
  recent_delay_ = find_min_delay(recent_window);
  if (is_in_backlog()) return;
  standing_delay_ = std::max(find_min_delay(standing_window), recent_delay_ - queue_threshold_);
  const Duration return_delay = round_trip_time - *min_round_trip_time_ - get_last_delay();
  route_delay_ = std::clamp(return_delay, Duration{}, standing_delay_);
  const Duration lasting_delay = find_min_delay(path_delay_window);
  path_delay_ = lasting_delay < max_frame_age ? std::max(lasting_delay, route_delay_) : Duration{};
}

bool DelayEstimator::is_queue_draining() const {
  if (history_.size() < drain_interval_count + 2) return false;
  // The lower of two intervals filters out most jitter.
  const auto get_transit_time = [&](std::uint64_t index) {
    return std::min(history_[index].transit_time, history_[index - 1].transit_time);
  };
  const std::uint64_t index = history_.get_end_index() - 1;
  return get_transit_time(index - drain_interval_count) - get_transit_time(index) >
         min_drained_delay;
}

Duration DelayEstimator::find_min_delay(Duration window) const {
  Duration transit_time = last_sample_.transit_time;
  for (auto index = history_.get_end_index(); index-- > history_.get_begin_index();) {
    transit_time = std::min(transit_time, history_[index].transit_time);
    if (last_sample_.get_receive_time() - history_[index].get_receive_time() >= window) break;
  }
  return std::max(transit_time - min_transit_time_, Duration{});
}

}  // namespace voxcast
