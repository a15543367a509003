#pragma once

#include <map>
#include <set>

#include "archive/replication/archive_peers.h"
#include "archive/segment_record.h"

namespace voxcast {

// The commit records that the archive nodes hold for one bucket. A reported segment has two, but an
// interrupted commit leaves one, so a single record does not show which segment was reported.
class CommitSurvey {
 public:
  // Waits up to 1 s for the last node, unless the first answers agree on each of indexes.
  static Task<CommitSurvey> ask_nodes(ArchivePeers& peers, SegmentKey bucket_key,
                                      std::set<IntervalIndex> indexes);

  // Returns the hash to list as reported, or nothing if no node has a record. Fails with
  // Unavailable while the nodes that did not answer may have reported another segment.
  Result<std::optional<std::uint64_t>> select_hash(IntervalIndex index) const;

 private:
  std::map<IntervalIndex, std::multiset<std::uint64_t>> hashes_;
  std::size_t unresponsive_count_ = 0;

  std::optional<std::uint64_t> find_quorum_hash(IntervalIndex index) const;
};

}  // namespace voxcast
