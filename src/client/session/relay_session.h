#pragma once

#include <memory>
#include <optional>

#include "client/session/failure_detector.h"
#include "client/session/relay_directory.h"
#include "client/session/session_rank.h"
#include "delivery/media_receiver.h"

namespace voxcast {

inline bool has_media(const SessionStatus& status) {
  return status.is_media_allowed && !status.is_source_idle;
}

// True if the relay receives the stage's frames, even while it withholds them from this viewer.
inline bool has_source(const SessionStatus& status) {
  return status.newest_capture_time && !status.is_source_idle;
}

// Frequent pings keep the clock error near half of the shortest round trip, and the load current.
inline constexpr Duration primary_ping_interval = 500ms;
// While the source is idle, only pings show that the relay is alive.
inline constexpr Duration idle_source_ping_interval = 100ms;
// A starting relay asks for a retry within this time, and a draining one after it.
inline constexpr Duration max_startup_retry_delay = 200ms;

// In the last three, the relay has been asked for that role; see RelaySession::is_confirmed().
enum class SessionState : std::uint8_t {
  Connecting,
  Idle,     // After the handshake or a refusal. It sends nothing.
  Standby,  // No media.
  Trial,    // May become the primary. Beside a primary, it carries only the base layer and audio.
  Primary,
};

// A viewer's session with one relay. It repeats its JoinRequest until that is answered, and then
// pings. SessionReconciler decides its state.
class RelaySession {
 public:
  RelaySession(TimePoint now, Transport& transport, const AccessLinkState& link,
               const KnownRelay& known_relay, TransportKind kind, const HandshakeClaim& claim);

  void handle_connected(TimePoint now);
  // Replaces the earlier request. One for media gets a new MediaReceiver.
  void send_request(TimePoint now, SessionState state, JoinRequest request, PayloadMode mode);
  // Turns a confirmed Trial into the Primary. Its stream continues, with all layers.
  void promote_trial(TimePoint now);
  // Enters state Idle, in which the relay gets no request before retry_time.
  void cancel_request(TimePoint retry_time);
  // Returns false if response does not answer the pending request.
  bool handle_response(TimePoint now, const JoinResponse& response);
  // Takes the round trip of a refusal. Returns true if the relay would admit the viewer with it,
  // since the request overstated it, as after a slow handshake.
  bool correct_round_trip_time(TimePoint now, const DistanceRefusal& refusal);
  void handle_pong(TimePoint now, const ClockPong& pong);
  void handle_status(const SessionStatus& status);
  void record_media(TimePoint now) { detector_.record_media(now); }
  // Records a base layer. Returns false unless it is the newest from this relay.
  bool add_frame(ClusterTime capture_time, bool is_too_old);
  // Sends the request or a ping if one is due, and returns when to call again. Pings are frequent
  // if there is a probe_start_time, and slow down as it recedes.
  TimePoint send_due_message(TimePoint now, std::optional<TimePoint> probe_start_time);

  ConnectionId get_id() const { return id_; }
  TransportKind get_kind() const { return kind_; }
  SessionState get_state() const { return state_; }
  // When the state was requested or, once is_confirmed(), confirmed.
  TimePoint get_state_time() const { return state_time_; }
  bool is_connecting() const { return state_ == SessionState::Connecting; }
  bool is_confirmed() const { return state_ >= SessionState::Standby && !is_request_pending_; }
  bool is_request_pending() const { return is_request_pending_; }
  // True from a refusal until the next request.
  bool is_refused() const { return state_ == SessionState::Idle && relay.retry_time > open_time_; }
  // Null unless the state is Trial or Primary.
  MediaReceiver* get_receiver() const { return receiver_.get(); }
  const FailureDetector& get_detector() const { return detector_; }
  bool is_alive(TimePoint now) const {
    return state_ != SessionState::Connecting && detector_.get_liveness(now) == Liveness::Alive;
  }
  // Like is_alive(), but the first answer may take longer: it may be queued behind handshakes.
  bool is_responsive(TimePoint now) const {
    return is_alive(has_status() ? now : now - max_round_trip_time);
  }
  bool has_status() const { return detector_.get_answered_send_time() != TimePoint::min(); }
  const SessionStatus& get_status() const { return status_; }
  TimePoint get_open_time() const { return open_time_; }

  // Since the latest request; ClusterTime::min() without such a frame.
  ClusterTime get_newest_capture_time() const { return newest_capture_time_; }
  ClusterTime get_previous_capture_time() const { return previous_capture_time_; }
  // True if the newest frame could be displayed.
  bool has_timely_frame() const { return has_timely_frame_; }

  KnownRelay relay;                            // A copy of the directory's entry.
  NodeName relay_name;                         // Empty until a RelayList arrives.
  SessionRank rank;                            // Set by SessionRanker.
  TimePoint demotion_time = TimePoint::min();  // When it last stopped being Trial or Primary.
  // Until then, a former primary stays a Trial in case its successor cannot carry all layers.
  TimePoint overlap_end_time = TimePoint::min();
  Duration slow_duration{};  // Both set by SlowRelayDetector.
  bool is_slow = false;
  bool is_port_probe = false;    // An additional handshake, with a port that may be blocked.
  bool requires_ticket = false;  // The relay has rejected the resume token.

 private:
  void send_request_or_ping(TimePoint now);
  TimePoint get_send_time(std::optional<TimePoint> probe_start_time) const;

  ConnectionId id_;
  std::unique_ptr<MediaReceiver> receiver_;
  FailureDetector detector_;
  const AccessLinkState& link_;
  Transport& transport_;
  TransportKind kind_;
  SessionState state_ = SessionState::Connecting;
  TimePoint open_time_;
  TimePoint state_time_;
  TimePoint last_send_time_;
  JoinRequest request_;
  Duration shortest_round_trip_time_{};  // Of the handshake and the refusals, without a cap.
  bool is_request_pending_ = false;
  SessionStatus status_;
  ClusterTime newest_capture_time_ = ClusterTime::min();
  ClusterTime previous_capture_time_ = ClusterTime::min();
  bool has_timely_frame_ = false;
};

}  // namespace voxcast
