#include "harness/scenario/check/eviction_detector.h"

#include "protocol/viewer_messages.h"

namespace voxcast {
namespace {

// A connection that closes later than this after its last media has timed out, as when its relay is
// down.
constexpr Duration max_explicit_close_delay = 500ms;

}  // namespace

void EvictionDetector::handle_message(RunTime now, ConnectionId connection, ByteSpan message) {
  if (is_media_message(get_message_type(message))) {
    media_connection_ = connection;
    media_time_ = now;
  } else if (const auto pong = parse_message<ClockPong>(message)) {
    if (connection != media_connection_ || !admitted_connections_.contains(connection)) return;
    if (pong->status.newest_capture_time) return;
  } else if (const auto response = parse_message<JoinResponse>(message); !response) {
    return;
  } else if (response->result != JoinResult::Admitted) {
    admitted_connections_.erase(connection);
    // A relay that is starting or draining counts as down.
    if (is_refusal(response->result) && response->result != JoinResult::Unavailable)
      record_rejection(now);
    return;
  } else {
    admitted_connections_.insert(connection);
  }
  is_admitted_ = true;
  eviction_time_ = get_eviction_time(now);
  rejection_time_.reset();
}

void EvictionDetector::handle_closed(RunTime now, ConnectionId connection) {
  admitted_connections_.erase(connection);
  if (connection == media_connection_ && now - media_time_ <= max_explicit_close_delay)
    record_rejection(now);
}

void EvictionDetector::handle_resume(RunTime now) {
  resume_time_ = now;
  rejection_time_.reset();
}

std::optional<RunTime> EvictionDetector::get_eviction_time(RunTime now) const {
  const bool has_expired = rejection_time_ && now - *rejection_time_ > max_readmission_delay;
  return !eviction_time_ && has_expired ? rejection_time_ : eviction_time_;
}

void EvictionDetector::record_rejection(RunTime now) {
  if (is_admitted_ && !rejection_time_ && now != resume_time_) rejection_time_ = now;
}

}  // namespace voxcast
