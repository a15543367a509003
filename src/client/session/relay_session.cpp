#include "client/session/relay_session.h"

#include <algorithm>

#include "core/display_timing.h"

namespace voxcast {
namespace {

constexpr Duration standby_ping_interval = viewer_keepalive_interval * 3 / 4;
// One lost probe must leave a failover within 250 ms; a long outage needs only a few probes.
constexpr Duration min_probe_interval = 25ms;
constexpr Duration max_probe_interval = 250ms;
// Probes back off slowly, because a loss burst drops a number of packets however far apart they
// are.
constexpr int probe_backoff_divisor = 8;
// A request is five times the size of a ping. Many sessions together repeat about one in this time,
// which is a sixth of an uplink of 0.3 Mbit/s; see journal/marginal-seeds.md.
constexpr Duration shared_request_interval = 60ms;
// A relay reports when it regains frames, so its probes only cover the loss of that report. Faster
// ones to all sessions of a SourceSearch would queue in a slow uplink.
constexpr Duration sourceless_probe_interval = 750ms;

}  // namespace

RelaySession::RelaySession(TimePoint now, Transport& transport, const AccessLinkState& link,
                           const KnownRelay& known_relay, TransportKind kind,
                           const HandshakeClaim& claim)
    : relay(known_relay),
      id_(transport.open_relay_connection(now, relay.get_address(kind), kind, claim)),
      detector_(link),
      link_(link),
      transport_(transport),
      kind_(kind),
      open_time_(now),
      state_time_(now) {}

void RelaySession::handle_connected(TimePoint now) {
  state_ = SessionState::Idle;
  const int round_trip_count = transport_.get_handshake_round_trip_count(kind_);
  detector_.record_handshake(now, (now - open_time_) / round_trip_count);
  // A count above 2 is only typical. A refusal corrects too high a result, but nothing a low one.
  shortest_round_trip_time_ = (now - open_time_) / std::min(round_trip_count, 2);
}

void RelaySession::send_request(TimePoint now, SessionState state, JoinRequest request,
                                PayloadMode mode) {
  cancel_request(TimePoint::min());
  request.request_id = request_.request_id + 1;
  request.round_trip_time = shortest_round_trip_time_;
  request_ = std::move(request);
  if (!request_.is_standby) {
    receiver_ = std::make_unique<MediaReceiver>(
        transport_, id_, static_cast<MediaChannel>(request_.request_id), mode);
  }
  state_ = state;
  state_time_ = now;
  is_request_pending_ = true;
  send_request_or_ping(now);
}

void RelaySession::promote_trial(TimePoint now) {
  state_ = SessionState::Primary;
  state_time_ = now;
  is_request_pending_ = std::exchange(request_.is_trial, false);
  if (is_request_pending_) send_request_or_ping(now);
}

void RelaySession::cancel_request(TimePoint retry_time) {
  state_ = std::min(state_, SessionState::Idle);
  relay.retry_time = retry_time;
  receiver_.reset();
  is_request_pending_ = has_timely_frame_ = false;
  newest_capture_time_ = previous_capture_time_ = ClusterTime::min();
}

bool RelaySession::handle_response(TimePoint now, const JoinResponse& response) {
  if (!is_request_pending_ || response.request_id != request_.request_id) return false;
  // A promotion has the identifier of its trial.
  if (response.clock && response.clock->request_send_time < state_time_) return false;
  // A starting relay decides each copy of a request again, so the first one after its start
  // succeeds.
  if (response.result == JoinResult::Unavailable &&
      response.retry_delay <= max_startup_retry_delay && !request_.resume_token.empty()) {
    return false;
  }
  is_request_pending_ = false;
  state_time_ = now;
  if (response.clock) {
    handle_pong(now, {*response.clock, response.status});
  } else {
    detector_.record_answer(now, std::nullopt);
  }
  return true;
}

bool RelaySession::correct_round_trip_time(TimePoint now, const DistanceRefusal& refusal) {
  const Duration round_trip_time = std::max(now - refusal.request_send_time, 0us);
  detector_.set_last_round_trip_time(round_trip_time);
  if (round_trip_time >= shortest_round_trip_time_) return false;
  shortest_round_trip_time_ = round_trip_time;
  return refusal.provable_frame_age <= get_max_ready_age(round_trip_time);
}

void RelaySession::handle_pong(TimePoint now, const ClockPong& pong) {
  detector_.record_answer(now, pong.clock.request_send_time);
  handle_status(pong.status);
}

void RelaySession::handle_status(const SessionStatus& status) {
  if (status.sequence_number >= status_.sequence_number) status_ = status;
  detector_.set_base_only(status_.load.is_base_only());
}

bool RelaySession::add_frame(ClusterTime capture_time, bool is_too_old) {
  if (capture_time <= newest_capture_time_) return false;
  has_timely_frame_ = !is_too_old;
  previous_capture_time_ = std::exchange(newest_capture_time_, capture_time);
  return true;
}

TimePoint RelaySession::send_due_message(TimePoint now, std::optional<TimePoint> probe_start_time) {
  if (state_ < SessionState::Standby) return now < relay.retry_time ? relay.retry_time : no_timeout;
  if (now >= get_send_time(probe_start_time)) send_request_or_ping(now);
  const TimePoint suspect_time = detector_.get_suspect_time();
  return std::min(get_send_time(probe_start_time), now < suspect_time ? suspect_time : no_timeout);
}

TimePoint RelaySession::get_send_time(std::optional<TimePoint> probe_start_time) const {
  const Duration primary_interval =
      status_.is_source_idle ? idle_source_ping_interval : primary_ping_interval;
  const TimePoint keepalive_time =
      last_send_time_ + (receiver_ ? primary_interval : standby_ping_interval);
  const TimePoint start_time =
      std::min(probe_start_time.value_or(no_timeout), detector_.get_answer_deadline());
  if (start_time == no_timeout) return keepalive_time;
  // Few probes are in flight, so that they do not lengthen a queue in the access link or the relay.
  const bool awaits_source =
      state_ == SessionState::Standby && is_confirmed() && !has_source(status_);
  const Duration min_interval =
      status_.load.is_base_only() || link_.is_congested()
          ? max_probe_interval
          : std::max(awaits_source ? idle_source_ping_interval : min_probe_interval,
                     detector_.get_last_round_trip_time() / 2);
  const Duration wait_duration = last_send_time_ - std::max(start_time, state_time_);
  if (awaits_source && wait_duration >= sourceless_probe_interval)
    return last_send_time_ + sourceless_probe_interval;
  const int other_request_count = is_request_pending_ ? link_.pending_request_count - 1 : 0;
  const Duration interval =
      std::max(std::clamp(wait_duration / probe_backoff_divisor, min_interval, max_probe_interval),
               other_request_count * shared_request_interval);
  return std::min(keepalive_time, std::max(start_time, last_send_time_ + interval));
}

void RelaySession::send_request_or_ping(TimePoint now) {
  if (is_request_pending_) {
    request_.send_time = now;
    send_control_message(transport_, id_, request_);
  } else {
    send_control_message(transport_, id_, ClockPing{now});
  }
  last_send_time_ = now;
  detector_.record_request(now);
}

}  // namespace voxcast
