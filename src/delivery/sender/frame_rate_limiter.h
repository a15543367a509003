#pragma once

#include <optional>

#include "core/time.h"

namespace voxcast {

// Lowers a viewer's frame rate while base layers alone would keep a queue beyond their deadline.
//
// Such a queue looks like a download's, against which skipping frames does not help. So the limit
// starts only after a second in which every frame was late, and lasts only if the queue then
// drains.
class FrameRateLimiter {
 public:
  // Call after each feedback message. A frame that waits for longer than max_delay is late.
  void update_limit(TimePoint now, Duration standing_delay, Duration max_delay);
  // Call once for each frame. The limit ends while no feedback arrives. The shares are what the
  // stream receives and what its base layers need, over the link's capacity.
  void count_frame(Duration frame_interval, double received_share, double base_share);
  // The limit on the rate with detail, as a multiple of the base layers' rate. May be infinite.
  double get_max_rate_factor() const;
  // The fraction of the frames that may be sent.
  double get_max_fraction() const;

 private:
  enum class State { Inactive, Draining, Regulating };

  State state_ = State::Inactive;
  double delay_ratio_ = 0;      // standing_delay over max_delay.
  double min_delay_ratio_ = 0;  // Since the queue began to drain.
  std::optional<TimePoint> late_start_time_;
  TimePoint end_time_;                      // Of a state other than Inactive.
  Duration feedback_age_{};                 // The sum of the frame intervals since the last update.
  double mean_share_ = 0, peak_share_ = 0;  // Of received_share.
  // The estimate of the capacity may be far too high between two packet trains.
  double peak_base_share_ = 0;
  TimePoint queue_time_;       // Of the last update with a queue.
  Duration empty_duration_{};  // From queue_time_ to the last update.
};

}  // namespace voxcast
