#pragma once

#include <cstddef>
#include <optional>

#include "core/time.h"

namespace voxcast {

// The congestion control of a download that its receiver drives. It keeps the queue on the path
// near a target, and tolerates random loss.
class TransferWindow {
 public:
  // round_trip_time is an estimate, or zero.
  explicit TransferWindow(Duration round_trip_time = {});

  // Returns when a request of size bytes may be sent, or no_timeout until bytes in flight arrive.
  TimePoint get_send_time(std::size_t in_flight_size) const;
  // Returns the bytes that one request should ask for at most.
  std::size_t get_request_size() const;
  void record_request(TimePoint now, std::size_t size);
  // Returns the pacing allowance of a request that is answered without data.
  void record_refusal(std::size_t size) { pacing_time_ -= get_pacing_duration(size); }
  // Call for the first fragment of an answer.
  void add_round_trip_time(Duration round_trip_time);
  // Call when a request ends. is_limited: requests are waiting for the window.
  void record_outcome(std::size_t received_size, std::size_t lost_size, bool is_limited);
  // Call when nothing has arrived for get_loss_timeout().
  void record_timeout();

  Duration get_loss_timeout() const;
  double get_size() const { return size_; }

 private:
  static constexpr double initial_size = 96e3;

  Duration get_pacing_interval() const;
  Duration get_pacing_duration(std::size_t size) const;

  double size_ = initial_size;
  bool is_in_slow_start_ = true;
  std::optional<Duration> min_round_trip_time_;
  Duration last_round_trip_time_{};
  Duration smoothed_round_trip_time_{};
  int timeout_count_ = 0;  // Since the last answer.
  TimePoint pacing_time_{Duration::min() / 2};
  double round_size_ = 0, round_lost_size_ = 0;
};

}  // namespace voxcast
