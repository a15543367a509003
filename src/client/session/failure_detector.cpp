#include "client/session/failure_detector.h"

#include <algorithm>

namespace voxcast {
namespace {

// A relay that has just lost most of its CPU needs this long to drain its input queue.
constexpr Duration base_only_dead_timeout = 2500ms;
// Jitter is heavy-tailed, so a gap between two messages may be several times the jitter margin.
constexpr int message_gap_factor = 4;
// A relay that is starved of CPU sends in bursts, with shorter gaps than this.
constexpr Duration base_only_message_gap = 550ms;

}  // namespace

void FailureDetector::record_handshake(TimePoint now, Duration round_trip_time) {
  receive_time_ = now;
  // A slower handshake has probably waited for a retransmission, or spanned a suspension.
  last_round_trip_time_ = std::min(round_trip_time, unmeasured_round_trip_time);
}

void FailureDetector::record_answer(TimePoint now, std::optional<TimePoint> send_time) {
  receive_time_ = now;
  request_time_.reset();
  if (send_time < answered_send_time_ || send_time > now) return;
  answered_send_time_ = *send_time;
  answer_time_ = now;
  last_round_trip_time_ = std::min(now - *send_time, max_round_trip_time);
  round_trip_times_.add_sample(last_round_trip_time_);
}

Liveness FailureDetector::get_liveness(TimePoint now) const {
  if (!request_time_) return Liveness::Alive;
  const Duration timeout = is_base_only_ ? base_only_dead_timeout : answer_timeout;
  if (link_.answered_send_time >=
      std::max(*request_time_, link_.recovery_time) + last_round_trip_time_ + timeout) {
    return Liveness::Dead;
  }
  return now >= get_suspect_time() ? Liveness::Suspect : Liveness::Alive;
}

TimePoint FailureDetector::get_answer_deadline() const {
  return request_time_ ? *request_time_ + last_round_trip_time_ + link_.jitter_margin : no_timeout;
}

TimePoint FailureDetector::get_suspect_time() const {
  const Duration max_gap =
      is_base_only_ ? base_only_message_gap : message_gap_factor * link_.jitter_margin;
  return std::max(get_answer_deadline(), receive_time_ + max_gap);
}

Duration FailureDetector::get_min_round_trip_time() const {
  return round_trip_times_.size() > 0 ? round_trip_times_.get_quantile(0) : last_round_trip_time_;
}

}  // namespace voxcast
