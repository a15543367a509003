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
      follower_(http,
                {.control_addresses = get_control_addresses(),
                 .own_record = *find_node(node.environment.initial_membership, node.plan.name),
                 .configuration = node.environment.initial_membership,
                 .signer = make_simulated_signer(node.plan.role, node.plan.name),
                 .saved = {node.saved_batches},
                 .storage = this,
                 .handle_change = [this] { handle_membership_change(); }}) {
  add_state_machine(follower_);
}

TimebaseOptions RoleProcess::get_timebase_options() const {
  return {.wall_clock_offset =
              node_.get_wall_time() - node_.machine.get_local_time().time_since_epoch(),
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
}

void RoleProcess::append_batch(const CommandBatch& batch) {
  unsaved_batches_.push_back(batch);
  save_batches();
}

void RoleProcess::drop_covered_batches(std::vector<CommandId> first_ids) {
  if (!unsaved_batches_.empty()) return;
  std::erase_if(node_.saved_batches,
                [&](const CommandBatch& batch) { return is_batch_covered(batch, first_ids); });
}

void RoleProcess::save_batches() {
  if (!can_save_files()) return;
  std::ranges::move(std::exchange(unsaved_batches_, {}), std::back_inserter(node_.saved_batches));
}

void RoleProcess::schedule_timebase_save(const Timebase& timebase) {
  endpoint.schedule_task(Timebase::persist_interval, [&timebase, this] {
    if (can_save_files()) {
      node_.saved_cluster_time = timebase.get_time_to_persist(node_.machine.get_local_time());
    }
    save_batches();
    schedule_timebase_save(timebase);
  });
}

}  // namespace voxcast::simulation
