#include "archive/replication/archive_scrubber.h"

namespace voxcast {
namespace {

// A small share of a disk's bandwidth; a 3-hour show takes about 20 minutes.
constexpr double scrubbed_bytes_per_second = 32e6;
constexpr Duration pass_interval = 1h;
constexpr Duration retry_interval = 10s;

}  // namespace

Task<Status> ArchiveScrubber::scrub_periodically() {
  while (true) {
    const Status status = co_await scrub_stages();
    co_await timer_.sleep_for(status ? pass_interval : retry_interval);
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
  Status last_failure;
  for (const auto& [index, files] : *bucket) {
    if (!files.has_commit_record) continue;
    if (const Status status = co_await scrub_interval({bucket_key.stage, index}); !status)
      last_failure = status;
  }
  co_return last_failure;
}

Task<Status> ArchiveScrubber::scrub_interval(SegmentKey key) {
  const Result<SegmentRecord> record = co_await store_.read_commit_record(key);
  if (record && co_await store_.read_segment(key, record->hash)) {
    ++status_.verified_count;
    co_await timer_.sleep_for(
        from_seconds(static_cast<double>(record->size) / scrubbed_bytes_per_second));
    co_return Status();
  }
  co_return co_await repair_interval(key);
}

Task<Status> ArchiveScrubber::repair_interval(SegmentKey key) {
  const auto entry = co_await manifest_.read_entry(key);
  VOXCAST_CO_RETURN_IF_ERROR(entry);
  if (!entry->has_value() || !(*entry)->is_reported)
    co_return make_error(ErrorCode::Unavailable, "the manifest does not list the damaged interval");
  ++status_.damaged_count;
  co_return co_await replica_.repair_segment((*entry)->id);
}

}  // namespace voxcast
