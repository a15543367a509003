#include "control/revocation_catch_up.h"

#include <algorithm>
#include <utility>

#include "cluster/topology.h"
#include "control/control_routes.h"
#include "control/revocations.h"

namespace voxcast {
namespace {

constexpr Duration control_timeout = 100ms, control_check_interval = 5ms;
// If every relay has restarted, both timeouts count toward the 2 s of P3.
constexpr Duration peer_timeout = 700ms;
constexpr std::size_t max_peer_count_per_role = 3;
constexpr std::size_t max_rig_count = 1;  // Each answer uses the venue's uplink.
// A later attempt delays no viewer, so it allows for a long list on a slow link.
constexpr Duration retry_timeout = 10s, retry_interval = 500ms;

// Between two standard libraries, equal lists may have different digests, which costs a transfer.
std::string compute_digest(const MembershipFollower& follower) {
  return std::to_string(std::hash<std::string>()(
      format_ticket_ids(follower.get_snapshot().membership.revoked_tickets)));
}

}  // namespace

std::string format_peer_revocations(const MembershipFollower& follower,
                                    std::string_view known_digest) {
  MembershipSnapshot answer;
  if (known_digest != compute_digest(follower)) answer = follower.get_cache();
  answer.revision = follower.is_confirmed() ? follower.get_snapshot().revision : 0;
  return format_membership_json(answer);
}

RevocationCatchUp::RevocationCatchUp(HttpClient& client, MembershipFollower& follower,
                                     NodeName own_name, SnapshotSigner verifier,
                                     std::function<void()> handle_completion)
    : client_(client), follower_(follower), verifier_(std::move(verifier)) {
  tasks_.start_task(update_revocations(std::move(own_name)),
                    [this, handle_completion = std::move(handle_completion)](const Status&) {
                      is_complete_ = true;
                      handle_completion();
                    });
}

Task<Status> RevocationCatchUp::update_revocations(NodeName own_name) {
  const bool has_empty_disk = !follower_.is_cacheable();
  for (Duration waited{}; waited < control_timeout; waited += control_check_interval) {
    co_await timer_.sleep_for(control_check_interval);
    if (follower_.is_connected()) break;
  }
  Membership peers = follower_.get_membership();
  std::erase_if(peers.nodes, [&](const NodeRecord& node) { return node.name == own_name; });
  const auto add_peers = [&](Role role, std::size_t max_count, std::vector<NodeRecord>& selected) {
    std::vector<const NodeRecord*> nodes = rank_nodes(peers, role, own_name);
    nodes.resize(std::min(nodes.size(), max_count));
    for (const NodeRecord* node : nodes) selected.push_back(*node);
  };
  std::vector<NodeRecord> media_peers;
  if (!follower_.is_connected()) {
    add_peers(Role::Encoder, max_peer_count_per_role, media_peers);
    add_peers(Role::Relay, max_peer_count_per_role, media_peers);
  }
  // etcd and the encoders may have lost their disks too. Their answers do not show that, so every
  // other peer is awaited.
  std::vector<NodeRecord> other_peers;
  if (has_empty_disk) {
    add_peers(Role::Archive, max_peer_count_per_role, other_peers);
    add_peers(Role::Rig, max_rig_count, other_peers);
  }
  std::vector<Task<Status>> groups;
  if (!media_peers.empty()) groups.push_back(ask_peers(media_peers, first_answer_quorum));
  if (!other_peers.empty()) groups.push_back(ask_peers(other_peers, {}));
  co_await gather_results(timer_, std::move(groups));
  co_return Status();
}

Task<Status> RevocationCatchUp::ask_peers(std::vector<NodeRecord> peers, Quorum quorum) {
  std::vector<Task<Status>> calls;
  calls.reserve(peers.size());
  for (const NodeRecord& peer : peers) calls.push_back(merge_revocations(peer, peer_timeout));
  co_await gather_results(timer_, std::move(calls), quorum);
  for (const NodeRecord& peer : peers) tasks_.start_task(retry_silent_peer(peer));
  co_return Status();
}

Task<Status> RevocationCatchUp::retry_silent_peer(NodeRecord peer) {
  while (!answered_peers_.contains(peer.name) && !follower_.is_confirmed()) {
    const Status status = co_await merge_revocations(peer, retry_timeout);
    if (!status) co_await timer_.sleep_for(retry_interval);
  }
  co_return Status();
}

Task<Status> RevocationCatchUp::merge_revocations(NodeRecord peer, Duration timeout) {
  const Result<std::string> body = co_await call_node(
      client_, peer, {control_routes::get_cached_membership, compute_digest(follower_), timeout});
  VOXCAST_CO_RETURN_IF_ERROR(body);
  const Result<MembershipSnapshot> cache = parse_membership_json<MembershipSnapshot>(*body);
  VOXCAST_CO_RETURN_IF_ERROR(cache);
  answered_peers_.insert(peer.name);
  // A copy with an invalid signature counts as absent.
  std::ignore = follower_.add_signed_revocations(cache->signed_copies, verifier_);
  // An encoder's disk may be of 0.1.0, which has no signatures.
  const std::set ids(cache->membership.revoked_tickets.begin(),
                     cache->membership.revoked_tickets.end());
  if (peer.role == Role::Encoder && !ids.empty())
    follower_.add_revoked_tickets({ids.begin(), ids.end()});
  if (cache->revision != 0) co_return Status();
  co_return make_error(ErrorCode::Unavailable, peer.name + " has only the list from its own disk");
}

}  // namespace voxcast
