#pragma once

#include <memory>
#include <optional>

#include "client/session/freshness_monitor.h"
#include "client/session/relay_directory.h"
#include "delivery/media_receiver.h"
#include "protocol/viewer_messages.h"

namespace voxcast {

inline bool has_media(const SessionStatus& status) {
  return status.is_media_allowed && !status.is_source_idle;
}

// A starting relay asks for a retry within this time, and a draining one after it.
inline constexpr Duration max_startup_retry_delay = 200ms;

inline bool is_startup_refusal(const JoinResponse& response) {
  return response.result == JoinResult::Unavailable &&
         response.retry_delay <= max_startup_retry_delay;
}

struct PingIntervals {
  Duration ping_interval{};   // After an answered request or ping.
  Duration retry_interval{};  // After an unanswered one.
};

// A viewer's session with one relay, active or standby. It repeats its JoinRequest and its pings
// until they are answered, and measures the round trip. RelaySelector decides what it is used for.
class RelayConnection {
 public:
  RelayConnection(Transport& transport, TimePoint now, const KnownRelay& relay, TransportKind kind);

  void handle_connected(TimePoint now);
  // The time for which the viewer was suspended does not count against the relay.
  void handle_resume(TimePoint now);
  // Call for every message from the relay.
  void record_receive_time(TimePoint now) { receive_time_ = now; }
  // Replaces the earlier request. An active request gets a new MediaReceiver.
  void send_request(TimePoint now, JoinRequest request, PayloadMode payload_mode);
  // Discards the latest request and its result, including the retry time of a refusal.
  void cancel_request();
  // Returns false for a duplicate, for the response to an earlier request, and if
  // is_relay_starting().
  bool handle_response(TimePoint now, const JoinResponse& response);
  void handle_pong(TimePoint now, const ClockPong& pong);
  void handle_status(const SessionStatus& status);
  void handle_load(TimePoint now, const EgressLoad& load);
  void set_identity(const RelayContact& contact);
  // Records a base layer. Returns false unless it is the newest from this relay.
  bool add_frame(TimePoint now, ClusterTime capture_time, const ViewerClock& clock);

  // Returns when a message is next due, is_silent() turns true or the retry time is reached.
  TimePoint send_due_messages(TimePoint now, const PingIntervals& intervals);

  ConnectionId get_id() const { return id_; }
  const KnownRelay& get_relay() const { return relay_; }
  TransportKind get_kind() const { return kind_; }
  const SessionStatus& get_status() const { return status_; }
  // Returns the last EgressLoad, unless the relay has stopped sending them.
  std::optional<EgressLoad> get_load() const;
  // Null unless the session is active.
  MediaReceiver* get_receiver() const { return receiver_.get(); }

  bool is_connected() const { return is_connected_; }
  // True if the relay has accepted the latest request.
  bool is_accepted() const { return is_accepted_; }
  // True if the latest request asks for media and was not refused.
  bool is_active() const { return receiver_ != nullptr; }
  // True while an admitted viewer repeats its request to a relay that is not ready yet.
  bool is_relay_starting() const { return is_relay_starting_; }
  // True after the handshake or a refusal. The session sends nothing until the next request.
  bool needs_request() const { return is_connected_ && !is_accepted_ && !pending_request_; }

  TimePoint get_open_time() const { return open_time_; }
  // Each returns TimePoint::min() if there was no such message.
  TimePoint get_receive_time() const { return receive_time_; }
  TimePoint get_request_time() const { return request_time_; }
  TimePoint get_response_time() const { return response_time_; }
  TimePoint get_activation_time() const { return activation_time_; }
  // After a refusal, the relay gets no request before this time.
  TimePoint get_retry_time() const { return relay_.retry_time; }
  void set_retry_time(TimePoint time) { relay_.retry_time = time; }

  // True if an answer is overdue and no other message arrives either. Jitter or loss may be the
  // cause, so this is a reason to try other relays, not to close the session.
  bool is_silent(TimePoint now) const { return now >= get_silence_time(); }
  void set_jitter_margin(Duration margin) { jitter_margin_ = margin; }
  // False once the handshake, a request or a ping has been unanswered through several retries.
  bool is_responsive(TimePoint now) const;
  // True if this relay has stopped answering while witness shows that the access link works.
  bool is_unreachable(const RelayConnection& witness) const;
  // True if the relay answers, and says that it has no frames to send.
  bool reports_no_media(TimePoint now) const;

  // The newest answered ping or request: when it was sent, and how long the answer took.
  TimePoint get_answered_ping_time() const { return answered_ping_time_; }
  Duration get_round_trip_time() const { return round_trip_time_; }
  Duration get_min_round_trip_time() const { return min_round_trip_time_; }
  // True if this relay is in another region than other, and clearly nearer.
  bool is_nearer_than(const RelayConnection& other) const;
  // Returns when a pong last ended a run of lost pings, or TimePoint::min().
  TimePoint get_recovery_time() const { return recovery_time_; }
  int get_pong_count() const { return pong_count_; }

  // Since the latest request; ClusterTime::min() without such a frame.
  ClusterTime get_newest_capture_time() const { return newest_capture_time_; }
  ClusterTime get_previous_capture_time() const { return previous_capture_time_; }
  bool is_last_frame_too_old() const { return has_frame() && is_last_frame_too_old_; }
  bool has_frame() const { return newest_capture_time_ != ClusterTime::min(); }

 private:
  void send_request_or_ping(TimePoint now);
  TimePoint get_silence_time() const;

  ConnectionId id_;
  std::unique_ptr<MediaReceiver> receiver_;
  TimePoint receive_time_ = TimePoint::min();
  Transport& transport_;
  KnownRelay relay_;
  TransportKind kind_;
  TimePoint open_time_;
  bool is_connected_ = false;
  bool is_accepted_ = false;
  bool is_relay_starting_ = false;
  std::uint32_t request_id_ = 0;
  TimePoint request_time_ = TimePoint::min();
  TimePoint response_time_ = TimePoint::min();
  TimePoint activation_time_ = TimePoint::min();
  std::optional<JoinRequest> pending_request_;
  SessionStatus status_;
  EgressLoad load_;
  TimePoint load_expiry_time_ = TimePoint::min();

  TimePoint send_time_;  // Of the last request or ping.
  std::optional<TimePoint> unanswered_since_;
  TimePoint answered_ping_time_ = TimePoint::min();
  TimePoint resume_time_ = TimePoint::min();
  TimePoint recovery_time_ = TimePoint::min();
  Duration round_trip_time_{};
  Duration min_round_trip_time_{};
  Duration jitter_margin_ = max_jitter_margin;
  int pong_count_ = 0;

  ClusterTime newest_capture_time_ = ClusterTime::min();
  ClusterTime previous_capture_time_ = ClusterTime::min();
  bool is_last_frame_too_old_ = false;
};

}  // namespace voxcast
