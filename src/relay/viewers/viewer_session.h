#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "delivery/media_sender.h"
#include "relay/rewind/part_server.h"
#include "relay/viewers/egress_governor.h"
#include "relay/viewers/join_policy.h"

namespace voxcast {

// One viewer's connection to a shard: unauthenticated, standby, or active.
struct ViewerSession {
  // True if the session holds a seat: it gets live media, or parts of the recording.
  bool is_active() const { return sender != nullptr || (is_time_shifted && !is_standby); }
  // Returns false if the message exceeds the session's rate limit for its type.
  bool admit_message(TimePoint now, MessageType type);
  // Limits the pongs of a relay that lacks CPU, whose input queue holds many pings of each viewer.
  bool admit_pong(TimePoint now);
  // Limits the answers to AudioRequests to far less than a stream.
  bool admit_audio_request(TimePoint now);
  // Call when a stream starts, before apply_stage_state(). Each start sends stored media again, so
  // one that exceeds the rate limit gets only what is captured from cluster_now on.
  void limit_backfill(TimePoint now, ClusterTime cluster_now);
  bool has_expired(TimePoint now) const;
  // Returns the earliest capture time that the stage's state lets this viewer receive, or
  // ClusterTime::max() for none. Requires apply_stage_state() for the current state.
  ClusterTime get_first_allowed_time(const ShardStage* stage) const;
  // Gates the sender by the stage's state, and returns true if that changed status. stage is
  // nullptr once the stage has been removed.
  bool apply_stage_state(const ShardStage* stage, bool is_draining);
  // Updates sender_status and path_loss. Requires a sender.
  StreamSample sample_stream();
  SessionStatus make_status(std::uint64_t directory_version);
  void add_to_audience(AudienceStatus& audience, bool is_egress_limited) const;

  ConnectionId connection = 0;
  TransportKind transport_kind = TransportKind::Datagram;
  std::string host;  // The IP address from which the viewer connected.
  TimePoint connect_time;
  TimePoint receive_time;
  // For each rate limit, the time until which admitted messages have used up the allowance.
  TimePoint feedback_limit_time = TimePoint::min();
  TimePoint control_limit_time = TimePoint::min();
  TimePoint pong_limit_time = TimePoint::min();
  TimePoint audio_limit_time = TimePoint::min();
  TimePoint backfill_limit_time = TimePoint::min();
  PartAllowance parts;
  ClusterTime earliest_capture_time = ClusterTime::min();  // Set by limit_backfill().
  MediaSender* sender = nullptr;                           // Owned by the FanOut.
  StageId stage_id = 0;     // 0 unless the session is active or standby.
  StageName removed_stage;  // The stage of the accepted request, if it has been removed since.
  std::optional<std::uint32_t> accepted_request_id;
  std::uint32_t newest_request_id = 0;
  Duration refused_frame_age{};  // As in DistanceRefusal, if that request was refused as TooFar.
  std::optional<JoinResult> refusal;                 // Of that request.
  bool is_trial = false;                             // As in JoinRequest.
  bool is_time_shifted = false, is_standby = false;  // Of the accepted request.
  bool was_redirected = false;
  bool is_orphaned = false;  // Set by update_orphaned_sessions(). The session then gets no media.
  ViewerAccess access;
  std::optional<AccessDenial> denial;           // Once set, the answer to every control message.
  std::optional<ClusterTime> media_start_time;  // As in Seat.
  SessionStatus status;
  MediaSenderStatus sender_status;
  PathLossTracker path_loss;
  // From the last PlaybackReport.
  int layer_count = 0;
  Duration frame_age{};
  bool is_late = false;
};

// An insertion invalidates references to sessions.
using SessionMap = boost::unordered_flat_map<ConnectionId, ViewerSession>;

}  // namespace voxcast
