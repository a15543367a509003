#include "archive/archive_catalog.h"

#include <algorithm>

#include "archive/migration/legacy_history.h"
#include "archive/storage/archive_names.h"
#include "archive/supplement.h"

namespace voxcast {
namespace {

// Intervals from a capture until its report and the next sweep have added it to the coverage.
constexpr IntervalIndex max_coverage_lag_count = 8;

Error make_replacement_error() {
  return make_error(ErrorCode::Unavailable, "the manifest was replaced during the listing");
}

}  // namespace

Task<Result<std::vector<Show>>> ArchiveCatalog::list_shows() {
  VOXCAST_CO_RETURN_IF_ERROR(co_await monitor_.check_completeness());
  const auto stages = co_await manifest_.list_stages();
  VOXCAST_CO_RETURN_IF_ERROR(stages);
  std::vector<Show> shows;
  // A show may be only in the spools.
  std::set<StageName> names = event_log_.list_stages();
  names.insert(stages->begin(), stages->end());
  std::erase_if(names, is_supplement_stage);
  for (const StageName& stage : names)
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
  const auto history = co_await fetch_resolved_history(key.stage);
  VOXCAST_CO_RETURN_IF_ERROR(history);
  const auto ranges = co_await list_recorded_ranges(*history, key, true);
  VOXCAST_CO_RETURN_IF_ERROR(ranges);
  std::optional<IntervalRange> remainder = history->find_show(*ranges, key.interval_index);
  if (remainder) remainder->first_interval_index = key.interval_index;
  co_return remainder;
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
  co_return make_replacement_error();
}

std::uint64_t ArchiveCatalog::count_missing_intervals(const StageName& stage,
                                                      IntervalIndex current_index) const {
  const CoverageIndex& coverage = monitor_.get_coverage();
  const std::vector<IntervalRange> recorded_ranges = coverage.list_ranges(stage);
  const StageHistory history = event_log_.get_history(stage, recorded_ranges);
  const std::vector<Show> shows = history.derive_shows(recorded_ranges);
  if (shows.empty()) return 0;
  std::vector<IntervalRange> gaps = coverage.list_gaps(shows.back());
  if (!gaps.empty() && gaps.back().last_interval_index == shows.back().last_interval_index &&
      gaps.back().first_interval_index + max_coverage_lag_count > current_index)
    gaps.pop_back();
  return count_intervals(history.remove_ended_intervals(gaps));
}

Task<Result<StageHistory>> ArchiveCatalog::fetch_resolved_history(StageName stage) {
  Result<StageTimeline> timeline = co_await event_log_.fetch_timeline(stage);
  VOXCAST_CO_RETURN_IF_ERROR(timeline);
  const std::uint64_t epoch = monitor_.get_epoch();
  for (const IntervalRange& start : list_estimated_ranges(*timeline)) {
    // The coverage may lack reported intervals, which list_gaps() adds to it.
    VOXCAST_CO_RETURN_IF_ERROR(co_await list_gaps(start));
    for (IntervalIndex index = start.last_interval_index;;) {
      const auto uncovered = monitor_.get_coverage().list_gaps({stage, index, max_interval_index});
      if (uncovered.empty()) break;
      index = uncovered.front().first_interval_index;
      const IntervalRange interval{stage, index, index};
      const auto gaps = co_await list_gaps(interval);
      VOXCAST_CO_RETURN_IF_ERROR(gaps);
      if (!gaps->empty()) break;
    }
    if (epoch != monitor_.get_epoch()) co_return make_replacement_error();
  }
  resolve_legacy_estimates(*timeline, monitor_.get_coverage().list_ranges(stage));
  co_return StageHistory(*std::move(timeline));
}

Task<Status> ArchiveCatalog::append_shows(StageName stage, std::vector<Show>& shows) {
  const auto history = co_await fetch_resolved_history(stage);
  VOXCAST_CO_RETURN_IF_ERROR(history);
  const auto ranges = co_await list_recorded_ranges(*history, {stage, 0}, false);
  VOXCAST_CO_RETURN_IF_ERROR(ranges);
  std::ranges::move(history->derive_shows(*ranges), std::back_inserter(shows));
  co_return Status();
}

Task<Result<std::vector<IntervalRange>>> ArchiveCatalog::list_recorded_ranges(
    const StageHistory& history, SegmentKey first_key, bool stops_after_show) {
  const auto& [stage, first_index] = first_key;
  std::vector<IntervalRange> ranges;
  for (IntervalIndex next_index = first_index;;) {
    const auto index = co_await manifest_.find_first_interval({stage, next_index});
    VOXCAST_CO_RETURN_IF_ERROR(index);
    if (!index->has_value()) co_return ranges;
    const Result<IntervalIndex> last_index =
        co_await manifest_.find_show_end({stage, **index}, history.find_show_limit(**index));
    VOXCAST_CO_RETURN_IF_ERROR(last_index);
    ranges.push_back({stage, **index, *last_index});
    if (stops_after_show &&
        history.find_show(ranges, first_index) != history.find_show(ranges, **index))
      co_return ranges;
    next_index = *last_index + 1;
  }
}

}  // namespace voxcast
