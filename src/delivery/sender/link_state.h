#pragma once

#include "delivery/sender/wire_rate.h"

namespace voxcast {

inline constexpr double max_link_capacity = to_bytes_per_second(2000);
// The trains of a faster link are too short to measure, and no stream needs more.
inline constexpr double max_measurable_capacity = to_bytes_per_second(200);
// A stream uses at most this fraction of the capacity. The headroom absorbs frame size variation.
inline constexpr double max_link_share = 0.85;
// For this long, a lost frame or a fall of the capacity predicts further ones.
inline constexpr Duration link_memory = 10s;
// Below this rate detail matters most, so a decline is not extrapolated and parity is reduced.
inline constexpr double min_forecast_rate = to_bytes_per_second(8);

// Congestion rises from 0 at either threshold to 1 at twice the threshold. A faster stream has a
// lower threshold for the queue, so it yields first.
inline constexpr Duration min_queue_threshold = 8ms;
inline constexpr double tolerated_queue_size = 6000;
inline constexpr double congestion_loss_threshold = 0.085;

inline double compute_rate(double size, double seconds) {
  return std::clamp(size / std::max(seconds, 1e-9), 1.0, max_link_capacity);
}

inline double compute_queue_congestion(Duration queue_delay, double rate) {
  const double threshold_seconds = to_seconds(min_queue_threshold) + tolerated_queue_size / rate;
  return std::clamp(to_seconds(queue_delay) / threshold_seconds - 1, 0.0, 1.0);
}

inline double compute_loss_congestion(double loss_fraction) {
  return std::clamp(loss_fraction / congestion_loss_threshold - 1, 0.0, 1.0);
}

// What feedback shows of a path. Rates are in wire bytes per second. Delays are one-way and exclude
// the path's minimum, so the offset between the two clocks cancels out.
struct LinkState {
  // The median rate of the recent packet trains, in which jitter cancels out.
  double capacity = max_link_capacity;
  // What the link can carry during the next frame: capacity, less a decline in progress.
  double safe_capacity = max_link_capacity;
  // See CapacityForecast. Both equal capacity unless that varies.
  double sustainable_rate = max_link_capacity;
  double low_rate = max_link_capacity;

  // These four cover the same packets: those of the last few frames that arrived.
  double train_rate = max_link_capacity;
  double send_rate = 0;
  double receive_rate = 0;
  Duration standing_delay{};  // Their minimum, which jitter hardly raises.

  // The delay that has outlasted every viewer's response to it: a download's queue or a longer
  // route.
  Duration persistent_delay{};
  Duration last_delay{};
  Duration last_queue_delay{};  // The part of last_delay that jitter does not explain.
  Duration jitter{};
  // The fraction of packets that frame after frame has lost, as random loss does not.
  double standing_loss = 0;
  Duration round_trip_time = 100ms;
  Duration min_round_trip_time = round_trip_time;

  // Jitter is heavy-tailed: about one packet in a hundred is later than three times its estimate,
  // and hardly any than nine times. A slow stream often shares its link, and has little detail to
  // lose before a frame.
  Duration get_jitter_peak() const { return (send_rate > min_forecast_rate ? 3 : 9) * jitter; }
};

}  // namespace voxcast
