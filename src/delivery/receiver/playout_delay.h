#pragma once

#include <optional>

#include "core/time.h"
#include "delivery/sample_window.h"

namespace voxcast {

// A frame that waits for a repair may be displayed this long after its playout time. The picture
// then stays within 40 ms of the audio, and the frame interval under 100 ms.
inline constexpr Duration max_playout_lateness = 40ms;

// Chooses the time from capture to playout: as short as the link's jitter and repairs allow. All
// ages are measured from capture.
class PlayoutDelay {
 public:
  // Call when a base layer arrives, even one that is too late to decode.
  void add_base_arrival(TimePoint now, Duration age);
  // Call once per decoded frame, with the age at which all its layers could have been decoded,
  // and the time that its detail took to arrive.
  void add_frame(Duration ready_age, Duration transfer_time, Duration round_trip_time,
                 Duration max_delay);

  // Call when a frame is decoded before all its layers have arrived.
  void add_missed_deadline();

  void set_min_delay(Duration min_delay) { min_delay_ = min_delay; }
  // Adds to the delay. Its changes do not count as jitter.
  void set_display_lead(Duration display_lead) { display_lead_ = display_lead; }

  // Returns nothing before the first base layer.
  std::optional<Duration> get_delay() const { return delay_; }

 private:
  static constexpr std::size_t window_frame_count = 256;

  Duration compute_target(Duration round_trip_time) const;

  SampleWindow<float, window_frame_count> base_ages_ms_;
  SampleWindow<float, window_frame_count> base_age_changes_ms_;  // Absolute, from frame to frame.
  Duration last_base_age_{};
  SampleWindow<float, 64> ready_ages_ms_;
  SampleWindow<float, 64> transfer_times_ms_;
  double extra_margin_ms_ = 0;
  int frames_since_miss_ = 0;
  std::optional<TimePoint> late_since_;  // Every base layer since then missed its playout time.
  Duration min_delay_{};
  Duration display_lead_{};
  std::optional<Duration> delay_;
};

}  // namespace voxcast
