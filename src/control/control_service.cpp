#include "control/control_service.h"

#include <algorithm>

#include "cluster/http_call.h"
#include "cluster/topology.h"
#include "control/control_routes.h"
#include "control/json_types.h"
#include "control/revocations.h"
#include "control/stage_record.h"
#include "control/transaction_codec.h"

namespace voxcast {
namespace {

// A change reaches every node within the sum of these. Only the first costs a read of etcd.
constexpr Duration refresh_interval = 400ms;
constexpr Duration version_check_interval = 100ms;
constexpr Duration retry_interval = 100ms;

bool is_within_archive(const Transaction& transaction) {
  const KeyRange allowed = make_prefix_range(control_routes::archive_key_prefix);
  const auto has_allowed_key = [&](const auto& entry) {
    return entry.key.starts_with(allowed.begin);
  };
  const auto is_allowed_range = [&](const KeyRange& range) {
    // etcd reads the end "\0" as "no upper bound", so the end must not precede the beginning.
    return range.begin.starts_with(allowed.begin) &&
           (range.end.empty() || (range.begin <= range.end && range.end <= allowed.end));
  };
  return std::ranges::all_of(transaction.conditions, has_allowed_key) &&
         std::ranges::all_of(transaction.puts, has_allowed_key) &&
         std::ranges::all_of(transaction.deletes, is_allowed_range) &&
         std::ranges::all_of(transaction.reads, is_allowed_range);
}

Error make_permission_error(const HttpRequest& request) {
  return make_error(ErrorCode::PermissionDenied,
                    std::string(get_role_name(request.peer_role)) + " \"" + request.peer_name +
                        "\" may not make this request to " + request.target);
}

}  // namespace

ControlService::ControlService(KeyValueStore& store, MembershipSnapshot initial_snapshot,
                               SnapshotSigner signer, std::function<Duration()> get_wall_time)
    : store_(store),
      membership_store_(store, std::move(initial_snapshot), get_wall_time),
      time_record_(store, std::move(get_wall_time)),
      signer_(std::move(signer)) {
  tasks_.start_task(refresh_periodically());
}

void ControlService::handle_request(HttpRequest request, HttpResponder responder) {
  tasks_.start_task(serve_request(std::move(request)),
                    [responder = std::move(responder)](Result<std::string> body) {
                      responder(make_http_response(std::move(body)));
                    });
}

Task<Status> ControlService::refresh_periodically() {
  while (true) {
    const std::size_t earlier_waiter_count = refresh_waiters_.size();
    store_status_ = co_await refresh_snapshot();
    // A waiter that arrived during the read needs the next one, unless the store is unavailable.
    for (std::size_t count = store_status_ ? earlier_waiter_count : refresh_waiters_.size();
         count > 0; --count) {
      refresh_waiters_.front()({}, store_status_);
      refresh_waiters_.pop_front();
    }
    if (!store_status_) co_await timer_.sleep_for(retry_interval);
    if (!store_status_ || !refresh_waiters_.empty()) continue;
    Completion<Error> sleep = timer_.sleep_for(refresh_interval);
    interrupt_sleep_ = sleep.make_callback();
    co_await sleep;
  }
}

Task<Status> ControlService::keep_node_registered(NodeRecord node) {
  while (true) {
    co_await timer_.sleep_for(refresh_interval);
    if (!store_status_) continue;
    if (std::ranges::count(snapshot_.membership.nodes, node) == 0)
      std::ignore = co_await membership_store_.put_node(node);
    std::ignore = co_await membership_store_.record_missing_nodes(snapshot_);
  }
}

Task<Status> ControlService::wait_for_refresh() {
  Completion<Status> completion;
  refresh_waiters_.emplace_back(completion.make_callback());
  if (interrupt_sleep_) timer_.start_timer(0us, std::exchange(interrupt_sleep_, nullptr));
  co_return co_await completion;
}

Task<Status> ControlService::refresh_snapshot() {
  auto result = co_await membership_store_.read_snapshot(snapshot_.get_version());
  if (!result) co_return make_error(ErrorCode::Unavailable, result.error().message);
  if (result->has_value()) {
    Result<std::string> text = format_signed_snapshot(**result, signer_);
    VOXCAST_CO_RETURN_IF_ERROR(text);
    snapshot_ = std::move(**result);
    snapshot_json_ = std::move(*text);
  }
  co_return Status();
}

Task<Result<std::string>> ControlService::serve_request(HttpRequest request) {
  if (request.peer_role == Role::Viewer) co_return make_permission_error(request);
  if (request.target == control_routes::poll_membership)
    co_return co_await poll_membership(std::move(request.body));
  if (request.target == control_routes::archive_transaction) {
    if (request.peer_role != Role::Archive) co_return make_permission_error(request);
    co_return co_await execute_archive_transaction(std::move(request.body));
  }
  if (request.target == control_routes::report_cluster_time ||
      request.target == control_routes::estimate_cluster_time)
    co_return co_await serve_time_request(std::move(request));
  VOXCAST_CO_RETURN_IF_ERROR(co_await change_membership(std::move(request)));
  tasks_.start_task(wait_for_refresh());
  co_return std::string();
}

Task<Result<std::string>> ControlService::poll_membership(std::string known_version) {
  // A command that has just made a change must see it.
  if (known_version.empty()) {
    VOXCAST_CO_RETURN_IF_ERROR(co_await wait_for_refresh());
    co_return snapshot_json_;
  }
  for (Duration waited{}; waited < control_routes::max_poll_duration;
       waited += version_check_interval) {
    VOXCAST_CO_RETURN_IF_ERROR(store_status_);
    if (known_version != snapshot_.get_version()) {
      // The caller's version may be the later one, from another control node.
      VOXCAST_CO_RETURN_IF_ERROR(co_await wait_for_refresh());
      if (known_version != snapshot_.get_version()) co_return snapshot_json_;
    }
    co_await timer_.sleep_for(version_check_interval);
  }
  co_return std::string();
}

Task<Result<std::string>> ControlService::serve_time_request(HttpRequest request) {
  const bool is_report = request.target == control_routes::report_cluster_time;
  if (request.peer_role != (is_report ? Role::Encoder : Role::Operator))
    co_return make_permission_error(request);
  VOXCAST_CO_RETURN_IF_ERROR(store_status_);
  if (!is_report) {
    const Result<ClusterTime> time = co_await time_record_.estimate_time();
    VOXCAST_CO_RETURN_IF_ERROR(time);
    co_return dump_json(*time);
  }
  const Result<ClusterTime> time = parse_json_value<ClusterTime>(request.body);
  VOXCAST_CO_RETURN_IF_ERROR(time);
  VOXCAST_CO_RETURN_IF_ERROR(co_await time_record_.store_time(*time));
  VOXCAST_CO_RETURN_IF_ERROR(co_await limit_show_ends(*time));
  co_return std::string();
}

Task<Status> ControlService::limit_show_ends(ClusterTime reported_time) {
  // The first report follows the start of a timebase by less than this, and a timebase starts
  // further than this after the last time of the previous one.
  const ClusterTime max_time = reported_time - 2 * control_routes::time_report_interval;
  std::vector<StageName> names;
  for (const StageRecord& stage : snapshot_.membership.stages) {
    if (stage.has_estimated_time && stage.show.end_time > max_time) names.push_back(stage.name);
  }
  for (const StageName& name : names)
    VOXCAST_CO_RETURN_IF_ERROR(co_await membership_store_.limit_show_end(name, max_time));
  co_return Status();
}

Task<Result<ClusterTime>> ControlService::estimate_command_time(StageRecord stage) {
  if (!stage.has_estimated_time) co_return ClusterTime();
  co_return co_await time_record_.extrapolate_time();
}

Task<Status> ControlService::change_membership(HttpRequest request) {
  if (request.target == control_routes::revoke_tickets)
    co_return co_await revoke_tickets(std::move(request));
  if (request.target == control_routes::restore_snapshot)
    co_return co_await restore_snapshot(std::move(request));
  if (request.target == control_routes::register_node) {
    const Result<NodeRecord> node = parse_membership_json<NodeRecord>(request.body);
    VOXCAST_CO_RETURN_IF_ERROR(node);
    if (node->name != request.peer_name || node->role != request.peer_role)
      co_return make_permission_error(request);
    co_return co_await membership_store_.put_node(*node);
  }
  if (request.target == control_routes::restore_stage)
    co_return co_await restore_unsigned_stage(std::move(request));
  if (request.target == control_routes::restore_signed_stage && request.peer_role == Role::Encoder)
    co_return co_await restore_signed_stage(std::move(request.body));
  if (request.target == control_routes::finish_restore)
    co_return co_await finish_restore(std::move(request));
  if (request.peer_role != Role::Operator) co_return make_permission_error(request);
  if (request.target == control_routes::put_stage) {
    const auto change = parse_membership_json<StageStateRequest>(request.body);
    VOXCAST_CO_RETURN_IF_ERROR(change);
    const Result<ClusterTime> command_time = co_await estimate_command_time(change->stage);
    VOXCAST_CO_RETURN_IF_ERROR(command_time);
    co_return co_await membership_store_.put_stage(change->stage, change->expected_change_time,
                                                   *command_time);
  }
  const bool resets_time = request.target == control_routes::reset_stage_time;
  if (request.target == control_routes::put_stage_settings || resets_time) {
    Result<StageRecord> stage = parse_membership_json<StageRecord>(request.body);
    VOXCAST_CO_RETURN_IF_ERROR(stage);
    if (resets_time) co_return co_await membership_store_.reset_change_time(*stage);
    const Result<ClusterTime> command_time = co_await estimate_command_time(*stage);
    VOXCAST_CO_RETURN_IF_ERROR(command_time);
    stage->settings_change_time = std::max(stage->settings_change_time, *command_time);
    co_return co_await membership_store_.put_stage_settings(*stage);
  }
  if (request.target == control_routes::remove_node)
    co_return co_await membership_store_.remove_node(request.body);
  if (request.target == control_routes::remove_stage)
    co_return co_await membership_store_.remove_stage(request.body);
  co_return make_error(ErrorCode::NotFound, "unknown target " + request.target);
}

Task<Status> ControlService::restore_snapshot(HttpRequest request) {
  // All nodes send nearly the same copy at once. Those that are refused poll again.
  if (is_restoring_) co_return make_error(ErrorCode::Conflict, "another copy is being restored");
  const Result<MembershipSnapshot> copy = verify_signed_snapshot(request.body, signer_);
  VOXCAST_CO_RETURN_IF_ERROR(copy);
  is_restoring_ = true;
  Status status = co_await wait_for_refresh();
  if (status)
    status = co_await membership_store_.restore_records(
        find_lost_records(*copy, snapshot_, request.peer_name));
  is_restoring_ = false;
  co_return status;
}

Task<Status> ControlService::authorize_unsigned_restore(HttpRequest request) {
  if (!restores_unsigned_records(request.peer_role)) co_return make_permission_error(request);
  const Result<bool> has_finished =
      co_await membership_store_.has_finished_restore(request.peer_name);
  VOXCAST_CO_RETURN_IF_ERROR(has_finished);
  if (*has_finished) co_return make_permission_error(request);
  co_return Status();
}

Task<Status> ControlService::restore_unsigned_stage(HttpRequest request) {
  VOXCAST_CO_RETURN_IF_ERROR(co_await authorize_unsigned_restore(request));
  Result<StageRecord> stage = parse_membership_json<StageRecord>(request.body);
  VOXCAST_CO_RETURN_IF_ERROR(stage);
  if (request.peer_role != Role::Encoder) {
    VOXCAST_CO_RETURN_IF_ERROR(co_await wait_for_refresh());
    stage = merge_old_stage_copy(find_stage(snapshot_.membership, stage->name), *stage);
  }
  co_return co_await membership_store_.restore_stage(*stage);
}

Task<Status> ControlService::restore_signed_stage(std::string body) {
  const auto arguments = parse_json_value<std::pair<StageName, std::string>>(body);
  VOXCAST_CO_RETURN_IF_ERROR(arguments);
  const Result<MembershipSnapshot> copy = verify_signed_snapshot(arguments->second, signer_);
  VOXCAST_CO_RETURN_IF_ERROR(copy);
  const StageRecord* stage = find_stage(copy->membership, arguments->first);
  if (stage == nullptr || is_from_configuration(*stage)) co_return Status();
  co_return co_await membership_store_.restore_stage(*stage);
}

Task<Status> ControlService::finish_restore(HttpRequest request) {
  if (!restores_unsigned_records(request.peer_role)) co_return make_permission_error(request);
  // Another id would undo an earlier call.
  VOXCAST_CO_RETURN_IF_ERROR(co_await wait_for_refresh());
  if (request.body != snapshot_.store_id)
    co_return make_error(ErrorCode::Conflict, "the store has the id " + snapshot_.store_id);
  co_return co_await membership_store_.finish_restore(request.peer_name, request.body);
}

Task<Status> ControlService::revoke_tickets(HttpRequest request) {
  if (request.peer_role != Role::Operator)
    VOXCAST_CO_RETURN_IF_ERROR(co_await authorize_unsigned_restore(request));
  Result<std::vector<std::string>> ids = parse_ticket_ids(request.body);
  VOXCAST_CO_RETURN_IF_ERROR(ids);
  // A node repeats a refused write forever, and its list is already in force.
  if (request.peer_role == Role::Operator &&
      snapshot_.membership.revoked_tickets.size() >= max_revoked_ticket_count) {
    co_return make_error(ErrorCode::InvalidInput,
                         "the limit of " + std::to_string(max_revoked_ticket_count) +
                             " revoked tickets is reached; remove the key of unwanted tickets from "
                             "ticket.pub instead");
  }
  co_return co_await membership_store_.revoke_tickets(*std::move(ids));
}

Task<Result<std::string>> ControlService::execute_archive_transaction(std::string body) {
  Result<Transaction> transaction = parse_transaction(body);
  VOXCAST_CO_RETURN_IF_ERROR(transaction);
  if (!is_within_archive(*transaction)) {
    co_return make_error(ErrorCode::PermissionDenied,
                         std::string("an archive node may use only keys under ") +
                             control_routes::archive_key_prefix);
  }
  // Without a quorum, each transaction would time out and cost two TLS handshakes. Those can use up
  // the CPU time that the control nodes need to restore the quorum.
  VOXCAST_CO_RETURN_IF_ERROR(store_status_);
  const Result<TransactionResult> result =
      co_await store_.await_transaction(std::move(*transaction));
  VOXCAST_CO_RETURN_IF_ERROR(result);
  co_return serialize_transaction_result(*result);
}

}  // namespace voxcast
