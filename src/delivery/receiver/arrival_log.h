#pragma once

#include <vector>

#include "delivery/sample_window.h"
#include "delivery/wire/media_feedback.h"

namespace voxcast {

// Records which packets of a channel arrived and when, until feedback reports them.
class ArrivalLog {
 public:
  // Returns the latest time for the feedback that reports this packet.
  TimePoint add_packet(TimePoint now, const MediaPacket& packet);
  // Sets the arrivals, gaps and delay. Returns when a gap is next due, or no_timeout.
  TimePoint fill_feedback(TimePoint now, MediaFeedback& feedback);
  // If true, fill_feedback() must precede the next add_packet().
  bool is_full() const { return arrivals_.size() == max_feedback_arrival_count; }

 private:
  struct Gap {
    SequenceGap range;
    TimePoint report_time;
  };

  bool is_feedback_deferred() const;
  bool has_link_slowed() const;
  std::uint32_t compute_packet_interval_ns() const;
  void remove_from_gap(std::uint32_t sequence_number);

  std::uint32_t next_sequence_number_ = initial_sequence_number;
  std::uint32_t received_size_ = 0;
  std::uint32_t reported_size_ = 0;  // received_size_ at the last feedback.
  int feedback_count_ = 0;           // Since the stream was last unsteady; saturates.
  std::uint16_t run_block_id_ = 0;
  bool is_run_end_recorded_ = false;  // arrivals_.back() ends the current run and may be replaced.
  TimePoint first_arrival_time_;      // Of arrivals_.
  TimePoint last_arrival_time_;
  std::array<Duration, 12> packet_intervals_{};  // The most recent ones, as a ring.
  std::size_t packet_interval_count_ = 0;        // Since the last report of their mean.
  SampleWindow<std::uint32_t, 4> reported_intervals_ns_;
  TimePoint reordering_expiry_time_ = TimePoint::min();
  std::vector<PacketArrival> arrivals_;
  std::vector<Gap> gaps_;
};

}  // namespace voxcast
