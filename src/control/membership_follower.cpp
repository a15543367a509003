#include "control/membership_follower.h"

#include <algorithm>

#include "cluster/topology.h"
#include "control/control_routes.h"
#include "control/json_types.h"
#include "control/revocations.h"

namespace voxcast {
namespace {

constexpr Duration retry_interval = 250ms;
constexpr Duration poll_timeout = control_routes::max_poll_duration + 1500ms;
constexpr Duration time_check_interval = 20ms;
// Covers the start of etcd when all nodes start together.
constexpr Duration confirmation_timeout = 5s;

}  // namespace

MembershipFollower::MembershipFollower(HttpClient& client, std::vector<Address> control_addresses,
                                       NodeRecord own_record, CachedMembership cache,
                                       MembershipFollowerCallbacks callbacks)
    : control_nodes_(client, std::move(control_addresses), Role::Control),
      own_record_(std::move(own_record)),
      copies_(std::exchange(cache.snapshot.signed_copies, {}), own_record_.name),
      stage_copies_(std::exchange(cache.snapshot.stage_copies, {})),
      view_(std::move(cache), own_record_.role == Role::Encoder),
      callbacks_(std::move(callbacks)) {
  timer_.start_timer(confirmation_timeout, [this](TimePoint, const Error&) {
    // An archive node's cache may come from a backup that was taken during a show.
    if (own_record_.role != Role::Archive) view_.raise_cache_trust(CacheTrust::AllRecords);
  });
  tasks_.start_task(check_times_until_none_is_withheld());
  tasks_.start_task(follow_membership());
}

MembershipSnapshot MembershipFollower::get_cache() const {
  MembershipSnapshot cache = get_snapshot();
  cache.signed_copies = copies_.list_copies();
  cache.stage_copies = stage_copies_;
  cache.peer_states = view_.get_peer_states();
  return cache;
}

Membership MembershipFollower::get_membership() const {
  Membership membership = view_.get_membership();
  copies_.apply_lost_nodes(membership.nodes);
  std::erase_if(membership.nodes,
                [&](const NodeRecord& node) { return node.name == own_record_.name; });
  membership.nodes.insert(
      std::ranges::lower_bound(membership.nodes, own_record_.name, {}, &NodeRecord::name),
      own_record_);
  return membership;
}

Task<Status> MembershipFollower::follow_membership() {
  std::string last_error_message;
  while (true) {
    const Status status = co_await poll_membership();
    is_connected_ = static_cast<bool>(status);
    if (is_connected_) {
      last_error_message.clear();
      continue;
    }
    if (std::exchange(last_error_message, status.error().message) != status.error().message &&
        callbacks_.handle_poll_error)
      callbacks_.handle_poll_error(status.error());
    view_.raise_cache_trust(CacheTrust::OffAirRecords);
    co_await timer_.sleep_for(retry_interval);
  }
}

Task<Status> MembershipFollower::poll_membership() {
  // Without a version, the answer comes at once.
  const std::string known_version = is_connected_ ? view_.get_stored_snapshot().get_version() : "";
  const Result<std::string> body = co_await control_nodes_.call_any_node(
      {control_routes::poll_membership, known_version, poll_timeout});
  VOXCAST_CO_RETURN_IF_ERROR(body);
  if (!body->empty()) {
    Result<MembershipSnapshot> snapshot = parse_membership_json<MembershipSnapshot>(*body);
    VOXCAST_CO_RETURN_IF_ERROR(snapshot);
    is_store_signed_ = has_snapshot_signature(*body);
    if (auto copy = copies_.find_copy_with_lost_stage(*snapshot);
        copy && own_record_.role == Role::Encoder)
      stage_copies_.push_back(*std::move(copy));
    const bool have_copies_changed = copies_.handle_snapshot(*body, *snapshot);
    const bool has_view_changed =
        view_.merge_stored_snapshot(std::move(*snapshot), callbacks_.get_cluster_time());
    if (!view_.has_later_stage()) stage_copies_.clear();
    if (has_view_changed || have_copies_changed) callbacks_.handle_change();
    if (!is_checking_times_) tasks_.start_task(check_times_until_none_is_withheld());
  }
  VOXCAST_CO_RETURN_IF_ERROR(co_await register_node());
  if (own_record_.role == Role::Encoder ||
      (is_store_signed_ && restores_unsigned_records(own_record_.role)))
    VOXCAST_CO_RETURN_IF_ERROR(co_await restore_unsigned_records());
  co_return co_await restore_signed_copies();
}

Task<Status> MembershipFollower::restore_unsigned_records() {
  const bool is_complete = !view_.has_later_stage() || !view_.has_withheld_time();
  for (const StageRecord& stage : view_.list_lost_stages())
    VOXCAST_CO_RETURN_IF_ERROR(co_await restore_stage(stage));
  VOXCAST_CO_RETURN_IF_ERROR(co_await restore_revocations());
  const std::string store_id = view_.get_stored_snapshot().store_id;
  if (!is_complete || !is_store_signed_ || store_id == restored_store_id_) co_return Status();
  VOXCAST_CO_RETURN_IF_ERROR(
      co_await control_nodes_.call_any_node({control_routes::finish_restore, store_id}));
  restored_store_id_ = store_id;
  co_return Status();
}

Task<Status> MembershipFollower::restore_stage(StageRecord stage) {
  Result<std::string> answer = co_await control_nodes_.call_any_node(
      {control_routes::restore_stage, format_membership_json(stage)});
  if (answer) co_return Status();
  if (answer.error().code != ErrorCode::PermissionDenied) co_return answer.error();
  for (const std::string& copy : stage_copies_) {
    answer = co_await control_nodes_.call_any_node(
        {control_routes::restore_signed_stage, dump_json(std::pair(stage.name, copy))});
    if (!answer && answer.error().code != ErrorCode::InvalidInput) co_return answer.error();
  }
  co_return Status();
}

Task<Status> MembershipFollower::restore_signed_copies() {
  for (const std::string& copy : copies_.list_unrestored_copies()) {
    const Result<std::string> answer =
        co_await control_nodes_.call_any_node({control_routes::restore_snapshot, copy});
    if (answer) continue;
    if (answer.error().code != ErrorCode::InvalidInput) co_return answer.error();
    copies_.discard_copy(copy, view_.get_stored_snapshot());
    callbacks_.handle_change();
  }
  co_return Status();
}

Task<Status> MembershipFollower::restore_revocations() {
  const std::vector<std::string> lost_ids = view_.list_lost_revocations();
  // A signed copy restores a long list in one request. If that fails, the batches still restore it.
  if (lost_ids.size() > max_revocation_batch_size) std::ignore = co_await restore_signed_copies();
  for (std::span remaining(lost_ids); !remaining.empty();) {
    const std::size_t count = std::min(remaining.size(), max_revocation_batch_size);
    const Result<std::string> answer = co_await control_nodes_.call_any_node(
        {control_routes::revoke_tickets, format_ticket_ids(remaining.first(count))});
    if (!answer && answer.error().code == ErrorCode::PermissionDenied) {
      if (callbacks_.handle_refused_revocations &&
          !std::ranges::includes(copies_.list_revoked_tickets(), remaining))
        std::exchange(callbacks_.handle_refused_revocations, nullptr)(remaining.size());
      break;
    }
    VOXCAST_CO_RETURN_IF_ERROR(answer);
    remaining = remaining.subspan(count);
  }
  co_return Status();
}

void MembershipFollower::merge_applied_state(const StageName& name,
                                             const StageStateVersion& state) {
  if (!view_.merge_applied_state(name, state, callbacks_.get_cluster_time())) return;
  callbacks_.handle_change();
  if (!is_checking_times_) tasks_.start_task(check_times_until_none_is_withheld());
}

void MembershipFollower::add_revoked_tickets(const std::vector<std::string>& ids) {
  view_.add_revoked_tickets(ids);
  callbacks_.handle_change();
}

Status MembershipFollower::add_signed_revocations(const std::vector<std::string>& texts,
                                                  const SnapshotSigner& verifier) {
  const std::vector<std::string> earlier_ids = copies_.list_revoked_tickets();
  std::set<std::string> added_ids;
  const auto is_new = [&](const std::string& id) {
    return !std::ranges::binary_search(earlier_ids, id) && !added_ids.contains(id);
  };
  Status status;
  for (const std::string& text : texts) {
    // Parsing is much faster than verifying a signature.
    Result<MembershipSnapshot> copy = parse_membership_json<MembershipSnapshot>(text);
    if (copy && std::ranges::none_of(copy->membership.revoked_tickets, is_new)) continue;
    copy = verify_signed_snapshot(text, verifier);
    if (!copy) {
      status = copy.error();
      continue;
    }
    std::vector<std::string>& ids = copy->membership.revoked_tickets;
    added_ids.insert(ids.begin(), ids.end());
    copies_.add_revocation_copy(text, std::move(ids));
  }
  if (!added_ids.empty()) add_revoked_tickets({added_ids.begin(), added_ids.end()});
  return status;
}

Task<Status> MembershipFollower::register_node() {
  const NodeRecord* registered = find_node(get_snapshot().membership, own_record_.name);
  if (registered != nullptr && *registered == own_record_) co_return Status();
  if (registered != nullptr && registered->address != own_record_.address &&
      callbacks_.check_replacement) {
    VOXCAST_CO_RETURN_IF_ERROR(co_await callbacks_.check_replacement(registered->address));
  }
  VOXCAST_CO_RETURN_IF_ERROR(co_await control_nodes_.call_any_node(
      {control_routes::register_node, format_membership_json(own_record_)}));
  co_return Status();
}

Task<Status> MembershipFollower::check_times_until_none_is_withheld() {
  is_checking_times_ = true;
  while (view_.has_withheld_time()) {
    co_await timer_.sleep_for(time_check_interval);
    if (view_.check_times(callbacks_.get_cluster_time())) callbacks_.handle_change();
  }
  is_checking_times_ = false;
  co_return Status();
}

}  // namespace voxcast
