#pragma once

#include "transport/connection_limits.h"

namespace voxcast {

// Limits the handshakes that a server starts without a cookie. Their source addresses may be forged
// until they complete, so a flood of hellos uses up the budget, and clients then need a cookie.
class UnvalidatedHandshakeBudget {
 public:
  // For each transport_handshake_timeout. It covers 1,000 handshakes a second at a round trip of
  // 128 ms, and costs 26 signatures a second under a flood.
  static constexpr int max_handshake_count = 128;

  bool acquire_slot(TimePoint now) {
    if (now >= period_end_time_) {
      period_end_time_ = now + transport_handshake_timeout;
      handshake_count_ = 0;
    }
    if (handshake_count_ == max_handshake_count) return false;
    ++handshake_count_;
    return true;
  }
  // Call when a handshake that acquired a slot completes.
  void release_slot() { handshake_count_ = std::max(handshake_count_ - 1, 0); }

 private:
  TimePoint period_end_time_ = TimePoint::min();
  int handshake_count_ = 0;
};

}  // namespace voxcast
