#include "cluster/time_corroboration.h"

#include <algorithm>
#include <vector>

namespace voxcast {
namespace {

bool is_pending(const TimeClaim& claim, ClusterTime cluster_now) {
  return cluster_now < std::min(claim.persisted_time, claim.expiry_time);
}

}  // namespace

ClusterTime choose_start_time(const TimeEvidence& own, std::span<const TimeEvidence> peers) {
  std::vector<ClusterTime> persisted_times = {own.persisted_time};
  std::vector<ClusterTime> all_times = {own.persisted_time, own.wall_time};
  for (const TimeEvidence& peer : peers) {
    persisted_times.push_back(peer.persisted_time);
    all_times.insert(all_times.end(), {peer.persisted_time, peer.wall_time});
  }
  std::erase(persisted_times, ClusterTime());
  std::ranges::sort(all_times, std::greater());
  const ClusterTime second_latest_time = all_times[1];
  const ClusterTime max_time = second_latest_time + max_uncorroborated_lead;

  // Of two wall clocks, either may be the wrong one.
  ClusterTime start_time =
      own.wall_time <= max_time || peers.size() < 2 ? own.wall_time : second_latest_time;
  for (const ClusterTime time : persisted_times) {
    if (time <= max_time || persisted_times.size() == 1) start_time = std::max(start_time, time);
  }
  return start_time;
}

std::optional<ClusterTime> TimeClaimTracker::add_claim(ClusterTime cluster_now,
                                                       const TimeClaim& claim) {
  if (!is_pending(claim, cluster_now)) return std::nullopt;
  if (is_pending(claim_, cluster_now) && claim_.node_name != claim.node_name)
    return std::min(claim_.persisted_time, claim.persisted_time);
  claim_ = claim;
  return std::nullopt;
}

std::optional<TimeClaim> TimeClaimTracker::get_claim(ClusterTime cluster_now) const {
  return is_pending(claim_, cluster_now) ? std::optional(claim_) : std::nullopt;
}

}  // namespace voxcast
