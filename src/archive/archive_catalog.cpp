#include "archive/archive_catalog.h"

#include <algorithm>

#include "archive/storage/archive_names.h"

namespace voxcast {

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
      if (index >= **first_index && entry.is_reported) ids.push_back(entry.id);
    }
    first_key.interval_index = get_bucket_start(**first_index) + intervals_per_bucket;
  }
  co_return ids;
}

Task<Status> ArchiveCatalog::append_shows(StageName stage, std::vector<Show>& shows) {
  for (IntervalIndex next_index = 0;;) {
    const auto index = co_await manifest_.find_first_interval({stage, next_index});
    VOXCAST_CO_RETURN_IF_ERROR(index);
    if (!index->has_value()) co_return Status();
    // A show in progress may have gained a segment since its end was read.
    const bool continues_show =
        next_index > 0 && **index < next_index + max_intervals_between_segments;
    Show& show = continues_show ? shows.back() : shows.emplace_back(Show{stage, **index});
    const Result<IntervalIndex> last_index = co_await manifest_.find_show_end({stage, **index});
    VOXCAST_CO_RETURN_IF_ERROR(last_index);
    show.last_interval_index = *last_index;
    next_index = *last_index + 1;
  }
}

}  // namespace voxcast
