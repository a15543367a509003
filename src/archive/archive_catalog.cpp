#include "archive/archive_catalog.h"

#include <algorithm>

#include "archive/storage/archive_names.h"

namespace voxcast {
namespace {

// Returns the last interval that may belong to the same show as index.
IntervalIndex find_show_limit(const std::set<ShowEvent>& events, IntervalIndex index) {
  for (const auto& [range, kind] : events) {
    if (range.first_interval_index > index) return range.first_interval_index - 1;
  }
  return max_interval_index;
}

// earlier_index and later_index are consecutive entries of the manifest.
bool is_same_show(const std::set<ShowEvent>& events, IntervalIndex earlier_index,
                  IntervalIndex later_index) {
  return later_index <= std::min(earlier_index + max_intervals_between_segments,
                                 find_show_limit(events, earlier_index));
}

}  // namespace

Task<Result<std::vector<Show>>> ArchiveCatalog::list_shows() {
  VOXCAST_CO_RETURN_IF_ERROR(co_await monitor_.check_completeness());
  const auto stages = co_await manifest_.list_stages();
  VOXCAST_CO_RETURN_IF_ERROR(stages);
  std::vector<Show> shows;
  for (const StageName& stage : *stages)
    VOXCAST_CO_RETURN_IF_ERROR(co_await append_shows(stage, shows));
  co_return shows;
}

Task<Result<std::vector<SegmentId>>> ArchiveCatalog::list_segments(SegmentKey first_key) {
  VOXCAST_CO_RETURN_IF_ERROR(co_await monitor_.check_completeness());
  std::vector<SegmentId> ids;
  while (ids.empty()) {
    const auto first_index = co_await manifest_.find_first_interval(first_key);
    VOXCAST_CO_RETURN_IF_ERROR(first_index);
    if (!first_index->has_value()) break;
    const Result<ManifestBucket> bucket =
        co_await manifest_.read_bucket({first_key.stage, **first_index});
    VOXCAST_CO_RETURN_IF_ERROR(bucket);
    for (const auto& [index, entry] : bucket->entries) {
      if (index >= **first_index && entry.is_reported && !bucket->is_deleted(index))
        ids.push_back(entry.id);
    }
    first_key.interval_index = get_bucket_start(**first_index) + intervals_per_bucket;
  }
  co_return ids;
}

Task<Result<std::optional<IntervalRange>>> ArchiveCatalog::find_show_remainder(SegmentKey key) {
  VOXCAST_CO_RETURN_IF_ERROR(co_await monitor_.check_completeness());
  const auto entry = co_await manifest_.read_entry(key);
  VOXCAST_CO_RETURN_IF_ERROR(entry);
  if (!entry->has_value()) co_return std::optional<IntervalRange>();
  const auto events = co_await event_log_.fetch_events(key.stage);
  VOXCAST_CO_RETURN_IF_ERROR(events);
  const Result<IntervalIndex> last_index =
      co_await manifest_.find_show_end(key, find_show_limit(*events, key.interval_index));
  VOXCAST_CO_RETURN_IF_ERROR(last_index);
  co_return std::optional(IntervalRange{key.stage, key.interval_index, *last_index});
}

Task<Result<std::vector<IntervalRange>>> ArchiveCatalog::list_gaps(Show show) {
  const std::uint64_t epoch = monitor_.get_epoch();
  VOXCAST_CO_RETURN_IF_ERROR(co_await monitor_.check_completeness());
  for (const IntervalRange& gap : monitor_.get_coverage().list_gaps(show)) {
    for (IntervalIndex index = gap.first_interval_index; index <= gap.last_interval_index;) {
      const auto ids = co_await list_segments({show.stage, index});
      VOXCAST_CO_RETURN_IF_ERROR(ids);
      if (ids->empty()) break;
      for (const SegmentId& id : *ids) monitor_.add_coverage(epoch, id.key);
      index = ids->back().key.interval_index + 1;
    }
  }
  if (epoch == monitor_.get_epoch()) co_return monitor_.get_coverage().list_gaps(show);
  co_return make_error(ErrorCode::Unavailable, "the manifest was replaced during the listing");
}

std::uint64_t ArchiveCatalog::count_missing_intervals(const StageName& stage) const {
  const std::set<ShowEvent> events = event_log_.get_events(stage);
  std::uint64_t count = 0;
  std::optional<IntervalIndex> last_index;
  for (const IntervalRange& range : monitor_.get_coverage().list_ranges()) {
    if (range.stage != stage) continue;
    const bool continues_show =
        last_index && is_same_show(events, *last_index, range.first_interval_index);
    count = continues_show ? count + range.first_interval_index - *last_index - 1 : 0;
    last_index = range.last_interval_index;
  }
  return count;
}

Task<Status> ArchiveCatalog::append_shows(StageName stage, std::vector<Show>& shows) {
  const auto events = co_await event_log_.fetch_events(stage);
  VOXCAST_CO_RETURN_IF_ERROR(events);
  for (IntervalIndex next_index = 0;;) {
    const auto index = co_await manifest_.find_first_interval({stage, next_index});
    VOXCAST_CO_RETURN_IF_ERROR(index);
    if (!index->has_value()) co_return Status();
    // A show in progress may have gained a segment since its end was read.
    const bool continues_show = next_index > 0 && is_same_show(*events, next_index - 1, **index);
    Show& show = continues_show ? shows.back() : shows.emplace_back(Show{stage, **index});
    const Result<IntervalIndex> last_index =
        co_await manifest_.find_show_end({stage, **index}, find_show_limit(*events, **index));
    VOXCAST_CO_RETURN_IF_ERROR(last_index);
    show.last_interval_index = *last_index;
    next_index = *last_index + 1;
  }
}

}  // namespace voxcast
