#include "relay/rewind/part_cache.h"

#include <utility>

#include <xxhash.h>

namespace voxcast {
namespace {

constexpr Duration timeline_refresh_interval = 500ms;
constexpr Duration failure_retry_delay = 200ms;
constexpr int max_lock_attempt_count = 4000;      // About 50 us.
constexpr std::size_t entry_overhead_size = 512;  // The keys, the nodes and the allocations.

}  // namespace

PartLookup PartCache::find_part(TimePoint now, const std::shared_ptr<const Membership>& membership,
                                const StageName& stage_name, const PartId& id) {
  // The fetching thread may be preempted while it holds the lock, and this one has live viewers.
  std::unique_lock lock(mutex_, std::defer_lock);
  for (int attempt_count = 0; !lock.try_lock(); ++attempt_count) {
    if (attempt_count == max_lock_attempt_count) return {.cause = PartRefusalCause::Fetching};
  }
  const Stage& stage = stages_[stage_name];
  if (now >= stage.lease_start_time + timeline_refresh_interval) {
    const PartRefusalCause cause = request_fetch({{stage_name, timeline_part_id}, now, membership});
    if (now >= stage.lease_start_time + timeline_lease_duration) return {.cause = cause};
  }
  if (id.is_timeline()) return {stage.serialized_timeline};
  PartKey key{stage_name, id, stage.timeline.list_segment_ranges(id.segment_index)};
  if (key.on_air_ranges.empty()) return {.cause = PartRefusalCause::NotFound};
  const auto* part = parts_.find_value(key);
  const PartLookup lookup =
      part ? PartLookup{*part} : PartLookup{.cause = request_fetch({key, now, membership})};
  // The viewer probably needs the same part of the next segment, and a miss costs it a round trip.
  key.on_air_ranges = stage.timeline.list_segment_ranges(++key.id.segment_index);
  if (!key.on_air_ranges.empty() && fetches_.size() < max_fetch_count / 2 &&
      parts_.find_value(key) == nullptr)
    request_fetch({std::move(key), now, membership, /*is_read_ahead=*/true});
  return lookup;
}

PartRefusalCause PartCache::request_fetch(PartFetch fetch) {
  if (const auto running = fetches_.find(fetch.key); running != fetches_.end()) {
    if (!fetch.is_read_ahead && std::exchange(running->second.is_read_ahead, false)) {
      fetch.is_promotion = true;
      start_fetch_(std::move(fetch));
    }
    return running->second.cause;
  }
  PartRefusalCause cause = PartRefusalCause::Fetching;
  if (const auto failure = failures_.find(fetch.key); failure != failures_.end()) {
    if (fetch.start_time < failure->second.retry_time) return failure->second.cause;
    if (failure->second.cause == PartRefusalCause::ArchiveUnavailable)
      cause = PartRefusalCause::ArchiveUnavailable;
    failures_.erase(failure);
  }
  if (fetches_.size() >= max_fetch_count && !fetch.key.id.is_timeline())
    return PartRefusalCause::RateLimited;
  fetches_[fetch.key] = {cause, fetch.is_read_ahead};
  start_fetch_(std::move(fetch));
  return cause;
}

void PartCache::finish_fetch(TimePoint now, const PartFetch& fetch, Result<std::string> bytes) {
  Status status = bytes ? Status() : bytes.error();
  std::shared_ptr<const CachedPart> part;
  if (bytes) {
    const auto hash = static_cast<std::uint32_t>(XXH3_64bits(bytes->data(), bytes->size()));
    part = std::make_shared<const CachedPart>(CachedPart{*std::move(bytes), hash});
  }
  const std::scoped_lock lock(mutex_);
  fetches_.erase(fetch.key);
  if (part && fetch.key.id.is_timeline()) {
    status = store_timeline(fetch, std::move(part));
  } else if (part) {
    ++fetched_part_count_;
    if (!parts_.insert_value(fetch.key, part, part->bytes.capacity() + entry_overhead_size))
      status = make_error(ErrorCode::NotFound, "the part exceeds the cache");
  }
  if (status) return;
  if (now >= failure_sweep_time_) {
    failure_sweep_time_ = now + failure_retry_delay;
    std::erase_if(failures_, [&](const auto& entry) {
      return now >= entry.second.retry_time + timeline_lease_duration;
    });
  }
  failures_[fetch.key] =
      status.error().code == ErrorCode::NotFound
          ? Failure{PartRefusalCause::NotFound, now + timeline_lease_duration}
          : Failure{PartRefusalCause::ArchiveUnavailable, now + failure_retry_delay};
}

Status PartCache::store_timeline(const PartFetch& fetch, std::shared_ptr<const CachedPart> part) {
  Result<ShowTimeline> timeline = parse_timeline(as_byte_span(part->bytes));
  VOXCAST_RETURN_IF_ERROR(timeline);
  Stage& stage = stages_[fetch.key.stage];
  // After a deletion or the start of another show, the memory is released at once.
  if (!stage.timeline.ranges.empty() &&
      (timeline->ranges.empty() || timeline->get_start_time() >= stage.timeline.get_end_time()))
    parts_.erase_keys_if([&](const PartKey& key) { return key.stage == fetch.key.stage; });
  stage = {*std::move(timeline), std::move(part), fetch.start_time};
  return {};
}

PartCacheStatus PartCache::get_status() const {
  const std::scoped_lock lock(mutex_);
  return {parts_.get_size(), fetched_part_count_};
}

}  // namespace voxcast
