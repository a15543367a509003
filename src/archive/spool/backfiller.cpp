#include "archive/spool/backfiller.h"

#include <fmt/core.h>

#include "archive/supplement.h"
#include "protocol/field_serialization.h"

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
  Result<std::vector<SegmentKey>> keys = co_await spools_.claim_segments(encoder);
  VOXCAST_CO_RETURN_IF_ERROR(keys);
  std::erase_if(*keys, [this](const SegmentKey& key) {
    return committer_.get_active_keys().contains(key) || !active_keys_.insert(key).second;
  });
  std::vector<Task<Status>> tasks;
  for (const SegmentKey& key : *keys) tasks.push_back(backfill_interval(encoder, key));
  // The spool offers a failed interval again.
  co_await gather_results(timer_, std::move(tasks));
  for (const SegmentKey& key : *keys) active_keys_.erase(key);
  co_return Status();
}

Task<Status> Backfiller::backfill_interval(NodeRecord encoder, SegmentKey key) {
  // An incomplete manifest may lack the interval's report or its tombstone.
  VOXCAST_CO_RETURN_IF_ERROR(co_await monitor_.check_completeness());
  Result<ManifestBucket> bucket = co_await manifest_.read_bucket(key);
  VOXCAST_CO_RETURN_IF_ERROR(bucket);
  if (bucket->is_deleted(key.interval_index)) {
    const IntervalRange range{key.stage, key.interval_index, key.interval_index};
    if (!event_log_.has_deletion(range))
      VOXCAST_CO_RETURN_IF_ERROR(co_await event_log_.synchronize_stage(key.stage));
    if (!event_log_.has_deletion(range))
      co_return make_error(ErrorCode::Unavailable, "no archive node has signed the deletion");
    for (const NodeRecord& source : spools_.get_encoders()) {
      if (spools_.is_source(source.name, key.stage)) spools_.release_segment(source, key);
    }
    co_return Status();
  }
  if (!bucket->entries[key.interval_index].is_reported)
    co_return co_await committer_.commit_interval(key);
  VOXCAST_CO_RETURN_IF_ERROR(co_await supplement_interval(encoder, key));
  spools_.release_segment(encoder, key);
  co_return Status();
}

Task<Status> Backfiller::supplement_interval(NodeRecord encoder, SegmentKey key) {
  const auto spooled = parse_fields<std::optional<SegmentSummary>>(
      co_await spools_.call_spool(encoder, {spool_routes::find_segment, serialize_fields(key)}));
  VOXCAST_CO_RETURN_IF_ERROR(spooled);
  if (!spooled->has_value()) co_return Status();
  SegmentSummary reported;
  for (int number = 0; number <= max_supplement_count; ++number) {
    const Result<SegmentId> id = co_await find_or_commit_supplement(encoder, key, number, reported);
    VOXCAST_CO_RETURN_IF_ERROR(id);
    const Result<SegmentSummary> stored = co_await replica_.fetch_summary(*id);
    VOXCAST_CO_RETURN_IF_ERROR(stored);
    if (stored->contains_recording(**spooled, selector_.get_frame_interval(key.stage)))
      co_return co_await replica_.confirm_commit(*id);
    if (number == 0) reported = *stored;
  }
  co_return make_error(ErrorCode::Conflict,
                       fmt::format("interval {} already has max_supplement_count {} supplements",
                                   key.interval_index, max_supplement_count));
}

Task<Result<SegmentId>> Backfiller::find_or_commit_supplement(NodeRecord encoder, SegmentKey key,
                                                              int number, SegmentSummary reported) {
  const SegmentKey supplement_key{get_supplement_stage(key.stage, number), key.interval_index};
  while (true) {
    const auto entry = co_await manifest_.read_entry(supplement_key);
    VOXCAST_CO_RETURN_IF_ERROR(entry);
    if (entry->has_value()) {
      if ((*entry)->is_reported) co_return (*entry)->id;
      VOXCAST_CO_RETURN_IF_ERROR(co_await committer_.commit_interval(supplement_key));
      continue;
    }
    if (number == 0)
      co_return make_error(ErrorCode::Conflict, "the manifest entry was removed during a backfill");
    Result<Segment> segment = co_await selector_.read_supplement(encoder, key, reported);
    VOXCAST_CO_RETURN_IF_ERROR(segment);
    segment->key = supplement_key;
    VOXCAST_CO_RETURN_IF_ERROR(co_await committer_.commit_supplement(serialize_segment(*segment)));
  }
}

}  // namespace voxcast
