#include "control/etcd/etcd_resume_policy.h"

#include <algorithm>
#include <tuple>
#include <vector>

namespace voxcast {
namespace {

auto get_data_rank(const EtcdMemberState& member) {
  return std::tuple(member.has_data, !member.is_damaged, member.log_position);
}

// A member that already votes cannot be excluded, so it precedes the others.
auto get_voter_rank(const EtcdMemberState& member) {
  return std::tuple(member.has_data && member.is_running, get_data_rank(member), member.name);
}

std::ptrdiff_t get_max_minority_size(std::span<const EtcdMemberState> peers) {
  return (std::ssize(peers) + 1) / 2;
}

}  // namespace

std::uint64_t compute_cluster_token(const EtcdMemberState& member,
                                    std::span<const EtcdMemberState> peers) {
  std::uint64_t cluster_token = member.run_id;
  for (const EtcdMemberState& peer : peers) cluster_token += peer.run_id;
  return cluster_token;
}

void exclude_other_clusters(EtcdMemberState& member, std::span<EtcdMemberState> peers) {
  std::vector<EtcdMemberState*> members = {&member};
  for (EtcdMemberState& peer : peers) members.push_back(&peer);
  const auto get_cluster_rank = [&members](const EtcdMemberState* candidate) {
    const auto intact_count = std::ranges::count_if(members, [&](const EtcdMemberState* other) {
      return other->has_data && !other->is_damaged && other->cluster_id == candidate->cluster_id;
    });
    return std::tuple(intact_count, get_data_rank(*candidate), candidate->cluster_id);
  };
  const std::uint64_t cluster_id = std::ranges::max(members, {}, get_cluster_rank)->cluster_id;
  for (EtcdMemberState* other : members) {
    if (cluster_id == 0 || other->cluster_id == 0 || other->cluster_id == cluster_id) continue;
    other->has_data = other->is_running = other->is_damaged = false;
    other->log_position = {};
  }
}

bool has_newer_data(const EtcdMemberState& left, const EtcdMemberState& right) {
  return get_data_rank(left) > get_data_rank(right);
}

bool would_lose_peer_data(const EtcdMemberState& member, const EtcdMemberState& peer) {
  return has_newer_data(peer, member) ||
         (peer.has_data && peer.is_disk_unwritable && peer.log_position > member.log_position);
}

bool may_resume(const EtcdMemberState& member, std::span<const EtcdMemberState> peers) {
  const auto newest_peer = std::ranges::min_element(peers, has_newer_data);
  if (newest_peer == peers.end() || !has_newer_data(*newest_peer, member)) return true;
  const auto preceding_count = std::ranges::count_if(peers, [&](const EtcdMemberState& peer) {
    return &peer != &*newest_peer && get_voter_rank(peer) > get_voter_rank(member);
  });
  return preceding_count < get_max_minority_size(peers);
}

bool may_quarantine(const EtcdMemberState& member, std::span<const EtcdMemberState> peers) {
  LogPosition newest_unwritable_position = member.log_position;
  for (const EtcdMemberState& peer : peers) {
    if (peer.is_disk_unwritable)
      newest_unwritable_position = std::max(newest_unwritable_position, peer.log_position);
  }
  const auto can_replace_data = [&](const EtcdMemberState& peer) {
    if (!peer.has_data || !peer.is_running || peer.is_damaged) return false;
    return !member.is_disk_unwritable ||
           (!peer.is_disk_unwritable && peer.log_position >= newest_unwritable_position);
  };
  return member.is_damaged && std::ranges::any_of(peers, can_replace_data);
}

bool may_recover(const EtcdMemberState& member, std::span<const EtcdMemberState> peers) {
  const auto prevents_recovery = [&](const EtcdMemberState& peer) {
    return peer.is_running || (peer.has_data && peer.log_position > member.log_position);
  };
  const auto data_count = std::ranges::count_if(peers, &EtcdMemberState::has_data);
  const bool may_peers_bootstrap = member.cluster_token == compute_cluster_token(member, peers);
  return data_count < std::ssize(peers) && data_count <= get_max_minority_size(peers) &&
         !may_peers_bootstrap && std::ranges::none_of(peers, prevents_recovery);
}

}  // namespace voxcast
