#pragma once

#include "client/session/freshness_monitor.h"
#include "client/session/session_pool.h"
#include "client/session/slow_relay_detector.h"

namespace voxcast {

// In a stall with relays that answer, the viewer tries another relay or transport after this time,
// and may return to a relay that it has left.
inline constexpr Duration stall_step_interval = 800ms;

// Notices when the primary stalls, and gives each session its SessionRank.
//
// Late frames alone do not count against the primary, since the access link may be the cause. All
// relays share that link's queue, so once a standby answers a ping, whatever the primary had sent
// by then has arrived or is lost. A standby outranks a stalled primary only with such an answer,
// and only if that names frames which the primary has not delivered.
class SessionRanker {
 public:
  SessionRanker(SessionPool& pool, const ViewerClock& clock, const ViewerOptions& options);

  // Starts the wait for the first frame of a new primary or stage.
  void restart_stream(TimePoint now);
  // Call after each new base layer of the primary. Returns true if it ends a stall.
  bool add_primary_frame(TimePoint now, ClusterTime capture_time);
  // Updates the pool's AccessLinkState, the stall and every rank.
  void update_ranks(TimePoint now);

  // A stall lasts while the primary is not Alive, or a frame is overdue that it has not excused.
  std::optional<TimePoint> get_stall_start_time() const { return stall_start_time_; }
  // Since when the primary has reported no source, whether or not that excuses a stall.
  std::optional<TimePoint> get_source_loss_time() const { return source_loss_time_; }
  // True if the relay of some live session has a source.
  bool is_source_known() const { return is_source_known_; }
  // Since when only the primary's short packets have arrived. Requires a primary.
  std::optional<TimePoint> get_large_packet_loss_time(TimePoint now) const;
  // Returns WebSocket while datagrams reach this viewer but carry no media, or only short packets.
  TransportKind get_preferred_transport(TimePoint now) const;
  // Returns when the next stall starts unless a frame arrives.
  TimePoint get_next_timeout() const;
  // True if the primary is distant, and its frames would often be too old.
  bool needs_nearer_relay() const;
  // True if the primary's clock error makes its frames too old, and that of session does not.
  bool avoids_clock_error(const RelaySession& session, const RelaySession& primary) const;
  // True if the path through the primary is too long for timely frames, and that of session is not.
  bool avoids_late_frames(TimePoint now, const RelaySession& session,
                          const RelaySession& primary) const;

 private:
  void update_link_state(TimePoint now);
  // Returns how much the primary's round trip has grown since it lost its source, or
  // Duration::max() if it has one or that is unknown.
  Duration measure_search_delay(TimePoint now);
  void update_source_state(TimePoint now, const RelaySession* primary);
  void update_stall(TimePoint now, const RelaySession& primary);
  void update_departure_load(TimePoint now, const RelaySession& primary);
  SessionHealth compute_health(TimePoint now, const RelaySession& session,
                               const RelaySession* primary) const;
  bool can_end_stall(const RelaySession& session, const RelaySession& primary) const;
  bool has_newer_frames(const RelaySession& session, const RelaySession& primary) const;
  Duration compute_slack(const RelaySession& session, Duration frame_age) const;
  Duration compute_usual_slack(const RelaySession& session) const;
  bool reports_timely_media(const RelaySession& session) const;
  // True if a nearer relay is known, and the frames of this one would often be too old.
  bool is_late_detour(const RelaySession& session) const;
  Duration compute_cost(const RelaySession& session) const;
  Duration get_path_round_trip_time(const RelaySession& session) const;

  SessionPool& pool_;
  const ViewerClock& clock_;
  const ViewerOptions& options_;
  FreshnessMonitor monitor_;
  SlowRelayDetector slow_relay_detector_;
  std::optional<TimePoint> stall_start_time_;
  std::optional<TimePoint> source_loss_time_;
  Duration min_idle_round_trip_time_ = Duration::max();  // Of the primary, since that time.
  bool is_source_known_ = false;
  bool is_link_down_ = false;
  // Since this time, the primary has reported frames and delivered none.
  std::optional<TimePoint> media_loss_time_;
  bool is_media_blocked_ = false;
  TimePoint datagram_retry_time_ = TimePoint::min();
  double departure_quantile_;
  double departure_load_ = 0;  // Stands for the primary's load in its cost.
  double previous_load_ = 0;
  TimePoint next_balance_time_ = TimePoint::min();
};

}  // namespace voxcast
