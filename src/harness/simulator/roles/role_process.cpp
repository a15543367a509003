#include "harness/simulator/roles/role_process.h"

#include "cluster/topology.h"

namespace voxcast::simulation {
namespace {

// The counterpart of the setting time_service_error_ms.
TimeServiceOptions make_time_service_options(const SimulatedNode& node) {
  const double error_ms = node.environment.plan.scenario.time_service_error_ms;
  if (std::isinf(error_ms)) return {};
  const auto read_utc_offset = [&node, error = from_milliseconds(error_ms)] {
    const Duration offset = node.machine.get_time() + node.wall_clock_offset -
                            node.machine.get_local_time().time_since_epoch();
    return OffsetRange{offset - error, offset + error};
  };
  return {read_utc_offset, node.plan.seed};
}

}  // namespace

RoleProcess::RoleProcess(SimulatedNode& node)
    : Process(node.endpoint),
      node_(node),
      follower_(http, get_control_addresses(),
                *find_node(node.environment.initial_membership, node.plan.name),
                {node.saved_membership.value_or(
                    MembershipSnapshot{.membership = node.environment.initial_membership})},
                {.handle_change = [this] { handle_membership_change(); },
                 .get_cluster_time = [this] { return find_cluster_time(); }}) {
  add_state_machine(follower_);
}

TimebaseOptions RoleProcess::get_timebase_options() const {
  const Duration wall_time = std::max(0us, node_.machine.get_time() + node_.wall_clock_offset);
  return {.wall_clock_offset = wall_time - node_.machine.get_local_time().time_since_epoch(),
          .persisted_time = node_.saved_cluster_time,
          .time_service = make_time_service_options(node_)};
}

std::vector<Address> RoleProcess::get_control_addresses() const {
  const Plan& plan = node_.environment.plan;
  std::vector<Address> addresses = get_node_addresses(plan, plan.get_node_indices(Role::Control));
  node_.get_run_random().shuffle_range(addresses);
  return addresses;
}

void RoleProcess::handle_membership_change() {
  node_.machine.charge_operation(CpuOperation::MembershipChange);
  node_.machine.charge_operation(CpuOperation::MembershipNode, node_.environment.plan.nodes.size());
  apply_membership_();
  if (can_save_files() && follower_.is_confirmed()) node_.saved_membership = follower_.get_cache();
}

void RoleProcess::schedule_timebase_save(const Timebase& timebase) {
  endpoint.schedule_task(Timebase::persist_interval, [&timebase, this] {
    if (can_save_files()) {
      node_.saved_cluster_time = timebase.get_time_to_persist(node_.machine.get_local_time());
    }
    schedule_timebase_save(timebase);
  });
}

}  // namespace voxcast::simulation
