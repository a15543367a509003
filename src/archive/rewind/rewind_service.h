#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "archive/archive_catalog.h"
#include "archive/replication/segment_replica.h"
#include "timeshift/lru_cache.h"
#include "timeshift/part_messages.h"
#include "timeshift/segment_packer.h"

namespace voxcast {

// Serves rewind_routes: the latest show of each stage with `rewind = true`, to relays.
class RewindService {
 public:
  // Holds a segment from the request for its head to those for its detail.
  static constexpr std::size_t cache_capacity = 256 << 20;
  // The writes of the recording wait for at most this many reads.
  static constexpr std::size_t max_concurrent_read_count = 4;
  static constexpr std::size_t max_queued_read_count = 256;

  RewindService(ArchiveCatalog& catalog, ManifestMonitor& monitor, ShowEventLog& event_log,
                SegmentReplica& replica, JobRunner& jobs, TaskTimer& timer)
      : catalog_(catalog),
        monitor_(monitor),
        event_log_(event_log),
        replica_(replica),
        jobs_(jobs),
        timer_(timer) {}

  void set_membership(const Membership& membership);
  Task<Result<std::string>> serve_request(std::string target, std::string body);
  // Counts the segments that were read from the disk for relays.
  std::uint64_t get_read_count() const { return read_count_; }

 private:
  // The outcome of one task, which any number of requests await.
  template <typename Value>
  struct SharedOutcome {
    std::optional<Result<Value>> result;
    std::vector<std::function<void(TimePoint, Status)>> waiters;

    void set_result(Result<Value> value);
  };
  struct StageView {
    StageHistory history;
    ShowTimeline timeline;
  };
  using SharedView = std::shared_ptr<const StageView>;
  using SharedSegment = std::shared_ptr<const PackedSegment>;
  struct Stage {
    StageRecord record;
    std::shared_ptr<SharedOutcome<SharedView>> view;  // Null after max_timeline_age.
    std::uint64_t refresh_count = 0;
  };

  template <typename Value>
  static Task<Result<Value>> await_outcome(std::shared_ptr<SharedOutcome<Value>> outcome);
  Task<Result<SharedView>> get_view(StageName name);
  Task<Result<SharedView>> fetch_view(StageName name, bool checks_whole_show);
  Task<Result<std::string>> read_part(PartKey key);
  Task<Result<SharedSegment>> load_segment(PartKey key, SharedView view);
  Task<Result<SegmentId>> find_segment_id(SegmentKey key);
  void start_queued_reads();

  ArchiveCatalog& catalog_;
  ManifestMonitor& monitor_;
  ShowEventLog& event_log_;
  SegmentReplica& replica_;
  JobRunner& jobs_;
  TaskTimer& timer_;
  std::map<StageName, Stage> stages_;
  LruCache<SegmentKey, std::uint64_t> segment_hashes_{1 << 16};
  // These three have the key of the segment's head.
  LruCache<PartKey, SharedSegment> segments_{cache_capacity};
  std::map<PartKey, std::shared_ptr<SharedOutcome<SharedSegment>>> reads_;
  std::deque<std::pair<PartKey, SharedView>> queued_reads_;
  std::uint64_t read_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace voxcast
