#include "client/session/relay_connection.h"

#include <algorithm>

namespace voxcast {
namespace {

// Covers several retries, so that packet loss alone does not make a relay look dead.
constexpr Duration response_timeout = 400ms;
// A longer run of lost pings is more than one lost probe.
constexpr Duration single_loss_duration = 40ms;
// The minimum round trip follows a lasting increase within about this many samples.
constexpr int min_round_trip_rise_divisor = 16;

}  // namespace

RelayConnection::RelayConnection(Transport& transport, TimePoint now, const KnownRelay& relay,
                                 TransportKind kind)
    : id_(transport.open_connection(now, relay.address, kind, Role::Relay)),
      transport_(transport),
      relay_(relay),
      kind_(kind),
      open_time_(now),
      unanswered_since_(now) {}

void RelayConnection::handle_connected(TimePoint now) {
  is_connected_ = true;
  unanswered_since_.reset();
  // A handshake takes at least two round trips, and seconds if it spans an outage or a suspension.
  round_trip_time_ = min_round_trip_time_ = std::min((now - open_time_) / 2, response_timeout);
}

void RelayConnection::send_request(TimePoint now, JoinRequest request, PayloadMode payload_mode,
                                   Duration delay) {
  request.request_id = ++request_id_;
  receiver_.reset();
  if (!request.is_standby) {
    activation_time_ = now;
    receiver_ = std::make_unique<MediaReceiver>(
        transport_, id_, static_cast<MediaChannel>(request_id_), payload_mode);
  }
  pending_request_ = std::move(request);
  is_accepted_ = false;
  newest_capture_time_ = previous_capture_time_ = ClusterTime::min();
  frame_count_ = 0;
  send_time_ = now;
  request_time_ = now + delay;
  send_due_messages(now, 0ms, 0ms);
}

bool RelayConnection::handle_response(TimePoint now, const JoinResponse& response) {
  if (!pending_request_ || response.request_id != request_id_) return false;
  pending_request_.reset();
  unanswered_since_.reset();
  is_accepted_ = !is_refusal(response.result);
  if (is_accepted_) {
    handle_status(response.status);
  } else {
    receiver_.reset();
  }
  if (response.clock) handle_pong(now, *response.clock);
  return true;
}

void RelayConnection::handle_pong(TimePoint now, const ClockSample& pong) {
  if (pong.request_send_time > now || pong.request_send_time < answered_ping_time_) return;
  if (pong.request_send_time > unanswered_since_.value_or(now) + single_loss_duration)
    recovery_time_ = now;
  unanswered_since_.reset();
  answered_ping_time_ = pong.request_send_time;
  round_trip_time_ = now - pong.request_send_time;
  if (pong_count_++ == 0 || round_trip_time_ < min_round_trip_time_) {
    min_round_trip_time_ = round_trip_time_;
  } else {
    // A sample from behind a deep queue counts as twice the minimum.
    const Duration excess = std::min(round_trip_time_ - min_round_trip_time_, min_round_trip_time_);
    min_round_trip_time_ += excess / min_round_trip_rise_divisor;
  }
}

void RelayConnection::handle_status(const SessionStatus& status) {
  if (status.sequence_number >= status_.sequence_number) status_ = status;
}

void RelayConnection::set_identity(const RelayContact& contact) {
  relay_.name = contact.name;
  relay_.region = contact.region;
}

bool RelayConnection::add_frame(ClusterTime capture_time) {
  if (capture_time <= newest_capture_time_) return false;
  previous_capture_time_ = std::exchange(newest_capture_time_, capture_time);
  ++frame_count_;
  return true;
}

TimePoint RelayConnection::send_due_messages(TimePoint now, Duration ping_interval,
                                             Duration retry_interval) {
  if (!pending_request_ && !is_accepted_) return no_timeout;
  if (is_request_delayed(now)) return request_time_;
  const bool is_waiting = pending_request_ || unanswered_since_;
  const TimePoint due_time = send_time_ + (is_waiting ? retry_interval : ping_interval);
  // A delayed request is first sent at request_time_, even if retry_interval is longer.
  if (now < due_time && send_time_ >= request_time_) return due_time;
  if (pending_request_) {
    pending_request_->send_time = now;
    send_control_message(transport_, id_, *pending_request_);
  } else {
    send_control_message(transport_, id_, ClockPing{now});
  }
  send_time_ = now;
  if (!unanswered_since_) unanswered_since_ = now;
  return now + retry_interval;
}

Duration RelayConnection::get_unanswered_duration(TimePoint now) const {
  return now - unanswered_since_.value_or(now);
}

bool RelayConnection::is_responsive(TimePoint now) const {
  return get_unanswered_duration(now) <
         response_timeout + std::min(round_trip_time_, response_timeout);
}

bool RelayConnection::is_suspect(TimePoint now) const {
  // A first ping that spans a suspension inflates min_round_trip_time_ by seconds.
  return get_unanswered_duration(now) >=
         response_timeout / 2 + std::min(min_round_trip_time_, response_timeout);
}

bool RelayConnection::reports_no_media(TimePoint now) const {
  return is_accepted_ && is_responsive(now) &&
         (!status_.is_media_allowed || status_.is_source_idle);
}

}  // namespace voxcast
