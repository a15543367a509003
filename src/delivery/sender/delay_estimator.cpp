#include "delivery/sender/delay_estimator.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr Duration min_queue_threshold = 15ms;
// A delay stands if it lasts for standing_window. One of twice the threshold needs only
// recent_window, so a queue that grows quickly shows before it delays frames past their deadline.
constexpr Duration standing_window = 200ms;
constexpr Duration recent_window = 90ms;
constexpr Duration path_delay_window = 3s;
// A larger step in the delay is a stall of the link or a suspension of the receiver.
constexpr Duration min_stall_duration = 200ms;

// A queue drains if its delay falls by min_drained_delay within this many intervals.
constexpr std::size_t drain_interval_count = 6;
constexpr Duration min_drained_delay = 15ms;

constexpr Duration fine_interval = 25ms;  // One frame at 30 fps.
constexpr Duration coarse_interval = 250ms;
constexpr std::size_t max_interval_count = 16;
// The minimum transit time rises by one part in this many, which exceeds any clock's drift.
constexpr int clock_drift_divisor = 2000;

}  // namespace

void DelayEstimator::add_packet(TimePoint send_time, Duration receive_time) {
  const Duration drift = (send_time - last_sample_.send_time) / clock_drift_divisor;
  const Duration previous_delay = get_last_delay();
  last_sample_ = {send_time, receive_time - send_time.time_since_epoch()};
  min_transit_time_ = fine_history_.empty()
                          ? last_sample_.transit_time
                          : std::min(last_sample_.transit_time, min_transit_time_ + drift);
  if (get_last_delay() - previous_delay > min_stall_duration)
    backlog_end_time_ = send_time + get_last_delay();
  add_last_sample(fine_history_, fine_interval);
  add_last_sample(coarse_history_, coarse_interval);
}

void DelayEstimator::update_estimates(Duration round_trip_time, Duration jitter) {
  round_trip_time_ = round_trip_time;
  min_round_trip_time_ = std::min(get_min_round_trip_time(), round_trip_time);
  queue_threshold_ = min_queue_threshold + jitter;
  recent_delay_ = find_min_delay(fine_history_, recent_window);
  if (is_in_backlog()) return;
  standing_delay_ =
      std::max(find_min_delay(fine_history_, standing_window), recent_delay_ - queue_threshold_);
  const Duration return_delay = round_trip_time - *min_round_trip_time_ - get_last_delay();
  route_delay_ = std::clamp(return_delay, Duration{}, standing_delay_);
  const Duration lasting_delay = find_min_delay(coarse_history_, path_delay_window);
  path_delay_ = lasting_delay < max_frame_age ? std::max(lasting_delay, route_delay_) : Duration{};
}

bool DelayEstimator::is_queue_draining() const {
  if (fine_history_.size() < drain_interval_count + 2) return false;
  // The lower of two intervals filters out most jitter.
  const auto get_transit_time = [&](std::uint64_t index) {
    return std::min(fine_history_[index].transit_time, fine_history_[index - 1].transit_time);
  };
  const std::uint64_t index = fine_history_.get_end_index() - 1;
  return get_transit_time(index - drain_interval_count) - get_transit_time(index) >
         min_drained_delay;
}

void DelayEstimator::add_last_sample(TransitHistory& history, Duration interval) const {
  if (history.empty() || last_sample_.send_time - history.back().send_time >= interval) {
    if (history.size() == max_interval_count) history.pop_front();
    history.push_back(last_sample_);
  }
  history.back().transit_time = std::min(history.back().transit_time, last_sample_.transit_time);
}

Duration DelayEstimator::find_min_delay(const TransitHistory& history, Duration window) const {
  Duration transit_time = last_sample_.transit_time;
  for (auto index = history.get_end_index(); index-- > history.get_begin_index();) {
    transit_time = std::min(transit_time, history[index].transit_time);
    if (last_sample_.send_time - history[index].send_time >= window) break;
  }
  return std::max(transit_time - min_transit_time_, Duration{});
}

}  // namespace voxcast
