#include "cluster/control/revocation_catch_up.h"

#include <algorithm>
#include <utility>

#include "cluster/control/control_routes.h"
#include "cluster/topology.h"

namespace voxcast {
namespace {

constexpr Duration control_timeout = 100ms, control_check_interval = 5ms;
// If every relay has restarted, both timeouts count toward the 2 s of P3.
constexpr Duration peer_timeout = 700ms;
constexpr std::size_t max_peer_count_per_role = 3;

}  // namespace

RevocationCatchUp::RevocationCatchUp(HttpClient& client, MembershipFollower& follower,
                                     NodeName own_name, std::function<void()> handle_completion)
    : client_(client), follower_(follower) {
  tasks_.start_task(update_revocations(std::move(own_name)),
                    [this, handle_completion = std::move(handle_completion)](const Status&) {
                      is_complete_ = true;
                      handle_completion();
                    });
}

Task<Status> RevocationCatchUp::update_revocations(NodeName own_name) {
  for (Duration waited{}; waited < control_timeout; waited += control_check_interval) {
    co_await timer_.sleep_for(control_check_interval);
    if (follower_.is_connected()) co_return Status();
  }
  Membership peers = follower_.get_membership();
  std::erase_if(peers.nodes, [&](const NodeRecord& node) { return node.name == own_name; });
  std::vector<Task<Status>> calls;
  for (const Role role : {Role::Encoder, Role::Relay}) {
    std::vector<const NodeRecord*> nodes = rank_nodes(peers, role, own_name);
    nodes.resize(std::min(nodes.size(), max_peer_count_per_role));
    for (const NodeRecord* node : nodes) calls.push_back(merge_revocations(*node));
  }
  co_await gather_results(timer_, std::move(calls), first_answer_quorum);
  co_return Status();
}

Task<Status> RevocationCatchUp::merge_revocations(NodeRecord peer) {
  const Result<std::string> body =
      co_await call_node(client_, peer, {control_routes::get_cached_membership, "", peer_timeout});
  VOXCAST_CO_RETURN_IF_ERROR(body);
  Result<MembershipSnapshot> snapshot = parse_membership_json<MembershipSnapshot>(*body);
  VOXCAST_CO_RETURN_IF_ERROR(snapshot);
  std::vector<std::string>& ids = snapshot->membership.revoked_tickets;
  std::ranges::sort(ids);
  if (!ids.empty()) follower_.add_revoked_tickets(ids);
  co_return Status();
}

}  // namespace voxcast
