#include "archive/replication/manifest_monitor.h"

#include <algorithm>
#include <utility>

#include "archive/archive_routes.h"

namespace voxcast {
namespace {

constexpr Duration renewal_interval = 1s;
// While listings are refused.
constexpr Duration incomplete_renewal_interval = 200ms;
// For the last node: to write any marker, and then to sweep its disk.
constexpr Duration unresponsive_node_timeout = 2s;
constexpr Duration sweeping_node_timeout = 30s;
constexpr int renewals_per_coverage_write = 10;

}  // namespace

Task<Status> ManifestMonitor::renew_periodically() {
  while (true) {
    std::ignore = co_await renew_marker();
    if (!is_complete_ && is_synchronized_ && confirmed_epoch_ != epoch_ &&
        !std::exchange(is_requesting_confirmation_, true)) {
      tasks_.start_task(request_confirmation(),
                        [this](const Status&) { is_requesting_confirmation_ = false; });
    }
    const Duration interval = is_complete_ ? renewal_interval : incomplete_renewal_interval;
    co_await timer_.sleep_for(interval);
    waited_duration_ += interval;
  }
}

Task<Status> ManifestMonitor::check_completeness() {
  const std::uint64_t epoch = epoch_;
  const std::int64_t written_revision = last_revision_;
  auto markers = co_await manifest_.read_markers();
  VOXCAST_CO_RETURN_IF_ERROR(markers);
  if (epoch == epoch_ && (*markers)[peers_.get_own_name()].revision >= written_revision &&
      (is_complete_ || have_enough_nodes_synchronized(*markers)))
    co_return Status();
  co_return make_error(ErrorCode::Unavailable,
                       "the archive nodes are comparing the manifest with their disks");
}

Task<Status> ManifestMonitor::renew_marker() {
  auto markers = co_await manifest_.read_markers();
  VOXCAST_CO_RETURN_IF_ERROR(markers);
  const std::int64_t stored_revision = (*markers)[peers_.get_own_name()].revision;
  if (stored_revision < last_revision_) co_return co_await start_epoch(stored_revision);
  is_complete_ |= have_enough_nodes_synchronized(*markers);
  std::optional<std::vector<IntervalRange>> ranges;
  if (++renewal_count_ % renewals_per_coverage_write == 0) ranges = coverage_.list_ranges();
  const auto marker = co_await manifest_.swap_marker(
      peers_.get_own_name(), {is_synchronized_, stored_revision}, std::move(ranges));
  VOXCAST_CO_RETURN_IF_ERROR(marker);
  last_revision_ = marker->revision;
  co_return Status();
}

Task<Status> ManifestMonitor::request_confirmation() {
  const std::uint64_t epoch = epoch_;
  std::vector<NodeRecord> peers = peers_.rank_peers({});
  std::erase_if(peers,
                [this](const NodeRecord& node) { return node.name == peers_.get_own_name(); });
  // In a smaller cluster, the marker of a peer that could confirm already suffices.
  if (peers.size() <= archive_quorum_size) co_return Status();
  const HttpCall call{archive_routes::check_manifest};
  const auto answers = co_await peers_.call_peers(peers, call, {.success_count = 1});
  if (std::ranges::any_of(answers, &Result<std::string>::has_value)) confirmed_epoch_ = epoch;
  co_return Status();
}

Task<Status> ManifestMonitor::start_epoch(std::int64_t stored_revision) {
  first_revision_ = last_revision_ = INT64_MAX;
  is_synchronized_ = is_complete_ = false;
  confirmed_epoch_.reset();
  // A recovery of etcd removes the markers, which voids the coverage.
  Result<std::vector<IntervalRange>> ranges = std::vector<IntervalRange>();
  if (stored_revision != 0) ranges = co_await manifest_.read_coverage(peers_.get_own_name());
  VOXCAST_CO_RETURN_IF_ERROR(ranges);
  const auto marker =
      co_await manifest_.swap_marker(peers_.get_own_name(), {false, stored_revision}, *ranges);
  VOXCAST_CO_RETURN_IF_ERROR(marker);
  ++epoch_;
  waited_duration_ = {};
  first_revision_ = last_revision_ = marker->revision;
  is_synchronized_ = false;  // A sweep of the previous epoch may have ended during the swap.
  coverage_ = {};
  for (const IntervalRange& range : *ranges) coverage_.add_range(range);
  co_return Status();
}

void ManifestMonitor::add_coverage(std::uint64_t epoch, const SegmentKey& key) {
  if (epoch == epoch_) coverage_.add_range({key.stage, key.interval_index, key.interval_index});
}

bool ManifestMonitor::have_enough_nodes_synchronized(
    const std::map<NodeName, SyncMarker>& markers) const {
  // After a loss of etcd, an empty node may be the first to register, and knows of no other.
  if (std::max(markers.size(), peers_.rank_peers({}).size()) < archive_quorum_size &&
      coverage_.list_ranges().empty())
    return false;
  std::size_t missing_count = 0;
  for (const NodeRecord& node : peers_.rank_peers({})) {
    const auto marker = markers.find(node.name);
    const bool is_unresponsive =
        marker == markers.end() || marker->second.revision < first_revision_;
    if (!is_unresponsive && marker->second.is_synchronized) continue;
    if (waited_duration_ < (is_unresponsive ? unresponsive_node_timeout : sweeping_node_timeout))
      return false;
    ++missing_count;
  }
  return missing_count < archive_quorum_size || (is_synchronized_ && confirmed_epoch_ == epoch_);
}

}  // namespace voxcast
