#pragma once

#include <cstdint>
#include <limits>
#include <optional>

#include "core/time.h"
#include "delivery/ring_buffer.h"
#include "delivery/sample_window.h"
#include "delivery/sender/delay_estimator.h"
#include "delivery/sender/wire_rate.h"
#include "delivery/wire/media_feedback.h"

namespace voxcast {

// Estimates a path's capacity and delay from receive timestamps. The packets of a block leave
// faster than the bottleneck forwards them, so the rate at which such a train arrives is the
// bottleneck's, however little of it the stream uses. Rates are in wire bytes per second.
class LinkEstimator {
 public:
  // Raises the capacity that is assumed before the first train.
  void set_initial_capacity(double capacity) {
    capacity_ = recent_capacity_ = safe_capacity_ = std::max(capacity_, capacity);
  }
  // Call in sequence order. Packets with the same train_id were sent without an idle time.
  void add_arrival(const PacketArrival& arrival, TimePoint send_time, std::uint32_t train_id);
  // Call after the arrivals of one feedback message.
  void update_estimates(Duration round_trip_time, std::uint32_t packet_interval_ns);

  const DelayEstimator& get_delays() const { return delays_; }

  bool has_capacity_sample() const { return !trains_.empty(); }
  // The median over recent trains: jitter, which stretches or compresses a train, cancels out.
  double get_capacity() const { return capacity_; }
  // The rate at which the bottleneck forwards adjacent packets. It exceeds get_capacity() if other
  // flows' packets fall inside the trains.
  double get_line_rate() const { return compute_line_rate(capacity_); }
  // The mean over the last few trains, at most get_capacity(): noisy, but quick to show a drop.
  double get_recent_capacity() const { return recent_capacity_; }

  // What the link can carry during the next frame: the recent capacity, less a decline in progress.
  double get_safe_capacity() const { return safe_capacity_; }

  // Returns the fraction of the line rate that this stream has recently received.
  double get_busy_fraction() const;
  // True if this stream alone fills the link, so that any queue is its own.
  bool is_sole_flow() const;

 private:
  struct Train {
    std::uint32_t id = 0;
    double size = 0;
    double seconds = 0;
    TimePoint send_time;
    Duration end_receive_time{};
    std::uint32_t end_received_size = 0;
  };

  void update_forecast(std::uint32_t packet_interval_ns);
  double compute_line_rate(double capacity) const;
  double compute_receive_rate(Duration window) const;
  double compute_compression() const;
  double compute_median_capacity() const;
  double compute_mean_capacity() const;

  // Below the slowest link that the product is designed for; the first feedback replaces it.
  double capacity_ = to_bytes_per_second(4);
  double recent_capacity_ = capacity_;
  double safe_capacity_ = capacity_;
  double last_mean_capacity_ = 0;
  double compression_ = 0;       // Smoothed; see compute_compression().
  double instant_capacity_ = 0;  // From the last packet interval that was reported.
  Duration instant_capacity_time_{};
  double forecast_capacity_ = std::numeric_limits<double>::infinity();
  SampleWindow<double, 7> line_rates_;
  RingBuffer<Train> trains_;
  PacketArrival last_arrival_;
  std::optional<std::uint32_t> last_train_id_;
  Duration receive_time_{};  // last_arrival_.receive_time_us without wraparound.
  DelayEstimator delays_;
};

}  // namespace voxcast
