#include "relay/reserve_tracker.h"

#include <algorithm>
#include <cmath>

namespace voxcast {
namespace {

// A relay that has heard nothing by then admits on its own figures alone.
constexpr Duration startup_timeout = 2s;
// The sums lag by up to 2 s, and miss a subtree for a moment when it changes parent.
constexpr Duration sample_lifetime = 3s;

// Divides the cluster's excess among the relays in proportion to their spare capacity.
std::uint32_t compute_excess_share(const AdmissionLoad& own_load,
                                   const AdmissionLoad& cluster_load) {
  if (cluster_load.excess_count == 0) return 0;
  const double fraction = static_cast<double>(cluster_load.excess_count) /
                          std::max(cluster_load.excess_count, cluster_load.spare_count);
  return static_cast<std::uint32_t>(std::ceil(fraction * own_load.spare_count));
}

}  // namespace

std::size_t ReserveTracker::compute_withheld_count(
    TimePoint now, const AdmissionLoad& own_load,
    const std::optional<AdmissionLoad>& cluster_load) {
  if (!startup_end_time_) startup_end_time_ = now + startup_timeout;
  // After a restart of every relay, the viewers that are still returning are in no sum.
  if (cluster_load && !is_restart_) startup_end_time_ = now;
  if (now < *startup_end_time_) {
    // A subtree may return to this relay, and so be in no sum, just as the startup ends.
    if (cluster_load)
      samples_.push_back(
          {now, own_load.spare_count, compute_excess_share(own_load, *cluster_load)});
    return own_load.spare_count;
  }

  if (!cluster_load && !samples_.empty()) {
    // Without the sums, each viewer that has left may still be in another relay's reserve.
    withheld_count_ +=
        own_load.spare_count - std::min(own_load.spare_count, samples_.back().spare_count);
  }
  samples_.push_back(
      {now, own_load.spare_count,
       cluster_load ? compute_excess_share(own_load, *cluster_load) : withheld_count_});
  while (now - samples_.front().time > sample_lifetime) samples_.pop_front();
  if (!cluster_load) return withheld_count_;
  // A viewer that just left may be in another relay's reserve without being in the sums yet.
  const std::uint32_t departed_count =
      own_load.spare_count - std::ranges::min(samples_, {}, &Sample::spare_count).spare_count;
  withheld_count_ =
      departed_count + std::ranges::max(samples_, {}, &Sample::excess_share).excess_share;
  return withheld_count_;
}

}  // namespace voxcast
