#include "archive/replication/archive_repairer.h"

#include <algorithm>
#include <ranges>

#include "archive/archive_routes.h"
#include "archive/replication/commit_survey.h"
#include "archive/storage/archive_names.h"
#include "archive/supplement.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

constexpr Duration check_interval = 100ms;
// While nothing is known to be missing. A sweep costs about ten requests to etcd.
constexpr Duration sweep_interval = 4s;
constexpr Duration retry_interval = 1s;
constexpr int sweeps_per_full_sweep = 150;
// Overlaps transfers and fsyncs, and leaves disk queue space for the live recording.
constexpr std::size_t batch_size = 6;

std::set<IntervalIndex> list_unreported_intervals(const StoredBucket& files,
                                                  const ManifestBucket& bucket) {
  std::set<IntervalIndex> indexes;
  for (const auto& [index, stored] : files) {
    if (!bucket.entries.contains(index) && !bucket.is_deleted(index)) indexes.insert(index);
  }
  for (const auto& [index, entry] : bucket.entries) {
    if (!entry.is_reported) indexes.insert(index);
  }
  return indexes;
}

}  // namespace

ArchiveRepairer::ArchiveRepairer(Manifest& manifest, ManifestMonitor& monitor,
                                 ShowEventLog& event_log, SegmentStore& store,
                                 SegmentReplica& replica, SegmentCommitter& committer,
                                 ArchivePeers& peers, TaskTimer& timer)
    : manifest_(manifest),
      monitor_(monitor),
      event_log_(event_log),
      store_(store),
      replica_(replica),
      committer_(committer),
      peers_(peers),
      timer_(timer) {}

Task<Status> ArchiveRepairer::sweep_periodically() {
  while (monitor_.get_epoch() == 0) co_await timer_.sleep_for(check_interval);
  for (std::uint64_t sweep_count = 1;; ++sweep_count) {
    if (sweep_count % sweeps_per_full_sweep == 0) request_full_sweep();
    const std::uint64_t epoch = monitor_.get_epoch();
    status_.sweep_status = co_await sweep_archive(epoch);
    if (!status_.sweep_status) {
      status_.is_caught_up = false;
      const ErrorCode code = status_.sweep_status.error().code;
      status_.lacks_copies |= code != ErrorCode::Unavailable && code != ErrorCode::Timeout;
    }
    for (Duration remaining = status_.is_caught_up ? sweep_interval : retry_interval;
         remaining > 0s && !is_full_sweep_requested_ && epoch == monitor_.get_epoch();
         remaining -= check_interval) {
      co_await timer_.sleep_for(check_interval);
    }
  }
}

void ArchiveRepairer::request_sweep(const SegmentKey& key) {
  requested_sweep_counts_[{key.stage, get_bucket_start(key.interval_index)}] = 2;
}

Task<Status> ArchiveRepairer::sweep_archive(std::uint64_t epoch) {
  if (std::exchange(is_full_sweep_requested_, false) || !monitor_.is_synchronized()) {
    start_indexes_.clear();
    swept_intervals_ = {};
  }
  for (const SegmentKey& key : store_.take_new_corrupt_keys()) request_sweep(key);
  for (auto& [key, count] : requested_sweep_counts_) {
    start_indexes_[key.stage] = std::min(start_indexes_[key.stage], key.interval_index);
    --count;
  }
  std::erase_if(requested_sweep_counts_, [](const auto& entry) { return entry.second == 0; });
  if (!monitor_.is_synchronized()) VOXCAST_CO_RETURN_IF_ERROR(co_await restore_manifest());
  monitor_.mark_synchronized(epoch);
  // Until the manifest is complete, other nodes may restore entries that this pass does not see.
  const Status completeness = co_await monitor_.check_completeness();

  Pass pass{.max_copy_count = 1};
  VOXCAST_CO_RETURN_IF_ERROR(co_await sweep_stages(pass));
  if (pass.deferred_count > 0) {
    pass = {.max_copy_count = SIZE_MAX};
    VOXCAST_CO_RETURN_IF_ERROR(co_await sweep_stages(pass));
  }
  start_indexes_ = pass.next_start_indexes;
  status_.lost_count = pass.lost_count;
  lost_intervals_ = std::move(pass.lost_intervals);
  status_.is_caught_up = pass.repair_status && completeness;
  status_.lacks_copies = !pass.repair_status;
  co_return pass.repair_status;
}

Task<Status> ArchiveRepairer::sweep_stages(Pass& pass) {
  const auto stored_stages = co_await store_.list_stages();
  VOXCAST_CO_RETURN_IF_ERROR(stored_stages);
  const auto listed_stages = co_await manifest_.list_stages();
  VOXCAST_CO_RETURN_IF_ERROR(listed_stages);
  std::set<StageName> stages(stored_stages->begin(), stored_stages->end());
  stages.insert(listed_stages->begin(), listed_stages->end());
  for (const StageName& stage : stages)
    VOXCAST_CO_RETURN_IF_ERROR(co_await sweep_stage(pass, stage));
  co_return Status();
}

Task<Status> ArchiveRepairer::sweep_stage(Pass& pass, StageName stage) {
  VOXCAST_CO_RETURN_IF_ERROR(co_await apply_events(stage));
  VOXCAST_CO_RETURN_IF_ERROR(co_await include_new_entries(stage));
  const auto stored_starts = co_await store_.list_buckets(stage);
  VOXCAST_CO_RETURN_IF_ERROR(stored_starts);
  IntervalIndex next_index = start_indexes_[stage];
  IntervalIndex next_sweep_index = next_index;
  while (true) {
    const auto listed_index = co_await manifest_.find_first_interval({stage, next_index});
    VOXCAST_CO_RETURN_IF_ERROR(listed_index);
    const auto stored_start = std::ranges::lower_bound(*stored_starts, next_index);
    const IntervalIndex index =
        std::min(listed_index->value_or(max_interval_index),
                 stored_start == stored_starts->end() ? max_interval_index : *stored_start);
    if (index == max_interval_index) break;

    const IntervalIndex bucket_start = get_bucket_start(index);
    VOXCAST_CO_RETURN_IF_ERROR(co_await sweep_bucket(pass, {stage, bucket_start}));
    // Commits complete out of order, so the bucket before the newest may still grow.
    next_sweep_index = bucket_start - std::min(bucket_start, intervals_per_bucket);
    next_index = bucket_start + intervals_per_bucket;
  }
  IntervalIndex& start_index =
      pass.next_start_indexes.try_emplace(stage, next_sweep_index).first->second;
  start_index = std::min(start_index, next_sweep_index);
  co_return Status();
}

Task<Status> ArchiveRepairer::sweep_bucket(Pass& pass, SegmentKey bucket_key) {
  const Result<StoredBucket> files = co_await store_.list_bucket(bucket_key);
  VOXCAST_CO_RETURN_IF_ERROR(files);
  Result<ManifestBucket> bucket = co_await restore_bucket(bucket_key, *files);
  VOXCAST_CO_RETURN_IF_ERROR(bucket);
  VOXCAST_CO_RETURN_IF_ERROR(co_await remove_deleted_files(bucket_key.stage, *files, *bucket));
  const bool is_holder = peers_.is_holder(bucket_key.stage);

  std::vector<Task<Status>> tasks;
  std::optional<CopyCounts> copy_counts;
  for (const auto& [index, entry] : bucket->entries) {
    if (!entry.is_reported) continue;
    swept_intervals_.add_range({bucket_key.stage, index, index});
    // Any node may run a backfill, whether or not it holds the stage.
    if (committer_.is_report_pending(entry.id.key)) tasks.push_back(finish_commit(entry.id.key));
    if (!is_holder) continue;
    const bool is_stored = co_await has_copy(*files, entry.id);
    if (is_stored && !store_.is_corrupt(entry.id)) continue;
    if (!copy_counts) copy_counts = co_await count_copies(bucket_key);
    const std::size_t copy_count = copy_counts->by_interval[index];
    if (copy_count == 0 && copy_counts->has_all_answers) {
      tasks.push_back(search_lost_segment(pass, entry.id));
    } else if (is_stored) {
      continue;  // The scrubber replaces the corrupt file, and reports the damage.
    } else if (copy_count <= pass.max_copy_count) {
      tasks.push_back(repair_segment(entry.id));
    } else {
      ++pass.deferred_count;
    }
  }
  if (is_holder) {
    for (const IntervalIndex index : list_unreported_intervals(*files, *bucket))
      tasks.push_back(finish_commit({bucket_key.stage, index}));
  }

  if (const Status status = co_await run_in_batches(std::move(tasks)); !status) {
    pass.repair_status = status;
    pass.next_start_indexes.try_emplace(bucket_key.stage, bucket_key.interval_index);
  }
  co_return Status();
}

// Extends the sweep to the older entries that other nodes have backfilled or restored.
Task<Status> ArchiveRepairer::include_new_entries(StageName stage) {
  if (start_indexes_[stage] == 0) co_return Status();
  std::vector<IntervalRange> gaps =
      swept_intervals_.list_gaps({stage, 0, start_indexes_[stage] - 1});
  const auto index = co_await manifest_.find_interval_in_ranges(std::move(gaps));
  VOXCAST_CO_RETURN_IF_ERROR(index);
  if (index->has_value()) start_indexes_[stage] = get_bucket_start(**index);
  co_return Status();
}

// Adds what the manifest lacks of this node's disk. Replay waits for this, so it repairs nothing.
Task<Status> ArchiveRepairer::restore_manifest() {
  const auto stages = co_await store_.list_stages();
  VOXCAST_CO_RETURN_IF_ERROR(stages);
  std::vector<Task<Status>> tasks;
  for (const StageName& stage : *stages) {
    VOXCAST_CO_RETURN_IF_ERROR(co_await apply_events(stage));
    const auto starts = co_await store_.list_buckets(stage);
    VOXCAST_CO_RETURN_IF_ERROR(starts);
    for (const IntervalIndex start : *starts) {
      if (!monitor_.get_coverage()
               .list_gaps({stage, start, start + intervals_per_bucket - 1})
               .empty())
        tasks.push_back(restore_uncovered_bucket({stage, start}));
    }
  }
  co_return co_await run_in_batches(std::move(tasks));
}

Task<Status> ArchiveRepairer::restore_uncovered_bucket(SegmentKey bucket_key) {
  const Result<StoredBucket> files = co_await store_.list_bucket(bucket_key);
  VOXCAST_CO_RETURN_IF_ERROR(files);
  if (!files->empty()) VOXCAST_CO_RETURN_IF_ERROR(co_await restore_bucket(bucket_key, *files));
  co_return Status();
}

// Extends the sweep to each deletion that is new to this run, whichever node received it.
Task<Status> ArchiveRepairer::apply_events(StageName stage) {
  const StageName base_stage = get_base_stage(stage);
  VOXCAST_CO_RETURN_IF_ERROR(co_await event_log_.synchronize_stage(base_stage));
  for (ShowEvent event : event_log_.get_events(base_stage)) {
    if (event.kind != ShowEvent::Kind::Deletion) continue;
    event.range.stage = stage;
    monitor_.remove_coverage(event.range);
    if (!seen_deletions_.insert(event).second) continue;
    start_indexes_[stage] =
        std::min(start_indexes_[stage], get_bucket_start(event.range.first_interval_index));
  }
  co_return Status();
}

// Returns the manifest's bucket, after adding the entries that it has lost.
Task<Result<ManifestBucket>> ArchiveRepairer::restore_bucket(SegmentKey bucket_key,
                                                             const StoredBucket& files) {
  const std::uint64_t epoch = monitor_.get_epoch();
  while (true) {
    Result<ManifestBucket> bucket = co_await manifest_.read_bucket(bucket_key);
    VOXCAST_CO_RETURN_IF_ERROR(bucket);
    for (const auto& [index, entry] : bucket->entries) {
      if (entry.is_reported) monitor_.add_coverage(epoch, entry.id.key);
    }
    const auto entries = co_await find_lost_entries(bucket_key, files, *bucket);
    VOXCAST_CO_RETURN_IF_ERROR(entries);
    if (entries->empty()) co_return bucket;
    const Result<bool> has_swapped = co_await manifest_.swap_entries(*entries);
    VOXCAST_CO_RETURN_IF_ERROR(has_swapped);
    if (*has_swapped) status_.restored_count += entries->size();
  }
}

Task<Result<std::vector<ManifestEntry>>> ArchiveRepairer::find_lost_entries(
    SegmentKey bucket_key, const StoredBucket& files, const ManifestBucket& bucket) {
  std::map<IntervalIndex, ManifestEntry> listed_entries = bucket.entries;
  std::set<IntervalIndex> indexes;
  for (const auto& [index, stored] : files) {
    const ManifestEntry& entry = listed_entries[index];
    if (!stored.has_commit_record || entry.is_reported || bucket.is_deleted(index)) continue;
    const Result<SegmentRecord> record =
        co_await store_.read_commit_record({bucket_key.stage, index});
    if (!record && is_file_damage(record.error())) continue;
    VOXCAST_CO_RETURN_IF_ERROR(record);
    if (entry.id != record->get_id()) indexes.insert(index);
  }
  std::vector<ManifestEntry> entries;
  if (indexes.empty()) co_return entries;
  const CommitSurvey survey = co_await CommitSurvey::ask_nodes(peers_, bucket_key, indexes);
  for (const IntervalIndex index : indexes) {
    const auto hash = survey.select_hash(index);
    VOXCAST_CO_RETURN_IF_ERROR(hash);
    if (hash->has_value())
      entries.push_back(
          {{{bucket_key.stage, index}, **hash}, true, listed_entries[index].revision});
  }
  co_return entries;
}

Task<Status> ArchiveRepairer::remove_deleted_files(StageName stage, const StoredBucket& files,
                                                   ManifestBucket& bucket) {
  for (const Show& show : bucket.deleted_shows) {
    const auto is_deleted = [&](const auto& entry) { return show.contains_interval(entry.first); };
    // A commit that was under way during the deletion may have added an entry since.
    const bool has_entry = std::erase_if(bucket.entries, is_deleted) > 0;
    if (!event_log_.has_deletion(show)) continue;
    if (has_entry)
      VOXCAST_CO_RETURN_IF_ERROR(co_await manifest_.add_event({show, ShowEvent::Kind::Deletion}));
    for (const auto& [index, stored] : files | std::views::filter(is_deleted))
      VOXCAST_CO_RETURN_IF_ERROR(co_await store_.remove_interval({stage, index}, stored));
  }
  co_return Status();
}

Task<bool> ArchiveRepairer::has_copy(const StoredBucket& files, SegmentId id) {
  const auto stored = files.find(id.key.interval_index);
  if (stored == files.end() || !stored->second.has_commit_record ||
      std::ranges::count(stored->second.segment_hashes, id.hash) == 0)
    co_return false;
  if (stored->second.segment_hashes.size() == 1) co_return true;
  const Result<SegmentRecord> record = co_await store_.read_commit_record(id.key);
  co_return record.has_value() && record->hash == id.hash;
}

// No node has a committed copy, as after the restore of an older backup. The entry stays, and each
// sweep looks again, since a later restore may supply the segment.
Task<Status> ArchiveRepairer::search_lost_segment(Pass& pass, SegmentId id) {
  const Status status = co_await replica_.repair_segment(id);
  if (status) ++status_.repaired_count;
  if (status || status.error().code != ErrorCode::Unavailable) co_return status;
  ++pass.lost_count;
  pass.lost_intervals.add_range({id.key.stage, id.key.interval_index, id.key.interval_index});
  pass.next_start_indexes.try_emplace(id.key.stage, get_bucket_start(id.key.interval_index));
  co_return Status();
}

Task<ArchiveRepairer::CopyCounts> ArchiveRepairer::count_copies(SegmentKey bucket_key) {
  const HttpCall call{archive_routes::list_copies, serialize_fields(bucket_key)};
  const auto answers = co_await peers_.call_peers(peers_.rank_peers(bucket_key.stage), call,
                                                  {archive_quorum_size, 100ms});
  CopyCounts copy_counts;
  for (const Result<std::string>& answer : answers) {
    const auto indexes = parse_fields<std::vector<IntervalIndex>>(answer);
    copy_counts.has_all_answers &= indexes.has_value();
    if (!indexes) continue;
    for (const IntervalIndex index : *indexes) ++copy_counts.by_interval[index];
  }
  co_return copy_counts;
}

Task<Status> ArchiveRepairer::repair_segment(SegmentId id) {
  status_.is_caught_up = false;
  status_.lacks_copies = true;
  VOXCAST_CO_RETURN_IF_ERROR(co_await replica_.repair_segment(std::move(id)));
  ++status_.repaired_count;
  co_return Status();
}

Task<Status> ArchiveRepairer::finish_commit(SegmentKey key) {
  if (committer_.get_active_keys().contains(key)) co_return Status();
  const Status status = co_await committer_.commit_interval(key);
  // The interval is deleted, or its only file is a damaged candidate.
  co_return !status && status.error().code == ErrorCode::NotFound ? Status() : status;
}

Task<Status> ArchiveRepairer::run_in_batches(std::vector<Task<Status>> tasks) {
  Status last_failure;
  for (std::size_t index = 0; index < tasks.size();) {
    std::vector<Task<Status>> batch;
    while (index < tasks.size() && batch.size() < batch_size)
      batch.push_back(std::move(tasks[index++]));
    for (const Status& status : co_await gather_results(timer_, std::move(batch))) {
      if (!status) last_failure = status;
    }
  }
  co_return last_failure;
}

}  // namespace voxcast
