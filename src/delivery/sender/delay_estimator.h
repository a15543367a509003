#pragma once

#include <optional>

#include "core/time.h"
#include "delivery/ring_buffer.h"

namespace voxcast {

// Separates a path's one-way delay into jitter, a standing queue and a lasting part. Delays exclude
// the path's minimum, so the offset between the two clocks cancels out.
class DelayEstimator {
 public:
  // Call in sequence order. receive_time is on the receiver's clock.
  void add_packet(TimePoint send_time, Duration receive_time);
  // Call after the packets of one feedback message. jitter raises the threshold of a queue.
  void update_estimates(Duration round_trip_time, Duration jitter);

  Duration get_min_round_trip_time() const {
    return min_round_trip_time_.value_or(round_trip_time_);
  }
  Duration get_round_trip_time() const { return round_trip_time_; }  // The last sample.

  Duration get_last_delay() const { return last_sample_.transit_time - min_transit_time_; }
  // The minimum of the last few frames.
  Duration get_recent_delay() const { return recent_delay_; }
  // The delay that has lasted longer than jitter does.
  Duration get_standing_delay() const { return standing_delay_; }
  // The delay that has lasted although the sender backs off from queues. It belongs to a longer
  // route or to another flow, so sending less would not remove it.
  Duration get_path_delay() const { return path_delay_; }
  // The part of the path delay that the return path has gained too: a longer route, not a queue.
  Duration get_route_delay() const { return route_delay_; }
  // A standing delay above this is a queue; below, it may be jitter.
  Duration get_queue_threshold() const { return queue_threshold_; }

  // True while the delay falls quickly.
  bool is_queue_draining() const;
  // True if the last packet was sent while the link was stalled or the receiver suspended. Such a
  // backlog is no sign of congestion.
  bool is_in_backlog() const { return last_sample_.send_time < backlog_end_time_; }

 private:
  struct TransitSample {
    TimePoint send_time;
    Duration transit_time{};  // Includes the offset between the two clocks.

    TimePoint get_receive_time() const { return send_time + transit_time; }
  };

  // Returns the minimum delay of the packets received within window of the last one, and the
  // interval before. In receive time, a jitter spike is an instant, while a growing queue soon
  // fills a window.
  Duration find_min_delay(Duration window) const;

  RingBuffer<TransitSample> history_;  // The minimum of each recent interval of send time.
  TransitSample last_sample_;
  Duration min_transit_time_{};
  TimePoint backlog_end_time_ = TimePoint::min();
  Duration recent_delay_{};
  Duration standing_delay_{};
  Duration path_delay_{};
  Duration route_delay_{};
  Duration queue_threshold_{};
  Duration round_trip_time_ = 100ms;
  std::optional<Duration> min_round_trip_time_;
};

}  // namespace voxcast
