// The part of ViewerShard that serves time-shifted viewers.
#include <vector>

#include "cluster/topology.h"
#include "relay/viewers/viewer_shard.h"

namespace voxcast {

bool ViewerShard::allows_rewind(const StageName& stage) const {
  const StageRecord* record =
      configuration_.membership ? find_stage(*configuration_.membership, stage) : nullptr;
  return record != nullptr && record->allows_rewind;
}

void ViewerShard::handle_part_request(TimePoint now, ViewerSession& session, ByteSpan message) {
  const auto request = parse_message<PartRequest>(message);
  const ShardStage* stage = find_stage_configuration(session.stage_id);
  if (!request || stage == nullptr || !session.is_active() || !configuration_.membership) return;
  part_server_.serve_request(now, session.connection, *request, configuration_.membership,
                             stage->name, session.is_time_shifted, session.parts);
}

void ViewerShard::update_part_rate(TimePoint now) {
  SpareCapacity capacity{
      .cpu_load = overload_.get_cpu_governor().get_load(),
      .is_shedding = fan_out_.get_stream_count() > 0 && overload_.get_load().is_overloaded(),
      .machine_rate_cap_mbps = overload_.get_rate_cap_mbps()};
  std::vector<ReservationId> reservation_ids;
  for (const auto& [connection, session] : sessions_) {
    if (!session.is_active()) continue;
    reservation_ids.push_back(session.access.reservation_id);
    capacity.viewer_count += session.is_time_shifted;
    capacity.egress_mbps -= session.sender_status.demand_mbps;
  }
  if (capacity.viewer_count > 0) {
    capacity.egress_mbps += budget_.get_egress_share_mbps(reservation_ids);
  } else {
    capacity = {.egress_mbps = 2 * PartServer::max_rate_mbps};
  }
  report_.sessions.sent_size += part_server_.update_rate_limit(now, capacity);
}

}  // namespace voxcast
