#pragma once

#include <optional>

#include "core/time.h"
#include "delivery/sample_window.h"

namespace voxcast {

enum class Liveness : std::uint8_t {
  Alive,
  Suspect,  // An answer is overdue and nothing else arrives. The access link may be the cause.
  Dead,     // Other relays have answered much later requests.
};

// What a viewer's sessions together show about its access link.
struct AccessLinkState {
  Duration jitter_margin{};
  TimePoint answered_send_time =
      TimePoint::min();                        // Of the newest request that any relay answered.
  TimePoint recovery_time = TimePoint::min();  // The end of the last time without an Alive session.
  // By how much the newest answer exceeded its path's round trip; zero once as long has passed.
  Duration queue_delay{};
  Duration last_queue_delay{};    // The same, until the next answer.
  int pending_request_count = 0;  // Sessions that repeat an unanswered JoinRequest.

  static constexpr Duration max_queue_delay = 150ms;

  // Handshakes and probes would then lengthen the queue of a slow uplink until no answer is timely.
  bool is_congested() const { return queue_delay > max_queue_delay; }
  bool was_congested() const { return last_queue_delay > max_queue_delay; }
};

// No relay at a longer round trip has frames that can be displayed.
inline constexpr Duration max_round_trip_time = 500ms;

// Judges one relay by its answers to pings and requests, and measures their round trip.
class FailureDetector {
 public:
  explicit FailureDetector(const AccessLinkState& link) : link_(link) {}

  // round_trip_time is the estimate until the first sample.
  void record_handshake(TimePoint now, Duration round_trip_time);
  void record_request(TimePoint now) { request_time_ = request_time_.value_or(now); }
  // A refusal has no send_time.
  void record_answer(TimePoint now, std::optional<TimePoint> send_time);
  // For the round trip of a refusal, which is no answer with a status.
  void set_last_round_trip_time(Duration round_trip_time) {
    last_round_trip_time_ = std::min(round_trip_time, max_round_trip_time);
  }
  void record_media(TimePoint now) { receive_time_ = now; }
  // A base-only relay answers few pings, and sends in bursts.
  void set_base_only(bool is_base_only) { is_base_only_ = is_base_only; }

  Liveness get_liveness(TimePoint now) const;
  // Both return no_timeout while no request is unanswered.
  TimePoint get_answer_deadline() const;
  TimePoint get_suspect_time() const;

  TimePoint get_receive_time() const { return receive_time_; }
  TimePoint get_answered_send_time() const { return answered_send_time_; }
  TimePoint get_answer_time() const { return answer_time_; }  // Of that request.
  Duration get_last_round_trip_time() const { return last_round_trip_time_; }
  // Of the last few seconds.
  Duration get_min_round_trip_time() const;

 private:
  const AccessLinkState& link_;
  TimePoint receive_time_ = TimePoint::min();
  std::optional<TimePoint> request_time_;  // Of the first request since the last answer.
  TimePoint answered_send_time_ = TimePoint::min();
  TimePoint answer_time_ = TimePoint::min();
  Duration last_round_trip_time_{};
  SampleWindow<Duration, 16> round_trip_times_;
  bool is_base_only_ = false;
};

// Assumed for a region or a session without a sample.
inline constexpr Duration unmeasured_round_trip_time = 150ms;
// Beyond the round trip, for a ping, a request or a flight of a handshake. It covers several
// retries, so that packet loss alone does not exceed it.
inline constexpr Duration answer_timeout = 400ms;

}  // namespace voxcast
