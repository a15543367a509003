#include "client/path_probe.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr Duration window_duration = 210ms;
constexpr std::ptrdiff_t unloaded_window_count = 2;
// Before the last of these windows, the padding adds 20 ms to a standing queue at 80 Mbit/s.
constexpr std::ptrdiff_t min_window_count = 6;
// Jitter may raise the minimum of a whole window, so a run goes on until that many agree.
constexpr std::ptrdiff_t max_window_count = 9;
constexpr Duration max_window_jitter = 12ms;
constexpr Duration max_round_trip_spread = 3ms;
constexpr Duration ping_interval = 16ms;
constexpr double min_delivered_padding_fraction = 0.8;
// No terrestrial path is longer.
constexpr Duration max_path_round_trip_time = 400ms;
constexpr Duration min_run_interval = max_window_count * window_duration + max_path_round_trip_time;
constexpr Duration max_run_interval = 20s;

}  // namespace

void PathProbe::start_run(TimePoint now, ConnectionId connection) {
  if (now < next_run_time_) return;
  run_interval_ = std::clamp(run_interval_ * 3 / 2, min_run_interval, max_run_interval);
  next_run_time_ = now + run_interval_;
  connection_ = connection;
  start_time_ = next_ping_time_ = now;
  window_minima_.clear();
  padding_count_ = 0;
}

std::optional<Duration> PathProbe::handle_pong(TimePoint now, ConnectionId connection,
                                               TimePoint send_time) {
  if (connection != connection_ || send_time < start_time_ || send_time > now) return std::nullopt;
  const std::int64_t window_index = (send_time - start_time_) / window_duration;
  if (window_index < std::ssize(window_minima_)) {
    Duration& minimum = window_minima_[static_cast<std::size_t>(window_index)];
    minimum = std::min(minimum, now - send_time);
    return std::nullopt;
  }
  if (window_index > std::ssize(window_minima_) || is_queue_possible()) {
    end_run();
    return std::nullopt;
  }
  if (window_index >= min_window_count) {
    const Duration shortest = std::ranges::min(window_minima_);
    const auto is_near_shortest = [&](Duration minimum) {
      return minimum <= shortest + max_round_trip_spread;
    };
    if (std::ranges::count_if(window_minima_, is_near_shortest) >= min_window_count) {
      end_run();
      return shortest;
    }
  }
  window_minima_.push_back(now - send_time);
  return std::nullopt;
}

void PathProbe::send_ping(TimePoint now, Transport& transport) {
  const std::int64_t window_index = (now - start_time_) / window_duration;
  send_control_message(transport, connection_,
                       ClockPing{now, window_index >= unloaded_window_count});
  next_ping_time_ = window_index < max_window_count ? now + ping_interval : no_timeout;
}

// Requires that every window is complete.
bool PathProbe::is_queue_possible() const {
  const std::ptrdiff_t loaded_count = std::ssize(window_minima_) - unloaded_window_count;
  if (loaded_count < 0) return false;
  const auto [shortest, longest] = std::ranges::minmax(window_minima_);
  const Duration unloaded =
      std::ranges::min(std::span(window_minima_).first(unloaded_window_count));
  const auto requested_count = static_cast<double>(
      loaded_count * (window_duration / ping_interval) * padding_messages_per_ping);
  return shortest > max_path_round_trip_time || longest > shortest + max_window_jitter ||
         unloaded > shortest + max_round_trip_spread ||
         padding_count_ < min_delivered_padding_fraction * requested_count;
}

void PathProbe::end_run() {
  connection_ = 0;
  next_ping_time_ = no_timeout;
}

}  // namespace voxcast
