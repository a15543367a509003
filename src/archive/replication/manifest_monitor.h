#pragma once

#include "archive/coverage_index.h"
#include "archive/replication/archive_peers.h"
#include "archive/storage/manifest.h"

namespace voxcast {

// Determines whether the manifest is complete: whether it lists every reported segment.
//
// Each node keeps rewriting its own SyncMarker, so a manifest that was lost or rolled back has an
// earlier one. That starts a new epoch, as does the start of the node, which cannot know what
// happened before. The manifest is complete once the nodes have compared it with their disks and
// written their markers in this epoch. A reported segment has two commit records, so one node is
// only waited for until a timeout; that wait covers another node's lost disk. More nodes may be
// missing if a peer confirms that the manifest has stayed complete since an earlier epoch.
//
// A node also stores, with its marker, which intervals it has seen reported in the manifest. A
// rollback reverts that coverage too, so after a restart only the rest of the disk is compared.
class ManifestMonitor {
 public:
  ManifestMonitor(Manifest& manifest, ArchivePeers& peers, TaskTimer& timer)
      : manifest_(manifest), peers_(peers), timer_(timer) {}

  // Never returns.
  Task<Status> renew_periodically();
  // Fails with Unavailable unless the manifest is complete.
  Task<Status> check_completeness();

  // Returns 0 until this node has written its first marker.
  std::uint64_t get_epoch() const { return epoch_; }
  bool is_synchronized() const { return is_synchronized_; }
  // Call after a sweep that began in epoch has found each of this node's commit records listed.
  void mark_synchronized(std::uint64_t epoch) { is_synchronized_ |= epoch == epoch_; }

  // The intervals that the manifest of this epoch is known to list as reported.
  const CoverageIndex& get_coverage() const { return coverage_; }
  // Call for a reported entry whose read began in epoch.
  void add_coverage(std::uint64_t epoch, const SegmentKey& key);
  void remove_coverage(const IntervalRange& range) { coverage_.remove_range(range); }

 private:
  Task<Status> start_epoch(std::int64_t stored_revision);
  Task<Status> renew_marker();
  Task<Status> request_confirmation();
  bool have_enough_nodes_synchronized(const std::map<NodeName, SyncMarker>& markers) const;

  Manifest& manifest_;
  ArchivePeers& peers_;
  TaskTimer& timer_;
  std::uint64_t epoch_ = 0;
  // Of the first and the last marker that this node wrote in this epoch.
  std::int64_t first_revision_ = INT64_MAX;
  std::int64_t last_revision_ = INT64_MAX;
  Duration waited_duration_{};  // Since the start of the epoch.
  CoverageIndex coverage_;
  std::uint64_t renewal_count_ = 0;
  bool is_synchronized_ = false;
  bool is_complete_ = false;
  bool is_requesting_confirmation_ = false;
  std::optional<std::uint64_t> confirmed_epoch_;
  TaskGroup tasks_;
};

}  // namespace voxcast
