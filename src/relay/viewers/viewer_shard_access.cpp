// The part of ViewerShard that ends a viewer's access after its admission.
#include <utility>

#include "relay/viewers/stage_proof.h"
#include "relay/viewers/viewer_shard.h"

namespace voxcast {

void ViewerShard::handle_proof_message(TimePoint now, const ViewerSession& session,
                                       ByteSpan message) {
  const ShardStage* stage = find_stage_configuration(session.stage_id);
  if (stage == nullptr) return;
  const ClusterTime cluster_now = configuration_.clock->get_cluster_time(now);
  if (parse_message<StageProofRequest>(message)) {
    send_control_message(transport_, session.connection,
                         issue_stage_proof(verifier_, cluster_now, *stage));
  } else if (const auto proof = parse_message<StageProof>(message)) {
    const auto batch = read_unknown_command(verifier_, cluster_now, *stage, *proof);
    if (!batch) return;
    report_.forwarded_commands[stage->name] = *batch;
    send_report(now);
  }
}

void ViewerShard::check_access(TimePoint now) {
  for (auto& [connection, session] : sessions_) {
    if (session.stage_id == 0) continue;
    const auto cause = join_policy_.find_denial_cause(now, configuration_, *session.access.grant,
                                                      find_stage_configuration(session.stage_id));
    if (cause) deny_session(now, session, *cause);
  }
}

void ViewerShard::update_seats(TimePoint now) {
  if (!configuration_.clock) return;
  const ClusterTime cluster_now = configuration_.clock->get_cluster_time(now);
  for (auto& [connection, session] : sessions_) {
    const bool has_media = session.sender && session.status.is_media_allowed &&
                           fan_out_.get_newest_capture_time(now, session.stage_id);
    if (!has_media && !(session.is_active() && session.is_time_shifted)) {
      session.media_start_time.reset();
    } else if (!session.media_start_time) {
      session.media_start_time = cluster_now;
    }
    record_activity(now, session);
  }
}

void ViewerShard::record_activity(TimePoint now, const ViewerSession& session) {
  if (!session.is_active()) return;
  budget_.record_activity(
      session.access.reservation_id,
      configuration_.clock->get_cluster_time(now) - (now - session.receive_time),
      session.media_start_time);
}

void ViewerShard::release_session(TimePoint now, ViewerSession& session, SessionEnd end) {
  record_activity(now, session);
  stop_stream(now, session, get_viewing_end(session, end));
  budget_.release_session(now, std::exchange(session.access.reservation_id, 0), end);
}

void ViewerShard::evict_sessions(TimePoint now, const std::vector<SeatVerdict>& evictions) {
  std::set<ReservationId> moved_ids;
  // By ticket and viewer id, since each request of a viewer gets another reservation.
  std::set<std::pair<std::string_view, std::uint64_t>> displaced_viewers;
  for (const auto& [action, seat] : evictions) {
    if (action == SeatAction::EvictMoved) {
      moved_ids.insert(seat.reservation_id);
    } else {
      displaced_viewers.emplace(seat.key.ticket_id, seat.key.viewer_id);
    }
  }
  std::vector<ConnectionId> moved_connections;
  for (auto& [connection, session] : sessions_) {
    if (session.stage_id == 0) continue;
    const ResumeGrant& grant = *session.access.grant;
    if (displaced_viewers.contains({grant.ticket.id, grant.viewer_id})) {
      deny_session(now, session, JoinResult::TicketInUse);
    } else if (session.is_active() && moved_ids.contains(session.access.reservation_id)) {
      moved_connections.push_back(connection);
    }
  }
  for (const ConnectionId connection : moved_connections) {
    transport_.close_connection(connection);
    erase_session(now, connection, SessionEnd::Moved);
  }
  check_access(now);
}

// The connection stays open, since the denial may be lost.
void ViewerShard::deny_session(TimePoint now, ViewerSession& session, JoinResult cause) {
  const ShardStage* stage = find_stage_configuration(std::exchange(session.stage_id, 0));
  session.denial = {cause, stage != nullptr ? stage->state.state : StageState::Ended};
  session.accepted_request_id.reset();
  if (!session.sender && stage != nullptr) viewings_.add_standby_denial(now, session, *stage);
  release_session(now, session, SessionEnd::Closed);
  ++report_.sessions.unauthorized_count;
  send_control_message(transport_, session.connection, *session.denial);
}

}  // namespace voxcast
