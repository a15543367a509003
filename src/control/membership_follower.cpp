#include "control/membership_follower.h"

#include <algorithm>

#include "cluster/topology.h"
#include "control/control_routes.h"
#include "control/log/record_commands.h"

namespace voxcast {
namespace {

constexpr Duration retry_interval = 250ms;
constexpr Duration poll_timeout = control_routes::max_poll_duration + 1500ms;
// Bounds the time for which its sources can withhold a command from a relay.
constexpr Duration source_check_interval = 60s;
constexpr Duration transfer_timeout = 10s;
// A peer that announces commands without sending them keeps no stage off air for longer.
constexpr Duration max_live_deferral = 3s;
// If every relay has restarted, both timeouts count toward the 2 s of P3.
constexpr Duration control_timeout = 100ms, peer_timeout = 700ms;
constexpr std::size_t max_peer_count_per_role = 3;
constexpr std::size_t max_rig_count = 1;  // Each answer uses the venue's uplink.

CommandLog load_log(MembershipFollowerOptions& options) {
  CommandLog log = load_saved_log(options.saved, options.own_record, options.signer);
  if (const std::optional<LegacySnapshot>& legacy = options.saved.legacy_snapshot) {
    std::vector<Revocation> revocations;
    for (const std::string& id : legacy->revoked_tickets) revocations.push_back({id});
    log.add_local_revocations(revocations);
  }
  return log;
}

Membership select_defaults(const CommandLog& log, const MembershipFollowerOptions& options) {
  const std::optional<LegacySnapshot>& legacy = options.saved.legacy_snapshot;
  std::vector<StageRecord> legacy_stages;
  if (legacy) legacy_stages.assign(legacy->stages.begin(), legacy->stages.end());
  if (legacy && !legacy->membership.nodes.empty()) return {legacy->membership.nodes, legacy_stages};
  if (!log.get_heads({CommandKind::Node, options.own_record.name}).empty()) return {};
  Membership defaults = options.configuration;
  // A stages.json of 0.2.0, whose membership.json is lost.
  if (!legacy_stages.empty()) defaults.stages = legacy_stages;
  return defaults;
}

}  // namespace

std::uint64_t compute_source_order(const Membership& membership, const NodeRecord& node) {
  const auto [depth, rank] = compute_relay_order(
      membership.stages.empty() ? "" : membership.stages[0].name, node.region, node.name);
  constexpr int depth_bit_count = 8;
  return static_cast<std::uint64_t>(depth) << (64 - depth_bit_count) | rank >> depth_bit_count;
}

MembershipFollower::MembershipFollower(HttpClient& client, MembershipFollowerOptions options)
    : client_(client),
      options_(std::move(options)),
      control_nodes_(client, options_.control_addresses, Role::Control),
      has_empty_disk_(options_.saved.batches.empty() && !options_.saved.legacy_snapshot),
      replica_(load_log(options_), options_.storage),
      poller_(replica_, Role::Control,
              std::bind_front(&NodeGroupClient::call_any_node, &control_nodes_)),
      view_(get_log(), select_defaults(get_log(), options_)) {
  update_membership();
  update_position();
  replica_.add_listener(std::bind_front(&MembershipFollower::handle_log_change, this));
  tasks_.start_task(follow_store());
}

void MembershipFollower::handle_timeout(TimePoint now) {
  do {
    replica_.handle_timeout(now);
    timer_.handle_timeout(now);
  } while (get_next_timeout() <= now);
}

TimePoint MembershipFollower::get_next_timeout() const {
  return std::min(replica_.get_next_timeout(), timer_.get_next_timeout());
}

void MembershipFollower::handle_log_change(const std::set<CommandKey>& keys) {
  const bool has_changed = view_.apply_changes(keys, /*defers_live=*/replica_.is_catching_up());
  update_position();
  if (has_changed) publish_membership();
  if (!view_.has_deferred_stage()) {
    deferral_.reset();
  } else if (!deferral_) {
    deferral_ = std::make_unique<TaskGroup>();
    deferral_->start_task(end_deferral());
  }
  std::erase_if(waiters_, [this](const std::weak_ptr<Waiter>& entry) {
    const std::shared_ptr<Waiter> waiter = entry.lock();
    if (waiter && !waiter->condition()) return false;
    if (waiter) timer_.start_timer(0us, waiter->resume);
    return true;
  });
}

Task<Status> MembershipFollower::end_deferral() {
  while (true) {
    co_await timer_.sleep_for(max_live_deferral);
    if (view_.apply_changes({})) publish_membership();
  }
}

// A role recomputes its topology, at a cost that grows with the cluster, so changes of only the
// nodes are coalesced.
void MembershipFollower::publish_membership() {
  const Membership& latest = view_.get_membership();
  has_unpublished_nodes_ = is_coalescing_ && latest.stages == membership_.stages &&
                           latest.removed_stages == membership_.removed_stages;
  if (has_unpublished_nodes_) return;
  update_membership();
  options_.handle_change();
  if (std::exchange(is_coalescing_, true)) return;
  // Each change also moves connections, whose handshakes would overload a cluster that is starting.
  // A lasting series of changes therefore lengthens the interval, up to eight times.
  const Duration interval = compute_node_change_interval(membership_);
  timer_.start_timer(64 * interval, [this](TimePoint, const Error&) { --recent_change_count_; });
  timer_.start_timer(std::min(++recent_change_count_, 8) * interval,
                     [this](TimePoint, const Error&) {
                       is_coalescing_ = false;
                       if (has_unpublished_nodes_) publish_membership();
                     });
}

void MembershipFollower::update_membership() {
  const NodeRecord& own_record = options_.own_record;
  membership_ = view_.get_membership();
  std::vector<NodeRecord>& nodes = membership_.nodes;
  const auto position = std::ranges::lower_bound(nodes, own_record.name, {}, &NodeRecord::name);
  if (position != nodes.end() && position->name == own_record.name) {
    *position = own_record;
  } else {
    nodes.insert(position, own_record);
  }
}

void MembershipFollower::update_position() {
  const NodeRecord& own_record = options_.own_record;
  LogReplica::Position position{
      .relay_order = compute_source_order(view_.get_membership(), own_record),
      .digest = get_log().get_digest()};
  const std::vector<NodeRecord>& nodes = view_.get_membership().nodes;
  const auto node = std::ranges::lower_bound(nodes, own_record.name, {}, &NodeRecord::name);
  if (is_confirmed_ && node != nodes.end() && node->name == own_record.name)
    position.node_index = static_cast<std::uint32_t>(node - nodes.begin());
  replica_.set_position(position);
}

Task<Status> MembershipFollower::wait_until(std::function<bool()> condition, Duration timeout) {
  if (condition()) co_return Status();
  Completion<Error> end = timer_.sleep_for(timeout);
  const auto waiter = std::make_shared<Waiter>(Waiter{std::move(condition), end.make_callback()});
  waiters_.push_back(waiter);
  co_await end;
  co_return Status();
}

Task<Status> MembershipFollower::follow_store() {
  std::string last_error_message;
  while (true) {
    const Status status = co_await poll_store();
    if (!status) {
      set_store_connection(false);
      if (std::exchange(last_error_message, status.error().message) != status.error().message)
        options_.handle_poll_error(status.error());
      co_await timer_.sleep_for(retry_interval);
    } else {
      last_error_message.clear();
    }
    if (needs_poll()) continue;
    set_store_connection(false);
    std::ignore = co_await wait_until([this] { return needs_poll(); }, source_check_interval);
  }
}

bool MembershipFollower::needs_poll() const {
  return !replica_.get_links().has_source || !is_confirmed_ || needs_import() ||
         find_node_record(get_log(), options_.own_record.name) != options_.own_record;
}

void MembershipFollower::set_store_connection(bool has_connection) {
  LogReplica::Links links = replica_.get_links();
  links.has_store_connection = has_connection;
  replica_.set_links(links);
}

Task<Status> MembershipFollower::poll_store() {
  const bool waits = replica_.get_links().has_store_connection &&
                     find_node_record(get_log(), options_.own_record.name) == options_.own_record;
  VOXCAST_CO_RETURN_IF_ERROR(co_await poller_.synchronize_log(waits, poll_timeout));
  set_store_connection(true);
  const bool imports_records = needs_import();
  if (imports_records) VOXCAST_CO_RETURN_IF_ERROR(co_await import_records());
  if (!std::exchange(is_confirmed_, true) || imports_records) {
    // A hold that etcd has refused stays in force on this node.
    view_.drop_defaults(/*keeps_stages=*/has_refused_records_);
    view_.apply_changes({}, replica_.is_catching_up());
    update_membership();
    update_position();
    options_.handle_change();
  }
  co_return co_await register_node();
}

// After a refusal, an operator or another node may have supplied the records.
bool MembershipFollower::needs_import() const {
  return (options_.saved.legacy_snapshot || !options_.saved.foreign_batches.empty()) &&
         import_digest_ != get_log().get_digest();
}

ImportRequest MembershipFollower::make_import_request() const {
  const SavedMembership& saved = options_.saved;
  return {options_.own_record.name,
          saved.legacy_snapshot ? format_legacy_snapshot(*saved.legacy_snapshot) : "",
          saved.foreign_batches};
}

Task<Status> MembershipFollower::import_records() {
  const std::uint64_t digest = get_log().get_digest();
  const HttpCall call{control_routes::import_records, serialize_fields(make_import_request()),
                      transfer_timeout};
  const auto refused_count = parse_fields<std::size_t>(co_await control_nodes_.call_any_node(call));
  VOXCAST_CO_RETURN_IF_ERROR(refused_count);
  VOXCAST_CO_RETURN_IF_ERROR(co_await poller_.synchronize_log(false, poll_timeout));
  import_digest_ = digest;
  has_refused_records_ = *refused_count > 0;
  if (has_refused_records_) co_return Status();
  options_.saved = {};
  replica_.compact_storage();
  options_.handle_import();
  co_return Status();
}

Task<Status> MembershipFollower::register_node() {
  const NodeRecord& own_record = options_.own_record;
  const std::optional<NodeRecord> registered = find_node_record(get_log(), own_record.name);
  if (registered == own_record) co_return Status();
  if (registered && registered->address != own_record.address && options_.check_replacement)
    VOXCAST_CO_RETURN_IF_ERROR(co_await options_.check_replacement(registered->address));
  const HttpCall call{control_routes::register_node, format_membership_json(own_record)};
  VOXCAST_CO_RETURN_IF_ERROR(co_await control_nodes_.call_any_node(call));
  co_return Status();
}

void MembershipFollower::handle_request(HttpRequest request, HttpResponder responder) {
  tasks_.start_task(serve_request(std::move(request)),
                    [responder = std::move(responder)](Result<std::string> body) {
                      responder(make_http_response(std::move(body)));
                    });
}

Task<Result<std::string>> MembershipFollower::serve_request(HttpRequest request) {
  if (request.target == control_routes::get_cached_membership)
    co_return format_membership_json(make_membership_snapshot(get_log(), view_.get_membership()));
  if (request.target == control_routes::export_records) {
    ImportRequest records = make_import_request();
    records.batches = get_log().list_missing_batches({});
    co_return serialize_fields(records);
  }
  if (request.target == control_routes::await_command) {
    co_return co_await await_command(std::move(request.body));
  }
  Result<LogPoll> poll = parse_fields<LogPoll>(std::move(request.body));
  VOXCAST_CO_RETURN_IF_ERROR(poll);
  for (const auto& result :
       co_await replica_.merge_batches(std::move(poll->batches), BatchTrust::Untrusted))
    VOXCAST_CO_RETURN_IF_ERROR(result);
  if (poll->summary) std::ranges::sort(*poll->summary);
  LogPollResponse response = make_poll_response(get_log(), poll->digest, poll->summary);
  response.is_confirmed = is_confirmed_;
  co_return serialize_fields(response);
}

Task<Result<std::string>> MembershipFollower::await_command(std::string body) {
  const Result<CommandId> id = parse_fields<CommandId>(std::move(body));
  VOXCAST_CO_RETURN_IF_ERROR(id);
  const auto has_subtree = [this] {
    return replica_.get_links().subtree.digest == get_log().get_digest() &&
           replica_.get_position().digest == get_log().get_digest();
  };
  std::ignore = co_await wait_until(
      [&] {
        return get_log().contains_command(*id) && has_subtree() &&
               replica_.get_links().subtree.is_complete && !replica_.is_catching_up();
      },
      control_routes::max_await_duration);
  if (!get_log().contains_command(*id))
    co_return make_error(ErrorCode::NotFound, "the command has not reached this node");
  std::vector<NodeName> names;
  const std::vector<NodeRecord>& nodes = view_.get_membership().nodes;
  for (const std::uint32_t index : replica_.get_links().subtree.get_indices()) {
    if (is_confirmed_ && has_subtree() && index < nodes.size()) names.push_back(nodes[index].name);
  }
  co_return serialize_fields(names);
}

Task<Status> MembershipFollower::fetch_peer_logs() {
  constexpr Duration check_interval = 5ms;
  for (Duration waited{}; waited < control_timeout && !is_confirmed_; waited += check_interval)
    co_await timer_.sleep_for(check_interval);
  const auto add_peers = [&](Role role, std::size_t max_count, std::vector<Task<Status>>& fetches) {
    for (const NodeRecord* node : rank_nodes(membership_, role, options_.own_record.name)) {
      if (node->name == options_.own_record.name) continue;
      if (max_count-- == 0) break;
      fetches.push_back(fetch_peer_log(*node));
    }
  };
  std::vector<Task<Status>> media_fetches, other_fetches, groups;
  if (!is_confirmed_) {
    add_peers(Role::Encoder, max_peer_count_per_role, media_fetches);
    add_peers(Role::Relay, max_peer_count_per_role, media_fetches);
  }
  // The answers of etcd and the encoders do not show whether they have lost their disks too, so
  // every other peer is awaited.
  if (has_empty_disk_) {
    add_peers(Role::Archive, max_peer_count_per_role, other_fetches);
    add_peers(Role::Rig, max_rig_count, other_fetches);
  }
  const auto await_group = [](TaskTimer& timer, std::vector<Task<Status>> fetches,
                              Quorum quorum) -> Task<Status> {
    co_await gather_results(timer, std::move(fetches), quorum);
    co_return Status();
  };
  groups.push_back(await_group(timer_, std::move(media_fetches), first_answer_quorum));
  groups.push_back(await_group(timer_, std::move(other_fetches), {}));
  co_await gather_results(timer_, std::move(groups));
  co_return Status();
}

Task<Status> MembershipFollower::fetch_peer_log(NodeRecord peer) {
  Completion<Status> outcome;
  timer_.start_timer(peer_timeout, outcome.make_callback());
  tasks_.start_task(read_peer_log(std::move(peer), outcome.make_callback()));
  co_return co_await outcome;
}

// Goes on after the wait of fetch_peer_log(), until peer or a control node has answered.
Task<Status> MembershipFollower::read_peer_log(NodeRecord peer,
                                               std::function<void(TimePoint, Status)> report) {
  LogPoller poller(replica_, peer.role,
                   [&](HttpCall call) { return call_node(client_, peer, std::move(call)); });
  while (true) {
    const Result<LogPollResponse> response =
        co_await poller.synchronize_log(false, transfer_timeout);
    const Status status =
        response && response->is_confirmed
            ? Status()
            : make_error(ErrorCode::Unavailable, peer.name + " has not read etcd");
    timer_.start_timer(0us, [=](TimePoint now, const Error&) { report(now, status); });
    if (response || is_confirmed_) co_return Status();
    co_await timer_.sleep_for(2 * retry_interval);
  }
}

}  // namespace voxcast
