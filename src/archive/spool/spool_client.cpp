#include "archive/spool/spool_client.h"

#include <algorithm>

#include "cluster/topology.h"
#include "protocol/field_serialization.h"

namespace voxcast {

void SpoolClient::set_membership(const Membership& membership) {
  encoders_.clear();
  assigned_stages_.clear();
  for (const NodeRecord& node : membership.nodes) {
    if (node.role != Role::Encoder) continue;
    encoders_.push_back(node);
    assigned_stages_[node.name] = compute_assigned_stages(membership, node.name);
  }
}

bool SpoolClient::is_source(const NodeName& encoder_name, const StageName& stage) {
  return std::ranges::count(assigned_stages_[encoder_name], stage) > 0 ||
         (spooled_stages_.contains(encoder_name) &&
          std::ranges::count(spooled_stages_.at(encoder_name), stage) > 0);
}

Task<Result<std::string>> SpoolClient::call_spool(const NodeRecord& encoder, HttpCall call) {
  return call_node(client_, encoder, std::move(call));
}

Task<Result<std::vector<SegmentKey>>> SpoolClient::claim_segments(NodeRecord encoder) {
  auto claim =
      parse_fields<SpoolClaim>(co_await call_spool(encoder, {spool_routes::claim_segments}));
  VOXCAST_CO_RETURN_IF_ERROR(claim);
  spooled_stages_[encoder.name] = std::move(claim->stages);
  co_return std::move(claim->keys);
}

void SpoolClient::release_segment(const NodeRecord& encoder, const SegmentKey& key) {
  tasks_.start_task(call_spool(encoder, {spool_routes::release_segment, serialize_fields(key)}));
}

}  // namespace voxcast
