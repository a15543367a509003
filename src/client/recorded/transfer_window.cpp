#include "client/recorded/transfer_window.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr Duration target_queue_delay = 80ms;  // Above the jitter of Wi-Fi and cellular links.
constexpr double delay_gain = 0.25;            // Of the window, in a round trip without a queue.
constexpr double max_loss_fraction = 0.1;
constexpr double loss_decrease_factor = 0.7;
constexpr double min_round_size = 48e3;  // Of the bytes over which loss is measured.
constexpr double min_size = 6e3;
// In bytes a second. A queue that another download keeps must not stop the heads.
constexpr double min_queued_rate = 150e3, initial_rate = 500e3, max_rate = 12e6;
constexpr double pacing_gain = 1.5;
constexpr Duration min_pacing_interval = 20ms;
constexpr Duration max_loss_timeout = 2s, loss_timeout_margin = 150ms;

}  // namespace

TransferWindow::TransferWindow(Duration round_trip_time)
    : smoothed_round_trip_time_(round_trip_time) {
  // Pacing spreads a larger first window over the longer round trip.
  size_ = std::max(size_, initial_rate * to_seconds(std::min<Duration>(round_trip_time, 500ms)));
}

TimePoint TransferWindow::get_send_time(std::size_t in_flight_size) const {
  return static_cast<double>(in_flight_size) < size_ ? pacing_time_ : no_timeout;
}

std::size_t TransferWindow::get_request_size() const { return static_cast<std::size_t>(size_ / 3); }

Duration TransferWindow::get_pacing_interval() const {
  return std::max(smoothed_round_trip_time_, min_pacing_interval);
}

Duration TransferWindow::get_pacing_duration(std::size_t size) const {
  return from_seconds(to_seconds(get_pacing_interval()) * static_cast<double>(size) /
                      (pacing_gain * size_));
}

void TransferWindow::record_request(TimePoint now, std::size_t size) {
  pacing_time_ = std::max(pacing_time_, now - 1ms) + get_pacing_duration(size);
}

void TransferWindow::add_round_trip_time(Duration round_trip_time) {
  if (!min_round_trip_time_) smoothed_round_trip_time_ = round_trip_time;
  // The slow rise follows a longer route.
  min_round_trip_time_ = std::min(min_round_trip_time_.value_or(1h) + 20us, round_trip_time);
  smoothed_round_trip_time_ += (round_trip_time - smoothed_round_trip_time_) / 8;
  last_round_trip_time_ = round_trip_time;
  timeout_count_ = 0;
}

void TransferWindow::record_outcome(std::size_t received_size, std::size_t lost_size,
                                    bool is_limited) {
  const double slack = 1 - to_seconds(last_round_trip_time_ - min_round_trip_time_.value_or(0us)) /
                               to_seconds(target_queue_delay);
  is_in_slow_start_ &= slack > 0.5;
  const double change = static_cast<double>(received_size) *
                        (is_in_slow_start_ ? 1 : delay_gain * std::max(slack, -2.0));
  const double interval_s = to_seconds(std::min<Duration>(get_pacing_interval(), 500ms));
  if (change < 0) {
    size_ = std::max(size_ + change, std::min(size_, min_queued_rate * interval_s));
  } else if (is_limited) {
    size_ = std::min(size_ + change, max_rate * interval_s);
  }

  round_size_ += static_cast<double>(received_size + lost_size);
  round_lost_size_ += static_cast<double>(lost_size);
  if (round_size_ >= std::max(size_, min_round_size)) {
    if (round_lost_size_ > max_loss_fraction * round_size_) {
      size_ *= loss_decrease_factor;
      is_in_slow_start_ = false;
    }
    round_size_ = round_lost_size_ = 0;
  }
  size_ = std::max(size_, min_size);
}

// An outage says nothing about the capacity afterwards.
void TransferWindow::record_timeout() {
  if (++timeout_count_ < 2) return;
  size_ = std::min(size_, initial_size / 2);
  is_in_slow_start_ = true;
}

Duration TransferWindow::get_loss_timeout() const {
  const Duration timeout =
      3 * std::max(smoothed_round_trip_time_, last_round_trip_time_) / 2 + loss_timeout_margin;
  return std::min(timeout + timeout * timeout_count_ / 2, max_loss_timeout);
}

}  // namespace voxcast
