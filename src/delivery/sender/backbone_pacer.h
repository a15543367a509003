#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "core/time.h"
#include "delivery/sender/link_state.h"

namespace voxcast {

// Chooses the rate at which a backbone sender spreads a frame. The fast rate saves about 3 ms at
// each hop, but may overflow a switch or the receiver's socket buffer, so it needs a lossless path.
class BackbonePacer {
 public:
  static constexpr double slow_rate = to_bytes_per_second(1000);
  static constexpr double fast_rate = to_bytes_per_second(4000);

  // Call for each feedback, with the sender's total.
  void update_rate(TimePoint now, std::uint64_t lost_packet_count) {
    const bool has_loss = std::exchange(lost_packet_count_, lost_packet_count) != lost_packet_count;
    if (has_loss && is_fast_) lossless_duration_ = std::min(4 * lossless_duration_, max_backoff);
    if (has_loss || fast_time_ == no_timeout) fast_time_ = now + lossless_duration_;
    is_fast_ = now >= fast_time_;
  }

  double get_rate() const { return is_fast_ ? fast_rate : slow_rate; }

 private:
  static constexpr Duration max_backoff = 10min;

  Duration lossless_duration_ = 2s;  // That the fast rate requires. It grows with each failure.
  TimePoint fast_time_ = no_timeout;
  std::uint64_t lost_packet_count_ = 0;
  bool is_fast_ = false;
};

}  // namespace voxcast
