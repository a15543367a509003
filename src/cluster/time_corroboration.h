#pragma once

#include <optional>
#include <span>

#include "protocol/node_messages.h"

// Keeps one node's timebase file or wall clock from moving the cluster time.
namespace voxcast {

// A time counts only if a second one is at most this far behind it. Nodes that stop together
// persist times within Timebase::persist_interval of each other.
inline constexpr Duration max_uncorroborated_lead = 30s;

// What a node knows about the time before it is synchronized.
struct TimeEvidence {
  ClusterTime persisted_time;  // Zero if the node has none.
  ClusterTime wall_time;
};

// Returns the time at which a new timebase starts: the latest corroborated one among the persisted
// times and own.wall_time. A persisted time that no other node's contradicts also counts.
ClusterTime choose_start_time(const TimeEvidence& own, std::span<const TimeEvidence> peers);

// Holds the TimeClaim that a synchronized node passes on, until a second node makes one.
class TimeClaimTracker {
 public:
  // Returns the time to step to, if claim and an earlier one are from different nodes.
  std::optional<ClusterTime> add_claim(ClusterTime cluster_now, const TimeClaim& claim);
  std::optional<TimeClaim> get_claim(ClusterTime cluster_now) const;

 private:
  TimeClaim claim_;
};

}  // namespace voxcast
