#pragma once

#include <optional>

#include "delivery/sender/link_state.h"

namespace voxcast {

// A download slows down only after a loss, so it keeps a queue beyond the frames' deadline however
// little the stream sends. This decides when a burst of padding overflows that buffer, as the slow
// start of another download would. The download then halves its window, and its queue.
class OverflowPolicy {
 public:
  // Call once for each frame. max_delay is that of Backlog, and spare_rate is what padding may use
  // on average. Returns the packets of padding to send.
  std::uint32_t poll_padding_count(TimePoint now, const LinkState& link, Duration max_delay,
                                   double spare_rate);

 private:
  static constexpr Duration min_burst_interval = 2s;

  struct DelaySample {
    TimePoint time;
    Duration delay;
  };

  std::optional<DelaySample> steady_start_;  // Since then, the queue has only grown slowly.
  std::optional<TimePoint> poll_time_;
  // Smoothed. The stream's rate counts as 0 while it is a small part of the link's capacity.
  double dominant_rate_ = 0, peak_dominant_rate_ = 0;
  Duration peak_max_delay_{};
  TimePoint next_burst_time_ = TimePoint::min();
  Duration burst_interval_ = min_burst_interval;
  Duration burst_delay_{};  // The standing_delay at the last burst.
};

}  // namespace voxcast
