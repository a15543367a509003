#pragma once

#include <functional>

#include "relay/rewind/part_server.h"
#include "relay/shard_messages.h"
#include "relay/viewers/delivery_monitor.h"
#include "relay/viewers/fan_out.h"
#include "relay/viewers/handshake_policy.h"
#include "relay/viewers/join_policy.h"
#include "relay/viewers/overload_controller.h"
#include "relay/viewers/viewer_directory.h"
#include "relay/viewers/viewer_session.h"
#include "relay/viewers/viewing_recorder.h"

namespace voxcast {

// The sessions of a relay's viewers and their control messages; its FanOut sends their media. A
// relay runs one for each thread; they share only the AdmissionBudget and the layers.
class ViewerShard : public ConnectionHandler {
 public:
  using ReportCallback = std::function<void(TimePoint now, const ShardReport& report)>;

  // send_report must pass each report to RelayBackbone::handle_report().
  ViewerShard(Transport& transport, const AccessVerifier& verifier, AdmissionBudget& budget,
              const RelayOptions& options, std::size_t shard_index, ReportCallback send_report);

  void handle_update(TimePoint now, const ShardUpdate& update);
  bool has_connection(ConnectionId connection) const { return sessions_.contains(connection); }

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override;
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override;
  void handle_closed(TimePoint now, ConnectionId connection, const Error& reason) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  struct CaptureOffset {
    Duration max_offset{};
    TimePoint expiry_time = TimePoint::min();
  };

  void apply_configuration(TimePoint now, const ShardConfiguration& configuration);
  void handle_control_message(TimePoint now, ViewerSession& session, ByteSpan message);
  void handle_join(TimePoint now, ViewerSession& session, const JoinRequest& request);
  JoinResponse make_response(TimePoint now, ViewerSession& session, const JoinRequest& request,
                             JoinResult result);
  void attach_session(TimePoint now, ViewerSession& session, const JoinRequest& request,
                      StageId stage_id);
  void stop_stream(TimePoint now, ViewerSession& session, ViewingEnd end);
  void erase_session(TimePoint now, ConnectionId connection, SessionEnd end);
  const ShardStage* find_stage_configuration(StageId stage_id) const;
  void update_capture_offset(TimePoint now, StageId stage_id, Duration max_offset);
  Duration compute_clock_error(TimePoint now, StageId stage_id) const;
  ClockSample make_clock_sample(TimePoint now, const ViewerSession& session,
                                TimePoint request_send_time) const;
  SessionStatus make_status(TimePoint now, ViewerSession& session) const;
  void send_status(TimePoint now, ViewerSession& session);
  void send_audio(TimePoint now, ViewerSession& session, ClusterTime first_capture_time);
  void send_directory(const ViewerSession& session, const RelayList& relays);

  // These five are in viewer_shard_access.cpp.
  void handle_proof_message(TimePoint now, const ViewerSession& session, ByteSpan message);
  void check_access(TimePoint now);
  void update_seats(TimePoint now);
  void record_activity(TimePoint now, const ViewerSession& session);
  void release_session(TimePoint now, ViewerSession& session, SessionEnd end);
  void evict_sessions(TimePoint now, const std::vector<SeatVerdict>& evictions);
  void deny_session(TimePoint now, ViewerSession& session, JoinResult cause);

  // These three are in viewer_shard_rewind.cpp.
  bool allows_rewind(const StageName& stage) const;
  void handle_part_request(TimePoint now, ViewerSession& session, ByteSpan message);
  void update_part_rate(TimePoint now);

  void run_maintenance(TimePoint now);
  void update_cpu_limits(TimePoint now);
  void send_report(TimePoint now);

  Transport& transport_;
  const AccessVerifier& verifier_;
  AdmissionBudget& budget_;
  ReportCallback send_report_;
  JoinPolicy join_policy_;
  ViewerDirectory directory_;
  ShardConfiguration configuration_;
  FanOut fan_out_;
  PartServer part_server_;
  std::map<StageId, CaptureOffset> capture_offsets_;
  SessionMap sessions_;
  DeliveryMonitor delivery_monitor_;
  OverloadController overload_;
  HandshakePolicy handshake_policy_;
  ViewingRecorder viewings_;
  int full_layer_count_ = 0;  // Of the last frame.
  TimePoint last_timeout_time_ = TimePoint::min();
  TimePoint maintenance_time_ = no_timeout;
  TimePoint seat_report_time_ = TimePoint::min();
  ShardReport report_;  // Its counters are current; the rest is as last sent.
};

}  // namespace voxcast
