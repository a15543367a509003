#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "cluster/membership.h"
#include "timeshift/lru_cache.h"
#include "timeshift/part_messages.h"

namespace voxcast {

struct CachedPart {
  std::string bytes;
  std::uint32_t hash = 0;
};

struct PartLookup {
  std::shared_ptr<const CachedPart> part;               // Null in a refusal.
  PartRefusalCause cause = PartRefusalCause::Fetching;  // Of the refusal.
};

// A part or a timeline that the cache lacks.
struct PartFetch {
  PartKey key;
  TimePoint start_time;
  std::shared_ptr<const Membership> membership;
  bool is_read_ahead = false;
  // Not a fetch of its own: a viewer now waits for the part, which is being read ahead.
  bool is_promotion = false;
};

struct PartCacheStatus {
  std::size_t size = 0;
  std::uint64_t fetched_part_count = 0;
};

// The recorded parts that a relay holds for all its threads. It returns a part only if a timeline
// that was requested within timeline_lease_duration lists its segment, with the same on-air time.
class PartCache {
 public:
  // Parts that are waited for. A position has about ten in progress for a third of the time.
  static constexpr std::size_t max_fetch_count = 8192;

  // start_fetch runs on the thread of find_part(), and must not call the cache before it returns.
  // Each call except a promotion must be answered by finish_fetch().
  PartCache(std::size_t capacity, std::function<void(PartFetch)> start_fetch)
      : start_fetch_(std::move(start_fetch)), parts_(capacity) {}

  PartLookup find_part(TimePoint now, const std::shared_ptr<const Membership>& membership,
                       const StageName& stage, const PartId& id);
  void finish_fetch(TimePoint now, const PartFetch& fetch, Result<std::string> bytes);
  PartCacheStatus get_status() const;

 private:
  struct Stage {
    ShowTimeline timeline;
    std::shared_ptr<const CachedPart> serialized_timeline;
    TimePoint lease_start_time = TimePoint::min();
  };
  struct RunningFetch {
    PartRefusalCause cause;  // The answer until it ends.
    bool is_read_ahead;
  };
  struct Failure {
    PartRefusalCause cause = PartRefusalCause::ArchiveUnavailable;
    TimePoint retry_time;
  };

  PartRefusalCause request_fetch(PartFetch fetch);
  Status store_timeline(const PartFetch& fetch, std::shared_ptr<const CachedPart> part);

  std::function<void(PartFetch)> start_fetch_;
  mutable std::mutex mutex_;
  std::map<StageName, Stage> stages_;
  LruCache<PartKey, std::shared_ptr<const CachedPart>> parts_;
  std::map<PartKey, RunningFetch> fetches_;
  std::map<PartKey, Failure> failures_;
  TimePoint failure_sweep_time_ = TimePoint::min();
  std::uint64_t fetched_part_count_ = 0;
};

}  // namespace voxcast
