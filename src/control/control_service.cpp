#include "control/control_service.h"

#include <algorithm>

#include "cluster/http_call.h"
#include "control/control_routes.h"
#include "control/log/checkpoint_scheduler.h"
#include "control/log/record_commands.h"
#include "control/migration/legacy_import.h"
#include "control/revocations.h"
#include "control/transaction_codec.h"

namespace voxcast {
namespace {

constexpr Duration registration_check_interval = 400ms;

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

ControlService::ControlService(KeyValueStore& store, ControlServiceOptions options)
    : store_(store),
      options_(std::move(options)),
      log_store_(store, {.signer = options_.signer,
                         .seed = options_.seed,
                         .list_initial_commands =
                             [this](const CommandLog& log) {
                               return list_initial_commands(store_, log, options_.configuration,
                                                            options_.get_wall_time());
                             },
                         .handle_change = std::bind_front(&ControlService::handle_change, this),
                         .handle_write = [this] { notify_control_nodes(); }}),
      view_(log_store_.get_log(), {}),
      log_server_(log_store_, timer_),
      stage_service_(log_store_, store, options_.get_wall_time, options_.seed + 1) {
  const auto count_control_nodes = [this] {
    return std::ranges::count(get_membership().nodes, Role::Control, &NodeRecord::role);
  };
  tasks_.start_task(schedule_checkpoints(
      log_store_, store, timer_, {options_.name, options_.get_wall_time, count_control_nodes}));
}

void ControlService::handle_request(HttpRequest request, HttpResponder responder) {
  tasks_.start_task(serve_request(std::move(request)),
                    [responder = std::move(responder)](Result<std::string> body) {
                      responder(make_http_response(std::move(body)));
                    });
}

void ControlService::handle_timeout(TimePoint now) {
  do {
    log_store_.handle_timeout(now);
    timer_.handle_timeout(now);
  } while (get_next_timeout() <= now);
}

TimePoint ControlService::get_next_timeout() const {
  return std::min(log_store_.get_next_timeout(), timer_.get_next_timeout());
}

void ControlService::handle_change(const std::set<CommandKey>& keys) {
  view_.apply_changes(keys);
  log_server_.handle_change();
  stage_service_.handle_change(keys);
}

void ControlService::notify_control_nodes() {
  if (options_.client == nullptr) return;
  for (const NodeRecord& node : get_membership().nodes) {
    if (node.role == Role::Control && node.name != options_.name &&
        pending_notifications_.insert_or_assign(node.name, true).second)
      tasks_.start_task(notify_control_node(node));
  }
}

Task<Status> ControlService::notify_control_node(NodeRecord node) {
  const HttpCall call{control_routes::refresh_log};
  while (std::exchange(pending_notifications_[node.name], false))
    std::ignore = co_await call_node(*options_.client, node, call);
  pending_notifications_.erase(node.name);
  co_return Status();
}

Task<Result<std::string>> ControlService::serve_request(HttpRequest request) {
  const std::string target = request.target;
  const Role role = request.peer_role;
  if (role == Role::Viewer || (role == Role::Control) != (target == control_routes::refresh_log))
    co_return make_permission_error(request);
  if (target == control_routes::poll_log) co_return co_await poll_log(std::move(request.body));
  if (target == control_routes::refresh_log || target == control_routes::get_membership) {
    VOXCAST_CO_RETURN_IF_ERROR(co_await log_store_.wait_for_refresh());
    if (role == Role::Control) co_return std::string();
    co_return format_membership_json(
        make_membership_snapshot(get_log(), get_membership(), log_store_.get_store_id()));
  }
  if (target == control_routes::archive_transaction) {
    if (role != Role::Archive) co_return make_permission_error(request);
    co_return co_await execute_archive_transaction(std::move(request.body));
  }
  if (target == control_routes::revoke_tickets) {
    if (role != Role::Operator) co_return make_permission_error(request);
    co_return co_await revoke_tickets(std::move(request.body));
  }
  if (StageService::handles_target(target))
    co_return co_await stage_service_.serve_request(std::move(request));
  if (target == control_routes::import_records) {
    const Result<std::size_t> refused_count = co_await import_records(
        log_store_, store_, options_.signer, options_.get_wall_time(), std::move(request));
    VOXCAST_CO_RETURN_IF_ERROR(refused_count);
    co_return serialize_fields(*refused_count);
  }
  VOXCAST_CO_RETURN_IF_ERROR(co_await change_nodes(std::move(request)));
  co_return std::string();
}

Task<Result<std::string>> ControlService::poll_log(std::string body) {
  Result<LogPoll> poll = parse_fields<LogPoll>(std::move(body));
  VOXCAST_CO_RETURN_IF_ERROR(poll);
  if (!poll->batches.empty()) {
    const Status status =
        co_await log_store_.store_batches(std::exchange(poll->batches, {}), BatchTrust::Untrusted);
    // A batch that is invalid counts as absent.
    if (!status && status.error().code == ErrorCode::Unavailable) co_return status.error();
  }
  const Result<LogPollResponse> response = co_await log_server_.serve_poll(*std::move(poll));
  VOXCAST_CO_RETURN_IF_ERROR(response);
  co_return serialize_fields(*response);
}

Task<Result<std::string>> ControlService::revoke_tickets(std::string body) {
  const auto revocations = parse_fields<std::vector<Revocation>>(std::move(body));
  VOXCAST_CO_RETURN_IF_ERROR(revocations);
  VOXCAST_CO_RETURN_IF_ERROR(validate_revocations(*revocations));
  const LogStore::CommandFactory make_commands =
      [&](const CommandLog& log) -> Result<std::vector<Command>> {
    if (log.get_revocations().count_revocations() < max_revoked_ticket_count)
      return make_revocation_commands(*revocations);
    return make_error(ErrorCode::InvalidInput,
                      "the limit of " + std::to_string(max_revoked_ticket_count) +
                          " revoked tickets is reached; remove the key of unwanted tickets from "
                          "ticket.pub instead");
  };
  const auto ids = co_await log_store_.append_commands(make_commands);
  VOXCAST_CO_RETURN_IF_ERROR(ids);
  co_return serialize_fields(ids->back());
}

Task<Status> ControlService::change_nodes(HttpRequest request) {
  if (request.target == control_routes::register_node) {
    const Result<NodeRecord> node = parse_membership_json<NodeRecord>(request.body);
    VOXCAST_CO_RETURN_IF_ERROR(node);
    if (node->name != request.peer_name || node->role != request.peer_role)
      co_return make_permission_error(request);
    co_return co_await register_node(*node);
  }
  if (request.peer_role != Role::Operator) co_return make_permission_error(request);
  if (request.target != control_routes::remove_node)
    co_return make_error(ErrorCode::NotFound, "unknown target " + request.target);
  const LogStore::CommandFactory make_commands =
      [&](const CommandLog& log) -> Result<std::vector<Command>> {
    const NodeName& name = request.body;
    if (!find_node_record(log, name))
      return make_error(ErrorCode::NotFound, "the cluster has no node \"" + name + '"');
    return std::vector{make_removal_command(log, {CommandKind::Node, name}, get_command_time())};
  };
  VOXCAST_CO_RETURN_IF_ERROR(co_await log_store_.append_commands(make_commands));
  co_return Status();
}

Task<Status> ControlService::wait_for_registration_turn() {
  if (!registration_waiters_) {
    start_registration_interval();
    co_return Status();
  }
  Completion<Error> turn;
  registration_waiters_->emplace_back(turn.make_callback());
  co_await turn;
  co_return Status();
}

void ControlService::start_registration_interval() {
  registration_waiters_.emplace();
  timer_.start_timer(compute_node_change_interval(get_membership()),
                     [this](TimePoint now, const Error& error) {
                       const auto waiters = *std::exchange(registration_waiters_, {});
                       if (!waiters.empty()) start_registration_interval();
                       for (const TaskTimer::Callback& waiter : waiters) waiter(now, error);
                     });
}

Task<Status> ControlService::register_node(NodeRecord node) {
  VOXCAST_CO_RETURN_IF_ERROR(validate_node_name(node.name));
  std::ignore = co_await wait_for_registration_turn();
  const LogStore::CommandFactory make_commands = [&](const CommandLog& log) {
    if (find_node_record(log, node.name) == node) return std::vector<Command>();
    return std::vector{make_node_command(log, node, get_command_time())};
  };
  VOXCAST_CO_RETURN_IF_ERROR(co_await log_store_.append_commands(make_commands));
  co_return Status();
}

Task<Status> ControlService::keep_node_registered(NodeRecord node) {
  while (true) {
    co_await timer_.sleep_for(registration_check_interval);
    if (get_store_status() && find_node_record(get_log(), node.name) != node)
      std::ignore = co_await register_node(node);
  }
}

Task<Status> ControlService::remove_expired_node(NodeName name) {
  const LogStore::CommandFactory make_commands = [&](const CommandLog& log) {
    if (!find_node_record(log, name)) return std::vector<Command>();
    return std::vector{make_node_expiry_command(log, name, get_command_time())};
  };
  VOXCAST_CO_RETURN_IF_ERROR(co_await log_store_.append_commands(make_commands));
  co_return Status();
}

Duration ControlService::get_command_time() const {
  return std::max(options_.get_wall_time(), min_command_time);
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
  VOXCAST_CO_RETURN_IF_ERROR(get_store_status());
  const Result<TransactionResult> result =
      co_await store_.await_transaction(std::move(*transaction));
  VOXCAST_CO_RETURN_IF_ERROR(result);
  co_return serialize_transaction_result(*result);
}

}  // namespace voxcast
