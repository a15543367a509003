#include "cluster/control/membership_follower.h"

#include <algorithm>

#include "cluster/control/control_routes.h"

namespace voxcast {
namespace {

constexpr Duration retry_interval = 250ms;
constexpr Duration poll_timeout = control_routes::max_poll_duration + 1500ms;

// Returns the known stages that are later than those in stages, after merging them into it.
std::vector<StageRecord> merge_later_stages(const std::vector<StageRecord>& known_stages,
                                            std::vector<StageRecord>& stages) {
  std::vector<StageRecord> later_stages;
  for (const StageRecord& known : known_stages) {
    const auto stage = std::ranges::lower_bound(stages, known.name, {}, &StageRecord::name);
    const bool is_listed = stage != stages.end() && stage->name == known.name;
    // A record from a configuration file has time zero, so it is never later.
    if (known.state_change_time <= (is_listed ? stage->state_change_time : ClusterTime())) continue;
    stages.insert(is_listed ? stages.erase(stage) : stage, known);
    later_stages.push_back(known);
  }
  return later_stages;
}

}  // namespace

MembershipFollower::MembershipFollower(HttpClient& client, std::vector<Address> control_addresses,
                                       NodeRecord own_record, MembershipSnapshot snapshot,
                                       std::function<void()> handle_change)
    : control_nodes_(client, std::move(control_addresses), Role::Control),
      own_record_(std::move(own_record)),
      snapshot_(std::move(snapshot)),
      handle_change_(std::move(handle_change)) {
  tasks_.start_task(follow_membership());
}

Membership MembershipFollower::get_membership() const {
  Membership membership = snapshot_.get_current_membership();
  std::erase_if(membership.nodes,
                [&](const NodeRecord& node) { return node.name == own_record_.name; });
  membership.nodes.insert(
      std::ranges::lower_bound(membership.nodes, own_record_.name, {}, &NodeRecord::name),
      own_record_);
  return membership;
}

Task<Status> MembershipFollower::follow_membership() {
  while (true) {
    is_connected_ = static_cast<bool>(co_await poll_membership());
    if (!is_connected_) co_await timer_.sleep_for(retry_interval);
  }
}

Task<Status> MembershipFollower::poll_membership() {
  // Without a version, the answer comes at once.
  const std::string known_version = is_connected_ ? snapshot_.get_version() : "";
  const Result<std::string> body = co_await control_nodes_.call_any_node(
      {control_routes::poll_membership, known_version, poll_timeout});
  VOXCAST_CO_RETURN_IF_ERROR(body);
  std::vector<StageRecord> lost_stages;
  if (!body->empty()) {
    Result<MembershipSnapshot> snapshot = parse_membership_json<MembershipSnapshot>(*body);
    VOXCAST_CO_RETURN_IF_ERROR(snapshot);
    lost_stages = merge_later_stages(snapshot_.membership.stages, snapshot->membership.stages);
    if (std::exchange(snapshot_, *snapshot) != *snapshot) handle_change_();
  }
  if (std::ranges::count(snapshot_.membership.nodes, own_record_) == 0) {
    VOXCAST_CO_RETURN_IF_ERROR(co_await control_nodes_.call_any_node(
        {control_routes::register_node, format_membership_json(own_record_)}));
  }
  if (own_record_.role != Role::Encoder) co_return Status();
  for (const StageRecord& stage : lost_stages) {
    VOXCAST_CO_RETURN_IF_ERROR(co_await control_nodes_.call_any_node(
        {control_routes::restore_stage, format_membership_json(stage)}));
  }
  co_return Status();
}

}  // namespace voxcast
