#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "archive/archive_catalog.h"
#include "archive/replication/segment_replica.h"
#include "timeshift/lru_cache.h"
#include "timeshift/part_messages.h"
#include "timeshift/segment_packer.h"

namespace voxcast {

// What a RewindService uses apart from the recording, which thus never waits for it.
struct RewindResources {
  JobRunner* jobs = &get_inline_job_runner();
  Disk* disk = nullptr;  // Of the same directory. Null: the recording's.
};

// Serves rewind_routes: the latest show of each stage with `rewind = true`, to relays.
class RewindService {
 public:
  // Lets one read of a segment serve every relay. With many positions, a segment is evicted before
  // its detail is requested, and is then read again, normally from the page cache.
  static constexpr std::size_t cache_capacity = 256 << 20;
  // The disk has at most this many reads to delay the recording's writes with.
  static constexpr std::size_t max_concurrent_read_count = 8;
  // A read that has not started by then fails, before the relay asks a second node for the same.
  static constexpr Duration queue_timeout = 300ms;

  RewindService(ArchiveCatalog& catalog, ManifestMonitor& monitor, ShowEventLog& event_log,
                SegmentReplica& replica, Disk& disk, JobRunner& jobs, TaskTimer& timer)
      : catalog_(catalog),
        monitor_(monitor),
        event_log_(event_log),
        replica_(replica),
        disk_(disk),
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
    // The newest that has arrived. Null after timeline_lease_duration.
    SharedView recent_view;
    std::uint64_t refresh_count = 0;
  };

  using QueuePosition = std::pair<FetchPriority, std::uint64_t>;  // And the order of arrival.
  struct Read {
    std::shared_ptr<SharedOutcome<SharedSegment>> outcome;
    SharedView view;
    std::optional<QueuePosition> queue_position;  // Absent once it has started.
  };

  template <typename Value>
  static Task<Result<Value>> await_outcome(std::shared_ptr<SharedOutcome<Value>> outcome);
  std::shared_ptr<SharedOutcome<SharedView>> refresh_view(Stage& stage);
  Task<Result<SharedView>> get_view(StageName name);
  Task<Result<SharedView>> fetch_view(StageName name, bool checks_whole_show);
  Task<Result<std::string>> read_parts(PartsQuery query);
  Task<Result<SharedSegment>> get_segment(PartKey key, FetchPriority priority, SharedView view);
  void queue_read(const PartKey& key, FetchPriority priority, SharedView view);
  Task<Result<SharedSegment>> load_segment(PartKey key, SharedView view);
  Task<Result<SharedSegment>> pack_file(SegmentId id, Result<SharedContents> contents, PartKey key,
                                        SharedView view);
  Task<Result<SegmentId>> find_segment_id(SegmentKey key);
  void start_queued_reads();

  ArchiveCatalog& catalog_;
  ManifestMonitor& monitor_;
  ShowEventLog& event_log_;
  SegmentReplica& replica_;
  Disk& disk_;
  JobRunner& jobs_;
  TaskTimer& timer_;
  std::map<StageName, Stage> stages_;
  LruCache<SegmentKey, std::uint64_t> segment_hashes_{1 << 16};
  // These three have the key of the segment's head.
  LruCache<PartKey, SharedSegment> segments_{cache_capacity};
  std::map<PartKey, Read> reads_;
  std::map<QueuePosition, PartKey> queued_reads_;
  std::uint64_t queued_read_total_ = 0;
  std::uint64_t read_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace voxcast
