#include "archive/archive_service.h"

#include "archive/archive_routes.h"
#include "archive/drop_collector.h"
#include "archive/form_selector.h"
#include "archive/migration/legacy_history.h"
#include "archive/supplement.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

Result<std::string> make_body(const Status& status) {
  VOXCAST_RETURN_IF_ERROR(status);
  return std::string();
}

Result<std::string> make_body(const Result<SharedContents>& contents) {
  VOXCAST_RETURN_IF_ERROR(contents);
  return **contents;
}

template <typename Value>
Result<std::string> make_body(const Result<Value>& value) {
  VOXCAST_RETURN_IF_ERROR(value);
  return serialize_fields(*value);
}

// Parses the method's argument from body, and serializes its outcome.
template <typename Object, typename Outcome, typename Argument>
Task<Result<std::string>> invoke_method(Object& object, Task<Outcome> (Object::*method)(Argument),
                                        std::string body) {
  Result<Argument> argument = parse_fields<Argument>(std::move(body));
  VOXCAST_CO_RETURN_IF_ERROR(argument);
  co_return make_body(co_await (object.*method)(std::move(*argument)));
}

Error make_permission_error(Role role, const std::string& target) {
  return make_error(ErrorCode::PermissionDenied,
                    "role " + std::string(get_role_name(role)) + " may not request " + target);
}

}  // namespace

ArchiveService::ArchiveService(HttpClient& client, KeyValueStore& store, Disk& disk, NodeName name,
                               std::uint64_t run_id, DocumentSigner signer, JobRunner& jobs,
                               const RewindResources& rewind)
    : jobs_(jobs),
      manifest_(store),
      segment_store_(disk),
      peers_(client, timer_, std::move(name),
             [this](HttpCall call, auto callback) {
               tasks_.start_task(
                   serve_request(Role::Archive, std::move(call.target), std::move(call.body)),
                   std::move(callback));
             }),
      spools_(client),
      monitor_(manifest_, peers_, timer_),
      event_log_(manifest_, segment_store_, std::move(signer)),
      replica_(segment_store_, peers_, jobs,
               std::bind_front(&ShowEventLog::add_stamps, &event_log_)),
      selector_(replica_, peers_, spools_, jobs, timer_),
      committer_(manifest_, replica_, selector_, peers_, timer_,
                 [this](const SegmentRecord& record) { handle_report(record); }),
      backfiller_(manifest_, monitor_, event_log_, replica_, selector_, committer_, spools_,
                  timer_),
      repairer_(manifest_, monitor_, event_log_, segment_store_, replica_, committer_, peers_,
                timer_),
      scrubber_(manifest_, segment_store_, replica_, timer_),
      catalog_(manifest_, monitor_, event_log_),
      idle_detector_(monitor_, event_log_, catalog_, spools_, timer_),
      rewind_(catalog_, monitor_, event_log_, replica_, rewind.disk ? *rewind.disk : disk,
              *rewind.jobs, timer_),
      report_feed_(run_id) {}

void ArchiveService::set_membership(const Membership& membership) {
  const std::vector<NodeRecord> previous_peers = peers_.rank_peers({});
  peers_.set_membership(membership);
  spools_.set_membership(membership);
  selector_.set_membership(membership);
  event_log_.set_membership(membership);
  rewind_.set_membership(membership);
  // This node may have become a holder of another stage.
  if (peers_.rank_peers({}) != previous_peers) repairer_.request_full_sweep();
  if (std::exchange(has_started_, true)) return;
  tasks_.start_task(monitor_.renew_periodically());
  tasks_.start_task(repairer_.sweep_periodically());
  tasks_.start_task(scrubber_.scrub_periodically());
  tasks_.start_task(backfiller_.poll_periodically());
  tasks_.start_task(idle_detector_.check_periodically());
  tasks_.start_task(collect_drops_periodically(monitor_, event_log_, spools_, timer_));
}

void ArchiveService::add_segment(const Segment& segment) {
  add_wall_time_overrides(segment.key);
  tasks_.start_task(committer_.commit_candidate(serialize_segment(segment)));
}

void ArchiveService::add_recording(Segment segment) {
  add_wall_time_overrides(segment.key);
  tasks_.start_task(commit_recording(std::move(segment)));
}

void ArchiveService::add_wall_time_overrides(const SegmentKey& key) {
  for (const ShowEvent& event :
       list_wall_time_overrides(event_log_.get_events(key.stage), key.interval_index))
    event_log_.add_event(event);
}

Task<Status> ArchiveService::commit_recording(Segment segment) {
  const SegmentKey key = segment.key;
  serializing_keys_.insert(key);
  auto serialize = [segment = std::move(segment)] {
    return serialize_segment(select_stored_forms(segment));
  };
  SerializedSegment candidate = co_await jobs_.run_job(std::move(serialize));
  serializing_keys_.erase(key);
  co_return co_await committer_.commit_candidate(std::move(candidate));
}

void ArchiveService::handle_request(HttpRequest request, HttpResponder responder) {
  tasks_.start_task(
      serve_request(request.peer_role, std::move(request.target), std::move(request.body)),
      [responder = std::move(responder)](Result<std::string> body) {
        responder(make_http_response(std::move(body), "application/octet-stream"));
      });
}

ArchiveServiceStatus ArchiveService::get_status() const {
  ArchiveServiceStatus status = status_;
  status.repair = repairer_.get_status();
  status.scrub = scrubber_.get_status();
  status.rewind_read_count = rewind_.get_read_count();
  status.write_status = segment_store_.get_write_status();
  status.pending_segment_count = committer_.get_active_keys().size() + serializing_keys_.size();
  return status;
}

Task<Result<std::string>> ArchiveService::serve_request(Role peer_role, std::string target,
                                                        std::string body) {
  if (peer_role == Role::Relay) co_return co_await rewind_.serve_request(target, std::move(body));
  if (peer_role != Role::Operator && peer_role != Role::Archive)
    co_return make_permission_error(peer_role, target);
  if (target == archive_routes::read_segment)
    co_return co_await invoke_method(replica_, &SegmentReplica::read_segment, body);
  if (target == archive_routes::read_record)
    co_return co_await invoke_method(replica_, &SegmentReplica::read_record, body);
  if (target == archive_routes::list_copies)
    co_return co_await invoke_method(replica_, &SegmentReplica::list_copies, body);
  if (peer_role == Role::Operator) co_return co_await serve_operator(target, std::move(body));
  co_return co_await serve_peer(target, std::move(body));
}

Task<Result<std::string>> ArchiveService::serve_operator(std::string target, std::string body) {
  if (target == archive_routes::list_shows) co_return make_body(co_await catalog_.list_shows());
  if (target == archive_routes::list_segments) {
    co_return co_await invoke_method(catalog_, &ArchiveCatalog::list_segments, body);
  }
  if (target == archive_routes::find_show_remainder)
    co_return co_await invoke_method(catalog_, &ArchiveCatalog::find_show_remainder, body);
  if (target == archive_routes::list_gaps)
    co_return co_await invoke_method(*this, &ArchiveService::list_gaps, body);
  if (target == archive_routes::list_events)
    co_return co_await invoke_method(event_log_, &ShowEventLog::fetch_events, body);
  if (target == archive_routes::repair_segment) {
    const Result<SegmentKey> key = parse_fields<SegmentKey>(body);
    VOXCAST_CO_RETURN_IF_ERROR(key);
    if (is_holder(key->stage)) co_return make_body(co_await scrubber_.repair_interval(*key));
    co_return make_error(ErrorCode::Conflict, "this node does not hold stage " + key->stage);
  }
  if (target == archive_routes::is_commit_damaged)
    co_return co_await invoke_method(*this, &ArchiveService::is_commit_damaged, body);
  if (target == archive_routes::poll_reports) {
    const Result<ReportCursor> cursor = parse_fields<ReportCursor>(body);
    VOXCAST_CO_RETURN_IF_ERROR(cursor);
    co_return serialize_fields(report_feed_.read_reports(*cursor));
  }
  if (target == archive_routes::delete_show) {
    const Result<std::string> result =
        co_await invoke_method(event_log_, &ShowEventLog::delete_show, body);
    repairer_.request_full_sweep();
    co_return result;
  }
  co_return make_permission_error(Role::Operator, target);
}

Task<Result<std::string>> ArchiveService::serve_peer(std::string target, std::string body) {
  const auto invoke_replica = [&](auto method) { return invoke_method(replica_, method, body); };
  if (target == archive_routes::find_candidate) {
    constexpr Duration poll_interval = 5ms;
    const Result<SegmentKey> key = parse_fields<SegmentKey>(body);
    while (key && serializing_keys_.contains(*key)) co_await timer_.sleep_for(poll_interval);
    co_return co_await invoke_replica(&SegmentReplica::find_candidate);
  }
  if (target == archive_routes::store_segment || target == archive_routes::commit_segment) {
    // A backfilled interval may be older than those that the next sweep would cover.
    if (const Result<SegmentId> id = parse_fields<SegmentId>(body)) {
      repairer_.request_sweep(id->key);
      if (target == archive_routes::commit_segment) selector_.handle_commit(*id);
    }
    co_return co_await invoke_replica(target == archive_routes::store_segment
                                          ? &SegmentReplica::store_segment
                                          : &SegmentReplica::commit_segment);
  }
  if (target == archive_routes::list_commits) {
    co_return co_await invoke_replica(&SegmentReplica::list_commits);
  }
  if (target == archive_routes::check_manifest) {
    co_return make_body(co_await monitor_.check_completeness());
  }
  co_return make_permission_error(Role::Archive, target);
}

Task<Result<std::vector<IntervalRange>>> ArchiveService::list_gaps(Show show) {
  const auto gaps = co_await catalog_.list_gaps(show);
  VOXCAST_CO_RETURN_IF_ERROR(gaps);
  CoverageIndex stored_intervals;
  stored_intervals.add_range(show);
  for (const IntervalRange& gap : *gaps) stored_intervals.remove_range(gap);
  for (const IntervalRange& range : repairer_.get_lost_intervals().list_ranges(show.stage))
    stored_intervals.remove_range(range);
  co_return stored_intervals.list_gaps(show);
}

Task<Result<bool>> ArchiveService::is_commit_damaged(SegmentId id) {
  const Result<SegmentRecord> record = co_await segment_store_.read_commit_record(id.key);
  if (record) co_return record->hash != id.hash;
  if (is_file_damage(record.error())) co_return true;
  if (record.error().code != ErrorCode::NotFound) co_return record.error();
  repairer_.request_sweep(id.key);
  co_return false;
}

void ArchiveService::handle_report(const SegmentRecord& record) {
  if (is_supplement_stage(record.key.stage)) return;
  report_feed_.add_report(record);
  selector_.handle_report(record.get_id());
  ++status_.reported_segment_count;
  IntervalIndex& last_index = status_.last_reported_intervals[record.key.stage];
  last_index = std::max(last_index, record.key.interval_index);
}

}  // namespace voxcast
