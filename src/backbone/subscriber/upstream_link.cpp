#include "backbone/subscriber/upstream_link.h"

#include <utility>

#include "delivery/wire/frame_messages.h"

namespace voxcast {
namespace {

constexpr Duration request_interval = 250ms;
constexpr Duration idle_request_interval = 1s;
constexpr Duration retry_delay = 50ms;  // Beyond a round trip.
constexpr Duration max_round_trip_time = 2 * max_frame_age;
// A link stops counting as a path after this many frame intervals without a fresh frame. By then an
// encoder has reported that its rigs have stopped, if that is the cause.
constexpr int missed_frame_limit = 6;
// A CPU-starved node waits this much longer, since a search would cost it and its peers handshakes.
constexpr Duration cpu_starved_frame_delay = 600ms;
// A relay whose frames stop is probed with requests, and stops counting once they go unanswered.
constexpr int probe_frame_count = 2;
constexpr Duration probe_interval = 15ms;
constexpr Duration probe_timeout = 25ms;  // Beyond a round trip.
// After several unanswered requests, the publisher has restarted or cannot hear this node. Media is
// no answer: without feedback it continues, but with neither detail nor repair.
constexpr Duration response_timeout = 350ms;  // Beyond a round trip.
// If either node lacks CPU, the requests or their answers may be waiting in its socket.
constexpr Duration cpu_starved_response_timeout = 1500ms;
// Handshakes alternate between the timeouts: the short one finds a restarted node quickly, and the
// long one suffices on any backbone path.
constexpr std::array<Duration, 2> handshake_timeouts = {1200ms, 500ms};
constexpr Duration reconnect_delay = 100ms;
// The search moves on after this long without progress; the link itself keeps trying.
constexpr Duration pending_timeout = 250ms;
// Likewise for the handshake with a relay: all but the last candidates are in the same region.
constexpr Duration relay_handshake_timeout = 50ms;
// An encoder that starts a stage has to connect to its rigs before it has frames.
constexpr Duration startup_timeout = 1500ms;

}  // namespace

UpstreamLink::UpstreamLink(TimePoint now, Transport& transport, UpstreamCandidate candidate)
    : transport_(transport),
      candidate_(std::move(candidate)),
      reconnect_time_(now),
      pending_expiry_time_(now + (is_encoder() ? pending_timeout : relay_handshake_timeout)),
      startup_expiry_time_(now + startup_timeout) {}

void UpstreamLink::maintain_subscription(TimePoint now, SubscribeRequest request) {
  maintain_connection(now);
  const bool starts_media =
      (request_.level == SubscriptionLevel::None && request.level != request_.level) ||
      (request_.is_probe && !request.is_probe);
  if (starts_media && receiver_) {
    pending_expiry_time_ = now + pending_timeout + handshake_duration_;
    startup_expiry_time_ = now + startup_timeout;
  }
  const bool has_changed =
      request.level != request_.level || request.is_probe != request_.is_probe ||
      request.stage_state != request_.stage_state ||
      request.is_only_source != request_.is_only_source ||
      request.layer_limit != request_.layer_limit || request.sent_tiles != request_.sent_tiles ||
      request.tile_layer_limits != request_.tile_layer_limits;
  request.sequence_number = request_.sequence_number;
  request.fallback_priority = candidate_.fallback_priority;
  request_ = std::move(request);

  if (!receiver_ || (!has_changed && now < get_request_time())) return;
  ++request_.sequence_number;
  send_control_message(transport_, connection_, request_);
  request_time_ = now;
  capture_clock_.record_request(now, request_.sequence_number);
  if (!first_unanswered_request_) first_unanswered_request_ = {request_.sequence_number, now};
}

TimePoint UpstreamLink::get_request_time() const {
  if (!receiver_) return no_timeout;
  const bool is_idle = request_.level == SubscriptionLevel::None && !request_.is_tile_only();
  TimePoint time = request_time_ + (is_idle ? idle_request_interval : request_interval);
  if (is_overloaded()) return time;  // Retries and probes would only lengthen its input queue.
  if (first_unanswered_request_) {
    time =
        std::max(request_time_, first_unanswered_request_->time + round_trip_time_) + retry_delay;
  }
  const TimePoint probe_time = std::max(probe_start_time_, request_time_ + probe_interval);
  return probe_time < delivery_expiry_time_ ? std::min(time, probe_time) : time;
}

void UpstreamLink::update_health(TimePoint now, SubscriptionLevel level,
                                 bool is_any_link_delivering) {
  if (first_unanswered_request_ &&
      now - round_trip_time_ - probe_timeout >=
          std::max(probe_start_time_, first_unanswered_request_->time)) {
    delivery_expiry_time_ = TimePoint::min();
  }
  const bool has_status = is_responsive(now);
  const bool is_idle = has_status && (status_->source_state == SourceState::Idle ||
                                      request_.level == SubscriptionLevel::None);
  if (has_status && status_->is_draining) {
    health_ = is_delivering(now) ? LinkHealth::Draining : LinkHealth::Failed;
  } else if (is_delivering(now)) {
    health_ = LinkHealth::Delivering;
  } else if (has_status && (!status_->is_accepted || is_disconnected(status_->source_state))) {
    health_ = LinkHealth::Failed;
  } else if (has_status && request_.level == SubscriptionLevel::None && level != request_.level) {
    health_ = LinkHealth::Pending;  // It has not been asked for frames yet.
  } else if (is_idle && !is_any_link_delivering) {
    health_ = LinkHealth::Idle;
    pending_expiry_time_ = now + pending_timeout;  // For when frames start.
  } else {
    const bool is_pending = now < pending_expiry_time_ || (is_idle && now < startup_expiry_time_);
    health_ = is_pending ? LinkHealth::Pending : LinkHealth::Failed;
  }
}

bool UpstreamLink::is_delivering(TimePoint now) const {
  return now < delivery_expiry_time_ + (is_cpu_starved_ ? cpu_starved_frame_delay : 0ms);
}

RigContact UpstreamLink::get_rig_contact(TimePoint now) const {
  return is_responsive(now) && status_->is_accepted ? status_->rig_contact : RigContact::Missing;
}

bool UpstreamLink::is_reading_rigs(TimePoint now) const {
  return request_.level != SubscriptionLevel::None && !request_.is_probe && !is_draining() &&
         get_rig_contact(now) == RigContact::Present;
}

void UpstreamLink::handle_connected(TimePoint now) {
  receiver_.emplace(transport_, connection_, MediaChannel{0});
  connect_attempt_count_ = 0;
  request_time_ = now - idle_request_interval;  // The first request is due.
  handshake_duration_ = std::min(now - open_time_, max_round_trip_time);
  pending_expiry_time_ = now + pending_timeout + handshake_duration_;
}

void UpstreamLink::handle_closed(TimePoint now) {
  reset_connection();
  reconnect_time_ = now + reconnect_delay;
  pending_expiry_time_ = now;
  delivery_expiry_time_ = now;
}

void UpstreamLink::handle_missing_rigs(TimePoint now, const MissingRigReport& report) {
  constexpr Duration report_lifetime = 2500ms;  // Requests repeat at least once a second.
  missing_rigs_ = report;
  missing_rig_expiry_time_ = now + report_lifetime;
}

bool UpstreamLink::handle_status(TimePoint now, const PublisherStatus& status) {
  if (first_unanswered_request_ &&
      status.request_sequence_number >= first_unanswered_request_->sequence_number) {
    round_trip_time_ = std::min(now - first_unanswered_request_->time, max_round_trip_time);
    round_trip_times_.add_sample(round_trip_time_);
    first_unanswered_request_.reset();
    if (status.request_sequence_number < request_.sequence_number) {
      first_unanswered_request_ = {request_.sequence_number, request_time_};
    }
  }
  if (status_ && status.sequence_number < status_->sequence_number) return false;
  const std::optional<PublisherStatus> previous = std::exchange(status_, status);
  return !previous || previous->is_accepted != status.is_accepted ||
         previous->source_state != status.source_state ||
         previous->rig_contact != status.rig_contact || previous->stage_state != status.stage_state;
}

const ReceivedMedia& UpstreamLink::handle_media(TimePoint now, ByteSpan message) {
  const TileId tile_id = read_media_channel(message);
  if (tile_id == 0 || tile_id >= max_tile_count) {
    media_time_ = now;
    return receiver_->handle_message(now, message);
  }
  MediaReceiver& receiver =
      tile_receivers_.try_emplace(tile_id, transport_, connection_, tile_id).first->second;
  const ReceivedMedia& media = receiver.handle_message(now, message);
  tile_timeout_ = std::min(tile_timeout_, receiver.get_next_timeout());
  return media;
}

void UpstreamLink::record_fresh_frame(TimePoint now, Duration frame_interval) {
  fresh_frame_time_ = now;
  delivery_expiry_time_ = now + missed_frame_limit * frame_interval;
  postpone_probes(now, frame_interval);
}

void UpstreamLink::postpone_probes(TimePoint now, Duration frame_interval) {
  // Replacing an encoder starts another one, which a short stall does not justify.
  if (!is_encoder()) probe_start_time_ = now + probe_frame_count * frame_interval;
}

void UpstreamLink::handle_timeout(TimePoint now) {
  if (now < get_next_timeout()) return;
  receiver_->handle_timeout(now);
  tile_timeout_ = no_timeout;
  for (auto& [tile_id, receiver] : tile_receivers_) {
    receiver.handle_timeout(now);
    tile_timeout_ = std::min(tile_timeout_, receiver.get_next_timeout());
  }
}

void UpstreamLink::maintain_connection(TimePoint now) {
  if (now < (receiver_ ? get_receive_deadline() : reconnect_time_)) return;
  reset_connection();
  connection_ =
      transport_.open_connection(now, candidate_.address, TransportKind::Datagram, candidate_.role);
  open_time_ = now;
  reconnect_time_ = now + handshake_timeouts[connect_attempt_count_++ % handshake_timeouts.size()];
}

TimePoint UpstreamLink::get_receive_deadline() const {
  if (!first_unanswered_request_) return no_timeout;
  // Until the first answer, only the handshake bounds the round trip.
  return first_unanswered_request_->time + (status_ ? round_trip_time_ : handshake_duration_) +
         (is_cpu_starved_ || is_overloaded() ? cpu_starved_response_timeout : response_timeout);
}

void UpstreamLink::reset_connection() {
  transport_.close_connection(std::exchange(connection_, 0));
  receiver_.reset();
  tile_receivers_.clear();
  status_.reset();
  capture_clock_ = {};
  first_unanswered_request_.reset();
}

}  // namespace voxcast
