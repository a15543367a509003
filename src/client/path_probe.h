#pragma once

#include <optional>
#include <vector>

#include "protocol/viewer_messages.h"

namespace voxcast {

// Tells a long path, which delays both directions, from a standing queue, which delays one. Both
// can have a constant round trip. But a link with a standing queue has no idle time, so added load
// lengthens the queue or is dropped. A run pings for a second, and requests 3 Mbit/s of padding
// after the first 0.4 s. It succeeds if the padding arrives and the minimum round trip does not
// change.
class PathProbe {
 public:
  // Does nothing during a run, or during the backoff after one.
  void start_run(TimePoint now, ConnectionId connection);
  // These two ignore other connections. The first returns the round trip when a run succeeds.
  std::optional<Duration> handle_pong(TimePoint now, ConnectionId connection, TimePoint send_time);
  void handle_padding(ConnectionId connection) { padding_count_ += connection == connection_; }

  void send_ping(TimePoint now, Transport& transport);
  TimePoint get_next_ping_time() const { return next_ping_time_; }

 private:
  bool is_queue_possible() const;
  void end_run();

  ConnectionId connection_ = 0;  // 0 between runs.
  TimePoint start_time_;
  TimePoint next_ping_time_ = no_timeout;
  TimePoint next_run_time_ = TimePoint::min();
  Duration run_interval_{};
  std::vector<Duration> window_minima_;  // Of the round trips, by the send time of the ping.
  int padding_count_ = 0;
};

}  // namespace voxcast
