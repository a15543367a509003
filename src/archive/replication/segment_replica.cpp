#include "archive/replication/segment_replica.h"

#include <algorithm>

#include <fmt/core.h>

#include "archive/archive_routes.h"
#include "archive/storage/sealed_file.h"
#include "protocol/field_serialization.h"

namespace voxcast {

void SegmentReplica::add_candidate(SerializedSegment segment) {
  handle_stamps_(segment.record.key.stage, segment.stamps);
  candidates_[segment.record.key] = {summarize_segment(segment),
                                     std::make_shared<std::string>(std::move(segment.contents))};
}

Task<Status> SegmentReplica::save_candidate(SegmentKey key) {
  const auto candidate = candidates_.find(key);
  if (candidate == candidates_.end()) co_return Status();
  const SegmentId id = candidate->second.summary.record.get_id();
  VOXCAST_CO_RETURN_IF_ERROR(co_await store_.write_segment(id, candidate->second.contents));
  // A merged candidate may have replaced it during the write.
  if (candidates_.contains(key) && candidates_[key].summary.record.hash == id.hash)
    candidates_.erase(key);
  co_return Status();
}

Task<Result<std::optional<SegmentSummary>>> SegmentReplica::find_candidate(SegmentKey key) {
  if (candidates_.contains(key)) co_return std::optional(candidates_[key].summary);
  if (const auto committed = co_await store_.read_commit_record(key))
    co_return std::optional(SegmentSummary{.record = *committed, .is_committed = true});

  Result<StoredBucket> bucket = co_await store_.list_bucket(key);
  VOXCAST_CO_RETURN_IF_ERROR(bucket);
  std::optional<SegmentSummary> best;
  for (const std::uint64_t hash : (*bucket)[key.interval_index].segment_hashes) {
    const Result<SegmentSummary> summary = co_await summarize_file({key, hash});
    if (summary && (!best || get_completeness(best->record) < get_completeness(summary->record)))
      best = *summary;
  }
  co_return best;
}

Task<Status> SegmentReplica::store_segment(SegmentId id) {
  Result<SharedContents> contents = co_await read_segment(id);
  VOXCAST_CO_RETURN_IF_ERROR(co_await check_no_conflict(id));
  if (!contents) contents = co_await fetch_segment(id);
  VOXCAST_CO_RETURN_IF_ERROR(contents);
  // Even an intact file is written again: a crash or an error may have preceded its fsync.
  co_return co_await store_.write_segment(id, *contents);
}

Task<Status> SegmentReplica::commit_segment(SegmentId id) {
  VOXCAST_CO_RETURN_IF_ERROR(co_await check_no_conflict(id));
  VOXCAST_CO_RETURN_IF_ERROR(co_await store_.read_segment(id.key, id.hash));
  // A segment gets its name only after its fsync, and this write syncs the same directory.
  co_return co_await write_commit_record(id);
}

Task<Status> SegmentReplica::repair_segment(SegmentId id) {
  Result<SharedContents> contents = co_await read_segment(id);
  if (!contents) contents = co_await fetch_segment(id);
  VOXCAST_CO_RETURN_IF_ERROR(contents);
  VOXCAST_CO_RETURN_IF_ERROR(co_await store_.write_segment(id, *contents));
  co_return co_await write_commit_record(id);
}

Task<Result<SharedContents>> SegmentReplica::read_segment(SegmentId id) {
  const auto candidate = candidates_.find(id.key);
  if (candidate != candidates_.end() && candidate->second.summary.record.hash == id.hash)
    co_return candidate->second.contents;
  Result<SharedContents> contents = co_await store_.read_segment(id.key, id.hash);
  // Only the manifest may say that a segment does not exist.
  if (!contents) co_return make_error(ErrorCode::Unavailable, contents.error().message);
  co_return contents;
}

Task<Result<SegmentRecord>> SegmentReplica::read_record(SegmentId id) {
  const auto candidate = candidates_.find(id.key);
  if (candidate != candidates_.end() && candidate->second.summary.record.hash == id.hash)
    co_return candidate->second.summary.record;
  const Result<SegmentRecord> committed = co_await store_.read_commit_record(id.key);
  if (committed && committed->hash == id.hash) co_return committed;
  const Result<SegmentSummary> summary = co_await summarize_file(id);
  VOXCAST_CO_RETURN_IF_ERROR(summary);
  co_return summary->record;
}

Task<Result<SegmentSummary>> SegmentReplica::fetch_summary(SegmentId id) {
  Result<SharedContents> contents = co_await read_segment(id);
  if (!contents) contents = co_await fetch_segment(id);
  VOXCAST_CO_RETURN_IF_ERROR(contents);
  auto summarize = [contents = *contents]() -> Result<SegmentSummary> {
    const Result<Segment> segment = parse_segment(*contents);
    VOXCAST_RETURN_IF_ERROR(segment);
    return summarize_segment(*segment);
  };
  co_return co_await jobs_.run_job(std::move(summarize));
}

Task<Status> SegmentReplica::confirm_commit(SegmentId id) {
  const Result<SegmentRecord> committed = co_await store_.read_commit_record(id.key);
  if (committed && committed->hash == id.hash) co_return Status();
  const HttpCall call{archive_routes::list_commits, serialize_fields(id.key),
                      archive_routes::transfer_timeout};
  const auto answers =
      co_await peers_.call_peers(peers_.rank_peers(id.key.stage), call, {archive_quorum_size, 1s});
  for (const Result<std::string>& answer : answers) {
    const auto ids = parse_fields<std::vector<SegmentId>>(answer);
    if (ids && std::ranges::count(*ids, id) > 0) co_return Status();
  }
  co_return make_error(
      ErrorCode::Unavailable,
      fmt::format("no reachable archive node has committed interval {}", id.key.interval_index));
}

Task<Result<SegmentSummary>> SegmentReplica::summarize_file(SegmentId id) {
  const Result<SharedContents> contents = co_await read_segment(id);
  VOXCAST_CO_RETURN_IF_ERROR(contents);
  auto reserialize = [contents = *contents]() -> Result<SerializedSegment> {
    const Result<Segment> segment = parse_segment(*contents);
    VOXCAST_RETURN_IF_ERROR(segment);
    return serialize_segment(*segment);
  };
  const Result<SerializedSegment> serialized = co_await jobs_.run_job(std::move(reserialize));
  VOXCAST_CO_RETURN_IF_ERROR(serialized);
  handle_stamps_(serialized->record.key.stage, serialized->stamps);
  if (serialized->record.get_id() == id) co_return summarize_segment(*serialized);
  co_return make_error(
      ErrorCode::Corrupt,
      fmt::format("the file of interval {} holds another segment", id.key.interval_index));
}

Task<Result<std::vector<IntervalIndex>>> SegmentReplica::list_copies(SegmentKey key) {
  const Result<StoredBucket> bucket = co_await store_.list_bucket(key);
  VOXCAST_CO_RETURN_IF_ERROR(bucket);
  std::vector<IntervalIndex> indexes;
  for (const auto& [index, files] : *bucket) {
    if (!files.has_commit_record || files.segment_hashes.empty()) continue;
    key.interval_index = index;
    const auto is_corrupt = [&](std::uint64_t hash) { return store_.is_corrupt({key, hash}); };
    if (std::ranges::any_of(files.segment_hashes, is_corrupt)) {
      // The corrupt file may be another candidate.
      const Result<SegmentRecord> record = co_await store_.read_commit_record(key);
      if (!record || is_corrupt(record->hash)) continue;
    }
    indexes.push_back(index);
  }
  co_return indexes;
}

Task<Result<std::vector<SegmentId>>> SegmentReplica::list_commits(SegmentKey key) {
  const Result<StoredBucket> bucket = co_await store_.list_bucket(key);
  VOXCAST_CO_RETURN_IF_ERROR(bucket);
  std::vector<SegmentId> ids;
  for (const auto& [index, files] : *bucket) {
    if (!files.has_commit_record) continue;
    const Result<SegmentRecord> record = co_await store_.read_commit_record({key.stage, index});
    if (!record && is_file_damage(record.error())) continue;
    VOXCAST_CO_RETURN_IF_ERROR(record);
    ids.push_back(record->get_id());
  }
  co_return ids;
}

Task<Status> SegmentReplica::write_commit_record(SegmentId id) {
  const Result<SegmentRecord> record = co_await read_record(id);
  VOXCAST_CO_RETURN_IF_ERROR(record);
  co_return co_await store_.write_commit_record(*record);
}

Task<Status> SegmentReplica::check_no_conflict(SegmentId id) {
  const Result<SegmentRecord> committed = co_await store_.read_commit_record(id.key);
  if (committed && committed->hash != id.hash) {
    co_return make_error(ErrorCode::Conflict,
                         fmt::format("interval {} is committed with hash {:016x}, not {:016x}",
                                     id.key.interval_index, committed->hash, id.hash));
  }
  if (committed || committed.error().code == ErrorCode::NotFound ||
      committed.error().code == ErrorCode::Corrupt)
    co_return Status();
  co_return committed.error();
}

Task<Result<SharedContents>> SegmentReplica::fetch_segment(SegmentId id) {
  std::vector<NodeRecord> sources = peers_.rank_peers(id.key.stage);
  std::ranges::stable_partition(sources,
                                [&](const NodeRecord& peer) { return peer.name == last_source_; });
  for (const NodeRecord& peer : sources) {
    if (peer.name == peers_.get_own_name()) continue;
    Result<std::string> body = co_await peers_.call_peer(
        peer,
        {archive_routes::read_segment, serialize_fields(id), archive_routes::transfer_timeout});
    if (!body || compute_archive_hash(*body) != id.hash) continue;
    last_source_ = peer.name;
    co_return std::make_shared<const std::string>(std::move(*body));
  }
  co_return make_error(ErrorCode::Unavailable,
                       fmt::format("no reachable archive node has interval {} of stage \"{}\"",
                                   id.key.interval_index, id.key.stage));
}

}  // namespace voxcast
