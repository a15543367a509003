// The part of ViewerShard that ends a viewer's access after its admission.
#include <utility>

#include "relay/seats/seat_registry.h"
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
    if (cause) deny_session(session, *cause);
  }
}

void ViewerShard::collect_seats(TimePoint now) {
  if (!configuration_.clock) return;
  const ClusterTime cluster_now = configuration_.clock->get_cluster_time(now);
  if (report_.shard_index == 0)
    std::ranges::move(budget_.get_expired_seats(), std::back_inserter(report_.seats));
  for (auto& [connection, session] : sessions_) {
    const bool has_media = session.sender && session.status.is_media_allowed &&
                           fan_out_.get_newest_capture_time(now, session.stage_id);
    if (!has_media) {
      session.media_start_time.reset();
    } else if (!session.media_start_time) {
      session.media_start_time = cluster_now;
    }
    if (session.sender) report_.seats.push_back(session.make_seat(now, cluster_now, budget_));
  }
}

void ViewerShard::withhold_for_moved_viewer(TimePoint now, const ViewerSession& session) {
  if (!session.sender) return;
  Seat seat = session.make_seat(now, configuration_.clock->get_cluster_time(now), budget_);
  // This session has ended, so a registrar need not wait for its silence. An active session that
  // was heard at about this time replaces it, since its relay withholds in turn if the viewer moves
  // on.
  seat.receive_time -= max_seat_receive_lag + SeatReport::interval / 2;
  budget_.add_moved_session(now, seat);
}

// The last report of a primary releases what other relays withhold for a viewer that has left.
void ViewerShard::record_departure(TimePoint now, const ViewerSession& session) {
  if (!session.sender) return;
  if (session.is_trial) return withhold_for_moved_viewer(now, session);
  report_.seats.push_back(
      session.make_seat(now, configuration_.clock->get_cluster_time(now), budget_));
}

void ViewerShard::evict_sessions(TimePoint now, const std::vector<Eviction>& evictions) {
  std::set<ReservationId> moved_ids;
  // By ticket and viewer id, since each request of a viewer gets another reservation.
  std::set<std::pair<std::string_view, std::uint64_t>> displaced_viewers;
  for (const Eviction& eviction : evictions) {
    if (eviction.cause == EvictionCause::Moved) {
      moved_ids.insert(eviction.id.reservation_id);
    } else if (eviction.cause == EvictionCause::Displaced) {
      displaced_viewers.emplace(eviction.id.ticket_id, eviction.id.viewer_id);
    }
  }
  std::vector<ConnectionId> moved_connections;
  for (auto& [connection, session] : sessions_) {
    if (session.stage_id == 0) continue;
    const ResumeGrant& grant = *session.access.grant;
    if (displaced_viewers.contains({grant.ticket.id, grant.viewer_id})) {
      deny_session(session, JoinResult::TicketInUse);
    } else if (session.sender && moved_ids.contains(session.access.reservation_id)) {
      moved_connections.push_back(connection);
    }
  }
  for (const ConnectionId connection : moved_connections) {
    transport_.close_connection(connection);
    erase_session(connection);
  }
  check_access(now);
}

// The connection stays open, since the denial may be lost.
void ViewerShard::deny_session(ViewerSession& session, JoinResult cause) {
  const ShardStage* stage = find_stage_configuration(std::exchange(session.stage_id, 0));
  session.denial = {cause, stage != nullptr ? stage->state.state : StageState::Ended};
  session.accepted_request_id.reset();
  stop_stream(session);
  budget_.release_session(std::exchange(session.access.reservation_id, 0));
  ++report_.sessions.unauthorized_count;
  send_control_message(transport_, session.connection, *session.denial);
}

}  // namespace voxcast
