#include "archive/replication/segment_committer.h"

#include "archive/archive_routes.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

constexpr Duration manifest_poll_interval = 100ms;
constexpr Duration retry_interval = 250ms;
constexpr int max_attempt_count = 20;
// During an outage each attempt ends in a timeout and costs a new connection.
constexpr int max_running_retry_count = 4;
// About 250 MB of segments.
constexpr std::size_t max_unsaved_candidate_count = 64;

// NotFound means that the interval is deleted.
bool needs_retry(const Status& status) {
  return !status && status.error().code != ErrorCode::NotFound;
}

}  // namespace

SegmentCommitter::SegmentCommitter(Manifest& manifest, SegmentReplica& replica,
                                   CandidateSelector& selector, ArchivePeers& peers,
                                   TaskTimer& timer, ReportCallback handle_report)
    : manifest_(manifest),
      replica_(replica),
      selector_(selector),
      peers_(peers),
      timer_(timer),
      handle_report_(std::move(handle_report)) {}

Task<Status> SegmentCommitter::commit_candidate(SerializedSegment candidate) {
  const SegmentKey key = candidate.record.key;
  active_keys_.insert(key);
  replica_.add_candidate(std::move(candidate));
  std::ignore = co_await wait_for_turn(key);

  Status status = co_await commit_interval(key);
  // Not awaited: with a stalled disk, the other two holders can still take the candidate.
  if (needs_retry(status)) save_tasks_.start_task(replica_.save_candidate(key));
  for (int attempt = 1; needs_retry(status) && attempt < max_attempt_count; ++attempt) {
    co_await timer_.sleep_for(retry_interval);
    if (running_retry_count_ == max_running_retry_count) continue;
    ++running_retry_count_;
    status = co_await commit_interval(key);
    --running_retry_count_;
  }
  // Every disk may be full. ArchiveRepairer commits the candidate once it is saved.
  while (needs_retry(status) && !co_await replica_.save_candidate(key) &&
         active_keys_.size() <= max_unsaved_candidate_count) {
    co_await timer_.sleep_for(retry_interval);
  }
  replica_.remove_candidate(key);
  active_keys_.erase(key);
  co_return status;
}

Task<Status> SegmentCommitter::commit_interval(SegmentKey key) {
  const auto existing = co_await manifest_.read_entry(key);
  VOXCAST_CO_RETURN_IF_ERROR(existing);
  Result<ManifestEntry> entry = existing->has_value() ? **existing : co_await propose_segment(key);
  VOXCAST_CO_RETURN_IF_ERROR(entry);

  if (!entry->is_reported) {
    if (!co_await call_quorum(archive_routes::commit_segment, entry->id)) {
      // A holder has lost its copy since step 1.
      VOXCAST_CO_RETURN_IF_ERROR(co_await call_quorum(archive_routes::store_segment, entry->id));
      VOXCAST_CO_RETURN_IF_ERROR(co_await call_quorum(archive_routes::commit_segment, entry->id));
    }
    selector_.handle_commit(entry->id);
    entry->is_reported = true;
    pending_report_keys_.insert(key);
    entry = co_await manifest_.swap_entry(*entry);
    VOXCAST_CO_RETURN_IF_ERROR(entry);
    if (!entry->is_reported)
      co_return make_error(ErrorCode::Conflict, "the manifest was replaced during a commit");
  }
  const Result<SegmentRecord> record = co_await fetch_record(entry->id);
  VOXCAST_CO_RETURN_IF_ERROR(record);
  pending_report_keys_.erase(key);
  handle_report_(*record);
  co_return Status();
}

Task<Status> SegmentCommitter::commit_supplement(SerializedSegment supplement) {
  const SegmentId id = supplement.record.get_id();
  replica_.add_candidate(std::move(supplement));
  VOXCAST_CO_RETURN_IF_ERROR(co_await store_and_swap_entry(id));
  co_return co_await commit_interval(id.key);
}

Task<Status> SegmentCommitter::wait_for_turn(SegmentKey key) {
  const Duration delay = co_await selector_.compute_commit_delay(key);
  for (Duration waited{}; waited < delay; waited += manifest_poll_interval) {
    co_await timer_.sleep_for(manifest_poll_interval);
    const auto entry = co_await manifest_.read_entry(key);
    VOXCAST_CO_RETURN_IF_ERROR(entry);
    if (entry->has_value() && (*entry)->is_reported) break;
  }
  co_return Status();
}

Task<Result<ManifestEntry>> SegmentCommitter::propose_segment(SegmentKey key) {
  const Result<SegmentId> id = co_await selector_.select_segment(key);
  VOXCAST_CO_RETURN_IF_ERROR(id);
  co_return co_await store_and_swap_entry(*id);
}

Task<Result<ManifestEntry>> SegmentCommitter::store_and_swap_entry(SegmentId id) {
  const Status store_status = co_await call_quorum(archive_routes::store_segment, id);
  // The sources of a merged candidate keep their recordings until the report.
  if (!active_keys_.contains(id.key)) replica_.remove_candidate(id.key);
  VOXCAST_CO_RETURN_IF_ERROR(store_status);
  co_return co_await manifest_.swap_entry({id});
}

Task<Result<SegmentRecord>> SegmentCommitter::fetch_record(SegmentId id) {
  Result<SegmentRecord> record = co_await replica_.read_record(id);
  if (record) co_return record;
  const auto answers = co_await peers_.call_peers(
      peers_.get_holders(id.key.stage), {archive_routes::read_record, serialize_fields(id)},
      {.success_count = 1});
  for (const Result<std::string>& answer : answers) {
    if (!record) record = parse_fields<SegmentRecord>(answer);
  }
  co_return record;
}

Task<Status> SegmentCommitter::call_quorum(const char* target, SegmentId id) {
  const auto answers = co_await peers_.call_peers(
      peers_.get_holders(id.key.stage),
      {target, serialize_fields(id), archive_routes::transfer_timeout}, holder_quorum);
  std::size_t success_count = 0;
  Error last_error =
      make_error(ErrorCode::Unavailable, "the cluster has fewer than two archive nodes");
  for (const Result<std::string>& answer : answers) {
    if (answer) {
      ++success_count;
      continue;
    }
    last_error = answer.error();
    // The manifest was lost, and that holder will restore the segment that was reported.
    if (last_error.code == ErrorCode::Conflict) co_return last_error;
  }
  co_return success_count >= archive_quorum_size ? Status() : last_error;
}

}  // namespace voxcast
