#include "client/session/ping_schedule.h"

#include <algorithm>

namespace voxcast {
namespace {

// Frequent pings keep the clock error near half of the shortest round trip.
constexpr Duration active_ping_interval = 500ms;
constexpr Duration urgent_ping_interval = 100ms;
constexpr int initial_ping_count = 5;
constexpr Duration standby_ping_interval = viewer_keepalive_interval * 3 / 4;
constexpr Duration min_retry_interval = 50ms;
constexpr Duration max_retry_interval = 200ms;

// One lost probe must leave a failover within 250 ms; a long outage needs only a few probes.
constexpr Duration min_probe_interval = 25ms;
constexpr Duration max_probe_interval = 250ms;
// The intervals are these fractions of the time waited. Retries on a silent active session back off
// more slowly, because a loss burst drops a number of packets, however far apart they are.
constexpr int probe_backoff_divisor = 4;
constexpr int retry_backoff_divisor = 16;

}  // namespace

PingIntervals get_keepalive_intervals(const RelayConnection& connection) {
  const Duration retry_interval =
      std::clamp(connection.get_round_trip_time() * 3 / 2, min_retry_interval, max_retry_interval);
  const Duration ping_interval =
      connection.is_active() ? active_ping_interval : standby_ping_interval;
  // A pong costs a relay as much CPU as a base layer.
  if (connection.get_status().is_overloaded) return {standby_ping_interval, ping_interval};
  // While the source is idle, only pings show that the relay is alive.
  const bool is_urgent =
      connection.is_active() &&
      (connection.get_status().is_source_idle || connection.get_pong_count() < initial_ping_count);
  return {is_urgent ? urgent_ping_interval : ping_interval, retry_interval};
}

PingIntervals get_probe_intervals(TimePoint now, const RelayConnection& connection,
                                  TimePoint start_time) {
  const Duration wait_duration = now - std::max(start_time, connection.get_request_time());
  // Few probes are in flight, so that they do not lengthen a queue in the access link or the relay.
  const Duration min_interval =
      connection.get_status().is_overloaded
          ? max_probe_interval
          : std::max(min_probe_interval, connection.get_round_trip_time() / 2);
  const auto compute_interval = [&](int divisor) {
    return std::clamp(wait_duration / divisor, min_interval, max_probe_interval);
  };
  const bool is_urgent =
      connection.is_active() && (connection.is_silent(now) || connection.is_relay_starting());
  return {compute_interval(probe_backoff_divisor),
          compute_interval(is_urgent ? retry_backoff_divisor : probe_backoff_divisor)};
}

}  // namespace voxcast
