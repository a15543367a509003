#include "client/session/relay_connection.h"

#include <algorithm>

namespace voxcast {
namespace {

// Covers several retries, so that packet loss alone does not make a relay look dead.
constexpr Duration response_timeout = 400ms;
// A relay that has just lost most of its CPU needs this long to drain its input queue.
constexpr Duration overloaded_response_timeout = 2500ms;
// Jitter is heavy-tailed, so a gap between two messages may be several times the jitter margin.
constexpr int message_gap_factor = 4;
// Exceeds the 140 ms jitter of a busy Wi-Fi link plus a frame interval.
constexpr Duration max_message_gap = 175ms;
// A longer run of lost pings is more than one lost probe.
constexpr Duration single_loss_duration = 40ms;
// The minimum round trip follows a lasting increase within about this many samples. Samples
// that are closer together, as in a stall, count proportionally less.
constexpr int min_round_trip_rise_divisor = 16;
constexpr Duration full_sample_interval = 500ms;
// TCP, TLS and the upgrade. A DTLS session is usable after one round trip.
constexpr int websocket_round_trip_count = 3;
// A slower handshake has probably waited for a retransmission, or for its relay to start.
constexpr Duration max_initial_round_trip_time = 100ms;
// A relay that saves this much of a round trip is in a nearer region.
constexpr Duration min_round_trip_gain = 25ms;
constexpr Duration load_lifetime = 4 * EgressLoad::interval;  // A full egress drops some.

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
  const int round_trip_count = kind_ == TransportKind::WebSocket ? websocket_round_trip_count : 1;
  min_round_trip_time_ = std::min((now - open_time_) / round_trip_count, response_timeout);
  round_trip_time_ = std::min(min_round_trip_time_, max_initial_round_trip_time);
}

void RelayConnection::handle_resume(TimePoint now) {
  resume_time_ = now;
  if (unanswered_since_) unanswered_since_ = now;
}

void RelayConnection::cancel_request() {
  receiver_.reset();
  pending_request_.reset();
  is_accepted_ = is_relay_starting_ = false;
  newest_capture_time_ = previous_capture_time_ = ClusterTime::min();
  set_retry_time(TimePoint::min());
}

void RelayConnection::send_request(TimePoint now, JoinRequest request, PayloadMode payload_mode) {
  cancel_request();
  request.request_id = ++request_id_;
  if (!request.is_standby) {
    activation_time_ = now;
    receiver_ = std::make_unique<MediaReceiver>(
        transport_, id_, static_cast<MediaChannel>(request_id_), payload_mode);
  }
  pending_request_ = std::move(request);
  request_time_ = now;
  send_request_or_ping(now);
}

bool RelayConnection::handle_response(TimePoint now, const JoinResponse& response) {
  if (!pending_request_ || response.request_id != request_id_) return false;
  // The relay decides each copy of the request again, so the first one after its start succeeds.
  is_relay_starting_ = is_startup_refusal(response) && !pending_request_->resume_token.empty();
  if (is_relay_starting_) return false;
  pending_request_.reset();
  unanswered_since_.reset();
  response_time_ = now;
  is_accepted_ = !is_refusal(response.result);
  if (!is_accepted_) receiver_.reset();
  if (response.clock) handle_pong(now, {*response.clock, response.status});
  return true;
}

void RelayConnection::handle_pong(TimePoint now, const ClockPong& pong) {
  handle_status(pong.status);
  const TimePoint ping_time = pong.clock.request_send_time;
  if (ping_time > now || ping_time < std::max(answered_ping_time_, resume_time_)) return;
  if (ping_time > unanswered_since_.value_or(now) + single_loss_duration) recovery_time_ = now;
  unanswered_since_.reset();
  const Duration sample_interval =
      ping_time - std::max(answered_ping_time_, ping_time - full_sample_interval);
  answered_ping_time_ = ping_time;
  // A ping that spans a stall of the link takes seconds.
  round_trip_time_ = std::min(now - ping_time, response_timeout);
  if (pong_count_++ == 0 || round_trip_time_ < min_round_trip_time_) {
    min_round_trip_time_ = round_trip_time_;
  } else {
    // A sample from behind a deep queue counts as twice the minimum.
    const Duration excess = std::min(round_trip_time_ - min_round_trip_time_, min_round_trip_time_);
    min_round_trip_time_ += excess * sample_interval.count() / full_sample_interval.count() /
                            min_round_trip_rise_divisor;
  }
}

void RelayConnection::handle_status(const SessionStatus& status) {
  if (status.sequence_number >= status_.sequence_number) status_ = status;
}

void RelayConnection::handle_load(TimePoint now, const EgressLoad& load) {
  load_ = load;
  load_expiry_time_ = now + load_lifetime;
}

std::optional<EgressLoad> RelayConnection::get_load() const {
  if (receive_time_ >= load_expiry_time_) return std::nullopt;
  return load_;
}

void RelayConnection::set_identity(const RelayContact& contact) {
  relay_.name = contact.name;
  relay_.region = contact.region;
}

bool RelayConnection::add_frame(TimePoint now, ClusterTime capture_time, const ViewerClock& clock) {
  if (capture_time <= newest_capture_time_) return false;
  is_last_frame_too_old_ = is_too_old_to_display(now, capture_time, clock);
  previous_capture_time_ = std::exchange(newest_capture_time_, capture_time);
  return true;
}

TimePoint RelayConnection::send_due_messages(TimePoint now, const PingIntervals& intervals) {
  if (!pending_request_ && !is_accepted_) {
    return now < get_retry_time() ? get_retry_time() : no_timeout;
  }
  const auto get_due_time = [&] {
    const bool is_waiting = pending_request_ || unanswered_since_;
    return send_time_ + (is_waiting ? intervals.retry_interval : intervals.ping_interval);
  };
  if (now >= get_due_time()) send_request_or_ping(now);
  return is_silent(now) ? get_due_time() : std::min(get_due_time(), get_silence_time());
}

void RelayConnection::send_request_or_ping(TimePoint now) {
  if (pending_request_) {
    pending_request_->send_time = now;
    send_control_message(transport_, id_, *pending_request_);
  } else {
    send_control_message(transport_, id_, ClockPing{now});
  }
  send_time_ = now;
  if (!unanswered_since_) unanswered_since_ = now;
}

TimePoint RelayConnection::get_silence_time() const {
  if (!unanswered_since_) return no_timeout;
  return std::max(*unanswered_since_ + round_trip_time_ + jitter_margin_,
                  receive_time_ + std::min(message_gap_factor * jitter_margin_, max_message_gap));
}

bool RelayConnection::is_responsive(TimePoint now) const {
  return now - unanswered_since_.value_or(now) < response_timeout + round_trip_time_;
}

bool RelayConnection::is_unreachable(const RelayConnection& witness) const {
  if (!unanswered_since_) return false;
  // Pings that were lost in an outage of the access link do not count.
  const TimePoint start_time = std::max(*unanswered_since_, witness.recovery_time_);
  const Duration timeout = status_.is_overloaded ? overloaded_response_timeout : response_timeout;
  return witness.answered_ping_time_ >= start_time + timeout + round_trip_time_;
}

// Until the first pong, round_trip_time_ is capped, and may be below min_round_trip_time_.
bool RelayConnection::is_nearer_than(const RelayConnection& other) const {
  return relay_.region != other.relay_.region &&
         std::max(round_trip_time_, min_round_trip_time_) + min_round_trip_gain <
             other.min_round_trip_time_;
}

bool RelayConnection::reports_no_media(TimePoint now) const {
  return is_accepted_ && is_responsive(now) && !has_media(status_);
}

}  // namespace voxcast
