#pragma once

#include <memory>
#include <optional>

#include "client/session/relay_directory.h"
#include "delivery/media_receiver.h"
#include "protocol/viewer_messages.h"

namespace voxcast {

// A viewer's session with one relay, active or standby. It repeats its JoinRequest and its pings
// until they are answered, and measures the round trip. RelayPool decides what it is used for.
class RelayConnection {
 public:
  RelayConnection(Transport& transport, TimePoint now, const KnownRelay& relay, TransportKind kind);

  void handle_connected(TimePoint now);
  // Replaces the earlier request. An active request gets a new MediaReceiver.
  // It is first sent after delay.
  void send_request(TimePoint now, JoinRequest request, PayloadMode payload_mode, Duration delay);
  // Returns false for a duplicate, or for the response to an earlier request.
  bool handle_response(TimePoint now, const JoinResponse& response);
  void handle_pong(TimePoint now, const ClockSample& pong);
  void handle_status(const SessionStatus& status);
  void set_identity(const RelayContact& contact);
  // Records a base layer. Returns false unless it is the newest from this relay.
  bool add_frame(ClusterTime capture_time);

  // Repeats an unanswered request or ping after retry_interval, and pings every ping_interval.
  // Returns when the next message is due.
  TimePoint send_due_messages(TimePoint now, Duration ping_interval, Duration retry_interval);

  ConnectionId get_id() const { return id_; }
  const KnownRelay& get_relay() const { return relay_; }
  TransportKind get_kind() const { return kind_; }
  TimePoint get_open_time() const { return open_time_; }
  // Returns when media was last requested, or TimePoint::min().
  TimePoint get_activation_time() const { return activation_time_; }
  bool is_connected() const { return is_connected_; }
  // True if the relay has accepted the latest request.
  bool is_accepted() const { return is_accepted_; }
  // True if the relay has refused the latest request; the session then sends nothing.
  bool is_refused() const { return is_connected_ && !is_accepted_ && !pending_request_; }
  bool is_request_delayed(TimePoint now) const { return now < request_time_; }
  const SessionStatus& get_status() const { return status_; }
  // Null unless the latest request asks for media and was not refused.
  MediaReceiver* get_receiver() const { return receiver_.get(); }

  // Returns for how long the handshake, a request or a ping has been unanswered.
  Duration get_unanswered_duration(TimePoint now) const;
  bool is_responsive(TimePoint now) const;
  // Turns true before is_responsive() turns false: the relay may have restarted.
  bool is_suspect(TimePoint now) const;
  // True if the relay answers, and says that it has no frames to send.
  bool reports_no_media(TimePoint now) const;

  // The newest answered ping or request: when it was sent, and how long the answer took.
  TimePoint get_answered_ping_time() const { return answered_ping_time_; }
  Duration get_round_trip_time() const { return round_trip_time_; }
  Duration get_min_round_trip_time() const { return min_round_trip_time_; }
  // Returns when a pong last ended a run of lost pings, or TimePoint::min().
  TimePoint get_recovery_time() const { return recovery_time_; }
  int get_pong_count() const { return pong_count_; }

  // Since the latest request; ClusterTime::min() without such a frame.
  ClusterTime get_newest_capture_time() const { return newest_capture_time_; }
  ClusterTime get_previous_capture_time() const { return previous_capture_time_; }
  std::uint64_t get_frame_count() const { return frame_count_; }

 private:
  ConnectionId id_;
  std::unique_ptr<MediaReceiver> receiver_;
  Transport& transport_;
  KnownRelay relay_;
  TransportKind kind_;
  TimePoint open_time_;
  TimePoint activation_time_ = TimePoint::min();
  bool is_connected_ = false;
  bool is_accepted_ = false;
  std::uint32_t request_id_ = 0;
  TimePoint request_time_ = TimePoint::min();
  std::optional<JoinRequest> pending_request_;
  SessionStatus status_;

  TimePoint send_time_;  // Of the last request or ping.
  std::optional<TimePoint> unanswered_since_;
  TimePoint answered_ping_time_ = TimePoint::min();
  TimePoint recovery_time_ = TimePoint::min();
  Duration round_trip_time_{};
  Duration min_round_trip_time_{};
  int pong_count_ = 0;

  ClusterTime newest_capture_time_ = ClusterTime::min();
  ClusterTime previous_capture_time_ = ClusterTime::min();
  std::uint64_t frame_count_ = 0;
};

}  // namespace voxcast
