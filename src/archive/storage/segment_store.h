#pragma once

#include <map>
#include <set>
#include <utility>

#include "archive/disk.h"
#include "archive/show.h"
#include "core/task.h"

namespace voxcast {

// The files that one node has for one interval.
struct StoredInterval {
  std::vector<std::uint64_t> segment_hashes;
  bool has_commit_record = false;
};

using StoredBucket = std::map<IntervalIndex, StoredInterval>;

// Whether a read failed because of the file's contents or its sectors, so that a rewrite repairs
// it.
inline bool is_file_damage(const Error& error) {
  return error.code == ErrorCode::Corrupt || error.code == ErrorCode::Io;
}

// Both are relative to the disk's root.
std::string get_segment_path(const SegmentKey& key, std::uint64_t hash);
std::string get_commit_path(const SegmentKey& key);

// Segments and commit records on one disk: STAGE/BUCKET/INTERVAL.HASH.vxs and INTERVAL.commit.
// Every read is verified, and fails with Corrupt rather than return other bytes.
class SegmentStore {
 public:
  explicit SegmentStore(Disk& disk) : disk_(disk) {}

  Task<Status> write_segment(SegmentId id, SharedContents contents);
  Task<Result<SharedContents>> read_segment(SegmentKey key, std::uint64_t hash);
  Task<Status> write_commit_record(SegmentRecord record);
  Task<Result<SegmentRecord>> read_commit_record(SegmentKey key);
  Task<Status> remove_interval(SegmentKey key, StoredInterval files);
  // An event is the file STAGE/FIRST-LAST.deleted or STAGE/FIRST-LAST.start.
  Task<Status> write_event(const ShowEvent& event);
  // Omits an unreadable file, and one that neither a checksum nor the stored segments confirm.
  Task<Result<std::vector<ShowEvent>>> list_events(StageName stage);

  Task<Result<std::vector<StageName>>> list_stages();
  // Returns the first interval of each bucket, in order.
  Task<Result<std::vector<IntervalIndex>>> list_buckets(StageName stage);
  // Lists the bucket that contains key.
  Task<Result<StoredBucket>> list_bucket(SegmentKey key);

  // Whether the last read of the segment's file found other bytes, and no write has followed.
  bool is_corrupt(const SegmentId& id) const { return corrupt_files_.contains({id.key, id.hash}); }
  // Returns the intervals in which a read has found a new corrupt file since the previous call.
  std::set<SegmentKey> take_new_corrupt_keys() { return std::exchange(new_corrupt_keys_, {}); }

  // The outcome of the last write.
  const Status& get_write_status() const { return write_status_; }

 private:
  Task<Result<std::optional<ShowEvent>>> parse_empty_tombstone(StageName stage, std::string name);
  Task<Status> write_file(std::string path, SharedContents contents);
  Task<Result<SharedContents>> read_file(std::string path);
  Task<Result<std::vector<std::string>>> list_directory(std::string path);
  template <typename Outcome, typename Operation>
  Task<Outcome> run_operation(Operation operation);

  Disk& disk_;
  Status write_status_;
  std::set<std::pair<SegmentKey, std::uint64_t>> corrupt_files_;  // With the hash in the name.
  std::set<SegmentKey> new_corrupt_keys_;
  // Shared with the disk's callbacks, which may outlive this object.
  std::shared_ptr<std::size_t> pending_count_ = std::make_shared<std::size_t>(0);
};

}  // namespace voxcast
