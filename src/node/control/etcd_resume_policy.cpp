#include "node/control/etcd_resume_policy.h"

#include <algorithm>
#include <tuple>

namespace voxcast {
namespace {

auto get_data_rank(const EtcdMemberState& member) {
  return std::tuple(member.has_data, !member.is_damaged, member.log_position);
}

// A member that already votes cannot be excluded, so it precedes the others.
auto get_voter_rank(const EtcdMemberState& member) {
  return std::tuple(member.has_data && member.is_running, get_data_rank(member), member.name);
}

}  // namespace

bool has_newer_data(const EtcdMemberState& left, const EtcdMemberState& right) {
  return get_data_rank(left) > get_data_rank(right);
}

bool may_resume(const EtcdMemberState& member, std::span<const EtcdMemberState> peers) {
  const auto newest_peer = std::ranges::min_element(peers, has_newer_data);
  if (newest_peer == peers.end() || !has_newer_data(*newest_peer, member)) return true;
  const auto preceding_count = std::ranges::count_if(peers, [&](const EtcdMemberState& peer) {
    return &peer != &*newest_peer && get_voter_rank(peer) > get_voter_rank(member);
  });
  const auto max_stale_voter_count = (std::ssize(peers) + 1) / 2;  // One less than a quorum.
  return preceding_count < max_stale_voter_count;
}

}  // namespace voxcast
