#include "archive/spool/backfiller.h"

namespace voxcast {
namespace {

constexpr Duration poll_interval = 1s;

}  // namespace

Task<Status> Backfiller::poll_periodically() {
  while (true) {
    for (const NodeRecord& encoder : spools_.get_encoders()) {
      if (!active_encoder_names_.insert(encoder.name).second) continue;
      tasks_.start_task(backfill_from_spool(encoder), [this, name = encoder.name](const Status&) {
        active_encoder_names_.erase(name);
      });
    }
    co_await timer_.sleep_for(poll_interval);
  }
}

Task<Status> Backfiller::backfill_from_spool(NodeRecord encoder) {
  Result<std::vector<SegmentKey>> keys = co_await spools_.claim_segments(std::move(encoder));
  VOXCAST_CO_RETURN_IF_ERROR(keys);
  std::erase_if(*keys, [this](const SegmentKey& key) {
    return committer_.get_active_keys().contains(key) || !active_keys_.insert(key).second;
  });
  std::vector<Task<Status>> tasks;
  for (const SegmentKey& key : *keys) tasks.push_back(backfill_interval(key));
  // The spool offers a failed interval again.
  co_await gather_results(timer_, std::move(tasks));
  for (const SegmentKey& key : *keys) active_keys_.erase(key);
  co_return Status();
}

Task<Status> Backfiller::backfill_interval(SegmentKey key) {
  // An incomplete manifest may lack the interval's report or its tombstone.
  VOXCAST_CO_RETURN_IF_ERROR(co_await monitor_.check_completeness());
  Result<ManifestBucket> bucket = co_await manifest_.read_bucket(key);
  VOXCAST_CO_RETURN_IF_ERROR(bucket);
  if (!bucket->entries[key.interval_index].is_reported && !bucket->is_deleted(key.interval_index))
    co_return co_await committer_.commit_interval(key);
  spools_.release_segment(key);
  co_return Status();
}

}  // namespace voxcast
