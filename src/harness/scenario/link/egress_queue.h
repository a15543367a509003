#pragma once

#include <algorithm>
#include <optional>

#include "harness/scenario/link/emulated_link.h"

namespace voxcast {

// A node's network interface toward viewers: a tail-drop FIFO of limited rate.
class EgressQueue {
 public:
  // Absorbs one frame for every viewer sent at once, at full load, with a margin.
  static constexpr Duration max_queue_delay = 50ms;

  explicit EgressQueue(double configured_mbps)
      : configured_mbps_(configured_mbps), rate_mbps_(configured_mbps) {}

  void set_multiplier(std::optional<double> multiplier) {
    rate_mbps_ = configured_mbps_ * multiplier.value_or(1);
  }

  // Returns when the packet leaves, or nothing if it is dropped.
  std::optional<RunTime> enqueue_packet(RunTime now, std::size_t udp_payload_size) {
    const FractionalTime departure_time =
        std::max<FractionalTime>(drain_time_, now) +
        FractionalTime(8.0 * (udp_payload_size + udp_ipv4_header_size) / rate_mbps_);
    if (departure_time > now + max_queue_delay) return std::nullopt;
    drain_time_ = departure_time;
    return std::chrono::duration_cast<RunTime>(departure_time);
  }

 private:
  using FractionalTime = std::chrono::duration<double, std::micro>;

  double configured_mbps_;
  double rate_mbps_;
  FractionalTime drain_time_ = -infinite_run_time;
};

}  // namespace voxcast
