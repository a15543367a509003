#include "archive/replication/archive_scrubber.h"

#include <utility>

namespace voxcast {
namespace {

// A small share of a disk's bandwidth; a 3-hour show takes about 20 minutes.
constexpr double scrubbed_bytes_per_second = 32e6;
constexpr Duration pass_interval = 1h;
constexpr Duration retry_interval = 10s;

}  // namespace

Task<Status> ArchiveScrubber::scrub_periodically() {
  while (true) {
    while (true) {
      failed_keys_.clear();
      if (co_await scrub_stages()) break;
      co_await timer_.sleep_for(retry_interval);
    }
    // A failure may be permanent, so it must not repeat the pass.
    for (Duration remaining = pass_interval; remaining > 0s; remaining -= retry_interval) {
      co_await timer_.sleep_for(retry_interval);
      const std::vector<SegmentKey> keys = std::exchange(failed_keys_, {});
      for (const SegmentKey& key : keys) std::ignore = co_await scrub_interval(key);
    }
  }
}

Task<Status> ArchiveScrubber::scrub_stages() {
  const auto stages = co_await store_.list_stages();
  VOXCAST_CO_RETURN_IF_ERROR(stages);
  Status last_failure;
  for (const StageName& stage : *stages) {
    const auto bucket_starts = co_await store_.list_buckets(stage);
    VOXCAST_CO_RETURN_IF_ERROR(bucket_starts);
    for (const IntervalIndex start : *bucket_starts) {
      if (const Status status = co_await scrub_bucket({stage, start}); !status)
        last_failure = status;
    }
  }
  co_return last_failure;
}

Task<Status> ArchiveScrubber::scrub_bucket(SegmentKey bucket_key) {
  const Result<StoredBucket> bucket = co_await store_.list_bucket(bucket_key);
  VOXCAST_CO_RETURN_IF_ERROR(bucket);
  for (const auto& [index, files] : *bucket) {
    if (files.has_commit_record) std::ignore = co_await scrub_interval({bucket_key.stage, index});
  }
  co_return Status();
}

Task<Status> ArchiveScrubber::scrub_interval(SegmentKey key) {
  const Result<SegmentRecord> record = co_await store_.read_commit_record(key);
  if (record && co_await store_.read_segment(key, record->hash)) {
    ++status_.verified_count;
    damaged_keys_.erase(key);
    co_await timer_.sleep_for(
        from_seconds(static_cast<double>(record->size) / scrubbed_bytes_per_second));
    co_return Status();
  }
  const Status status = co_await repair_interval(key);
  if (!status) failed_keys_.push_back(key);
  co_return status;
}

Task<Status> ArchiveScrubber::repair_interval(SegmentKey key) {
  const auto entry = co_await manifest_.read_entry(key);
  VOXCAST_CO_RETURN_IF_ERROR(entry);
  if (!entry->has_value() || !(*entry)->is_reported)
    co_return make_error(ErrorCode::Unavailable, "the manifest does not list the damaged interval");
  if (damaged_keys_.insert(key).second) ++status_.damaged_count;
  const Status status = co_await replica_.repair_segment((*entry)->id);
  if (status) damaged_keys_.erase(key);
  co_return status;
}

}  // namespace voxcast
