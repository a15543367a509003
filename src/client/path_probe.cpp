#include "client/path_probe.h"

#include <algorithm>

namespace voxcast {
namespace {

// Before the last window, the padding adds 15 ms to a standing queue at 80 Mbit/s.
constexpr Duration window_duration = 210ms;
constexpr Duration ping_interval = 16ms;
constexpr Duration max_round_trip_spread = 3ms;
constexpr double min_delivered_padding_fraction = 0.85;
constexpr Duration min_run_interval = 1600ms;
constexpr Duration max_run_interval = 20s;

}  // namespace

void PathProbe::start_run(TimePoint now, ConnectionId connection) {
  if (now < next_run_time_) return;
  run_interval_ = std::clamp(run_interval_ * 3 / 2, min_run_interval, max_run_interval);
  next_run_time_ = now + run_interval_;
  connection_ = connection;
  start_time_ = next_ping_time_ = now;
  min_round_trips_.fill(Duration::max());
  requested_padding_count_ = padding_count_ = 0;
}

std::optional<Duration> PathProbe::handle_pong(TimePoint now, ConnectionId connection,
                                               TimePoint send_time) {
  if (connection != connection_ || send_time < start_time_ || send_time > now) return std::nullopt;
  if (const int index = get_window_index(send_time); index < window_count) {
    min_round_trips_[index] = std::min(min_round_trips_[index], now - send_time);
    return std::nullopt;
  }
  connection_ = 0;
  next_ping_time_ = no_timeout;
  const auto [shortest, longest] = std::ranges::minmax(min_round_trips_);
  if (longest == Duration::max() || longest - shortest > max_round_trip_spread ||
      padding_count_ < min_delivered_padding_fraction * requested_padding_count_) {
    return std::nullopt;
  }
  return shortest;
}

void PathProbe::send_ping(TimePoint now, Transport& transport) {
  const int index = get_window_index(now);
  const bool is_last = index == window_count;
  const bool requests_padding = index >= window_count / 2 && !is_last;
  send_control_message(transport, connection_, ClockPing{now, requests_padding});
  if (requests_padding) requested_padding_count_ += padding_messages_per_ping;
  next_ping_time_ = is_last ? no_timeout : now + ping_interval;
}

int PathProbe::get_window_index(TimePoint send_time) const {
  return static_cast<int>(
      std::min<std::int64_t>((send_time - start_time_) / window_duration, window_count));
}

}  // namespace voxcast
