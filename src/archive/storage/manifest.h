#pragma once

#include <map>
#include <set>

#include "archive/show.h"
#include "cluster/key_value_store.h"

namespace voxcast {

struct ManifestEntry {
  SegmentId id;
  // Two nodes have a commit record, or the entry was restored from one.
  bool is_reported = false;
  std::int64_t revision = 0;  // 0 for an entry that is not in the manifest yet.
};

struct ManifestBucket {
  std::map<IntervalIndex, ManifestEntry> entries;
  std::vector<Show> deleted_shows;  // Of the whole stage.

  bool is_deleted(IntervalIndex index) const;
};

// A node's statement that the manifest has, or may lack, an entry for each of its commit records.
struct SyncMarker {
  bool is_synchronized = false;
  std::int64_t revision = 0;  // 0 if the marker does not exist.
};

// An archive node's statement that an operator has deleted show.
struct SignedDeletion {
  Show show;
  std::string signature;
  static auto get_fields(auto& self) { return std::tie(self.show, self.signature); }
};

// The archive's index in etcd: at most one segment for each interval of each stage.
class Manifest {
 public:
  explicit Manifest(KeyValueStore& store) : store_(store) {}

  Task<Result<std::optional<ManifestEntry>>> read_entry(SegmentKey key);
  // Writes entry if the stored one still has entry.revision. Returns the stored one in any case,
  // except that it fails with NotFound, and leaves no entry, if the interval is deleted.
  Task<Result<ManifestEntry>> swap_entry(ManifestEntry entry);
  // Writes all entries, at most a bucket, or returns false if any stored one has another revision.
  Task<Result<bool>> swap_entries(std::vector<ManifestEntry> entries);
  Task<Result<ManifestBucket>> read_bucket(SegmentKey key);

  // Returns the stages that have an entry or a signed deletion. It verifies no signature.
  Task<Result<std::vector<StageName>>> list_stages();
  // Returns the first interval of first_key.stage that has an entry, from first_key on.
  Task<Result<std::optional<IntervalIndex>>> find_first_interval(SegmentKey first_key);
  // Returns the first interval with an entry in ranges, which are in order.
  Task<Result<std::optional<IntervalIndex>>> find_interval_in_ranges(
      std::vector<IntervalRange> ranges);
  // Returns the last interval, at most max_index, of the show that has an entry for key.
  Task<Result<IntervalIndex>> find_show_end(SegmentKey key, IntervalIndex max_index);
  // A deletion also removes the show's entries. Its tombstone makes each node remove its files.
  // A deletion_signature is stored under another key, which 0.1.0 ignores.
  Task<Status> add_event(ShowEvent event, std::string deletion_signature = {});
  Task<Result<std::vector<SignedDeletion>>> read_signed_deletions(StageName stage);
  Task<Result<std::set<ShowEvent>>> read_events(StageName stage);

  Task<Result<std::map<NodeName, SyncMarker>>> read_markers();
  // Fails with Conflict unless the stored marker still has marker.revision. Returns the new one.
  // With coverage, the same transaction stores its longest ranges for read_coverage().
  Task<Result<SyncMarker>> swap_marker(NodeName node_name, SyncMarker marker,
                                       std::optional<std::vector<IntervalRange>> coverage);
  Task<Result<std::vector<IntervalRange>>> read_coverage(NodeName node_name);

 private:
  Task<Result<std::vector<ManifestEntry>>> read_entries(KeyRange range);
  Task<Result<std::optional<IntervalIndex>>> find_interval(KeyRange range);
  Task<Result<IntervalIndex>> skip_within_show(SegmentKey key, IntervalIndex max_index);

  KeyValueStore& store_;
};

}  // namespace voxcast
