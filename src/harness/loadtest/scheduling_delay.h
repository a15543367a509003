#pragma once

#include <cstdint>
#include <vector>

#include "core/time.h"

namespace voxcast {

// A run whose p99 scheduling delay exceeds this is invalid.
inline constexpr Duration max_scheduling_delay = 5ms;

class DelayHistogram {
 public:
  void add_sample(Duration delay);
  void add_histogram(const DelayHistogram& other);
  // Rounds up to the bucket width; 0 without samples. fraction is in (0, 1].
  Duration get_percentile(double fraction) const;

 private:
  static constexpr Duration bucket_width = 50us;
  static constexpr std::size_t bucket_count = 1s / bucket_width;

  std::vector<std::uint64_t> counts_ = std::vector<std::uint64_t>(bucket_count);
};

// Measures how late a thread runs a periodic tick. Each tick that a stall skipped counts with its
// own delay, so a long stall weighs in proportion to its length.
class TickTimer {
 public:
  TickTimer(TimePoint first_tick_time, Duration interval)
      : next_tick_time_(first_tick_time), interval_(interval) {}

  void handle_tick(TimePoint now) {
    for (; next_tick_time_ <= now; next_tick_time_ += interval_) {
      delays_.add_sample(now - next_tick_time_);
    }
  }

  TimePoint get_next_tick_time() const { return next_tick_time_; }
  const DelayHistogram& get_delays() const { return delays_; }

 private:
  TimePoint next_tick_time_;
  Duration interval_;
  DelayHistogram delays_;
};

}  // namespace voxcast
