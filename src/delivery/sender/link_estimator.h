#pragma once

#include <cstdint>

#include "delivery/ring_buffer.h"
#include "delivery/sample_window.h"
#include "delivery/sender/capacity_forecast.h"
#include "delivery/sender/link_state.h"

namespace voxcast {

struct AcknowledgedPacket {
  TimePoint send_time;
  std::uint32_t receive_time_us = 0;  // On the receiver's clock. Wraps.
  std::uint32_t train_id = 0;         // Equal for packets that left faster than the link's rate.
  std::uint64_t sent_size = 0;        // Wire bytes so far, with this packet.
  std::uint64_t delivered_size = 0;   // The part of sent_size that arrived.
};

// Derives a LinkState from receive timestamps. The packets of a block leave faster than the
// bottleneck forwards them, so such a train arrives at the bottleneck's rate, however little of the
// link the stream uses.
class LinkEstimator {
 public:
  // Call in sequence order.
  void add_packet(const AcknowledgedPacket& packet);
  // Call after the packets of one feedback message, if it had any.
  void update_state(Duration round_trip_time, std::uint32_t packet_interval_ns);
  // Call after each feedback message, with the connection's totals.
  void update_loss(std::uint64_t reported_packet_count, std::uint64_t lost_packet_count);

  const LinkState& get_state() const { return state_; }
  void prefetch_history() const { intervals_.prefetch_ends(intervals_.size()); }

 private:
  static constexpr std::size_t loss_sample_count = 5;

  // The packets of about one frame.
  struct Interval {
    AcknowledgedPacket first_packet;
    Duration receive_time{};      // Of first_packet, without wraparound.
    Duration min_transit_time{};  // Includes the offset between the two clocks.
    double train_size = 0;
    double train_seconds = 0;
  };

  std::uint64_t find_window_start(Duration window) const;
  Duration find_min_delay(std::uint64_t first_index) const;
  void update_capacity();
  void update_rates(std::uint64_t first_index);
  void update_forecast();
  void update_safe_capacity(std::uint32_t packet_interval_ns);

  LinkState state_;
  CapacityForecast forecast_;
  RingBuffer<Interval> intervals_;
  AcknowledgedPacket last_packet_;
  Duration receive_time_{};  // Of last_packet_, without wraparound.
  Duration min_transit_time_{};
  Duration min_round_trip_time_ = Duration::max();
  double packet_rate_ = max_link_capacity;  // From the last packet interval.
  double recent_decline_ = 0;               // A decaying sum of its relative declines.
  double forecast_rate_ = max_link_capacity;
  Duration packet_rate_time_{};
  std::uint64_t reported_packet_count_ = 0;  // These three are of the last loss sample.
  std::uint64_t lost_packet_count_ = 0;
  TimePoint loss_sample_time_;
  SampleWindow<double, loss_sample_count> loss_fractions_;
};

}  // namespace voxcast
