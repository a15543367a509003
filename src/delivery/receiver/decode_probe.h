#pragma once

#include <algorithm>

namespace voxcast {

// Small frames can take longer per point than large ones, so a slow decoder's measured rate may
// rule out a next layer that would fit. While such a decoder has time to spare, this overstates its
// rate. After an overload it waits, twice as long each time.
class DecodeProbe {
 public:
  // load is the frame's decode time as a fraction of the frame interval.
  void add_frame(double load, bool has_sliced_layer) {
    if (is_probing() && load > 1)
      required_frame_count_ =
          std::clamp(2 * required_frame_count_, min_backoff_frame_count, max_backoff_frame_count);
    // Slices raise the load in small steps, and need no probe.
    const bool needs_probe = !has_sliced_layer && load > min_load && load < max_load;
    frame_count_ = needs_probe ? std::min(frame_count_ + 1, required_frame_count_) : 0;
  }

  double get_rate_factor() const { return is_probing() ? probe_factor : 1; }

 private:
  // An unsliced layer about doubles the cost, so below min_load the next one fits anyway.
  static constexpr double min_load = 0.3;
  static constexpr double max_load = 0.85;
  static constexpr double probe_factor = 2;
  static constexpr int min_backoff_frame_count = 300;
  static constexpr int max_backoff_frame_count = 2400;

  bool is_probing() const { return frame_count_ == required_frame_count_; }

  int frame_count_ = 0;
  int required_frame_count_ = 15;
};

}  // namespace voxcast
