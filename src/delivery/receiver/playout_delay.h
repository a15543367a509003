#pragma once

#include <algorithm>
#include <optional>

#include "core/time.h"
#include "delivery/sample_window.h"

namespace voxcast {

// The playout delay lets frames be this late without a freeze or a loss of detail.
inline constexpr Duration max_playout_lateness = 40ms;

// Chooses the time from capture to playout: the median ready age of the last frames, plus a margin
// from the measured distribution of their lateness. All ages are measured from capture.
class PlayoutDelay {
 public:
  // Call when a base layer arrives, even one that is too late to decode.
  void add_base_arrival(TimePoint now, Duration age);
  // Call once per decoded frame, with the age at which its decode would have ended without a wait
  // for playout. The delay then moves toward its target, or toward max_delay if that is lower.
  void add_frame(Duration ready_age, Duration round_trip_time, Duration max_delay);
  // Call for a frame that arrives after a later one was decoded.
  void add_missed_frame(Duration ready_age) {
    period_max_age_ = std::max(period_max_age_, ready_age);
  }

  void set_min_delay(Duration min_delay) { min_delay_ = min_delay; }
  // Takes the relay's SessionStatus::frame_jitter.
  void set_relay_jitter(Duration jitter) { relay_jitter_ = jitter; }
  // Adds to the delay. Its changes do not count as lateness.
  void set_display_lead(Duration display_lead) { display_lead_ = display_lead; }

  // Returns nothing before the first base layer.
  std::optional<Duration> get_delay() const { return delay_; }

 private:
  void add_ready_age(Duration ready_age);
  Duration compute_target(Duration round_trip_time) const;

  SampleWindow<Duration, 31> ready_ages_;
  // The highest lateness in each period of half a second, so a burst of late frames counts once.
  // Lateness is the excess over the median of ready_ages_, so a heavier scene or a longer path
  // moves that median and leaves this distribution.
  SampleWindow<Duration, 128> peak_latenesses_;
  Duration period_max_age_ = Duration::min();
  int period_frame_count_ = 0;
  bool is_interrupted_ = false;          // See max_covered_lateness.
  std::optional<TimePoint> late_since_;  // Every base layer since then missed its playout time.
  Duration min_delay_{};
  Duration relay_jitter_{};
  Duration display_lead_{};
  std::optional<Duration> delay_;
};

}  // namespace voxcast
