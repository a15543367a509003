#pragma once

#include "cluster/timebase.h"
#include "control/log/log_peers.h"
#include "control/membership_follower.h"
#include "harness/simulator/network/process.h"
#include "harness/simulator/roles/simulated_node.h"
#include "timing/frame_timing_log.h"

namespace voxcast::simulation {

// The process of a rig, encoder, relay or archive: the counterpart of RoleHost.
class RoleProcess : public Process, private LogStorage {
 public:
  std::optional<ClusterTime> find_cluster_time() const {
    return timebase_->find_cluster_time(node_.machine.get_local_time());
  }
  // Returns the state that an encoder or relay applies to a stage that it runs.
  virtual std::optional<StageState> find_stage_state(const StageName&) const {
    return std::nullopt;
  }
  virtual const FrameTimingLog* find_timing_log() const { return nullptr; }

 protected:
  static std::optional<StageState> find_state_in_status(const auto& status, const StageName& name) {
    for (const auto& stage : status.stages) {
      if (stage.name == name) return stage.state.state;
    }
    return std::nullopt;
  }

  explicit RoleProcess(SimulatedNode& node);

  TimebaseOptions get_timebase_options() const;
  std::vector<Address> get_control_addresses() const;
  LogReplica& get_log_replica() { return follower_.get_replica(); }

  template <typename RoleLogic>
  void start_role(RoleLogic& role) {
    set_connection_handler(
        log_peers_.emplace(transport, role, follower_.get_replica(), node_.plan.role));
    apply_membership_ = [&role, this] {
      role.set_membership(node_.machine.get_local_time(), follower_.get_membership());
    };
    timebase_ = &role.get_timebase();
    apply_membership_();
    schedule_timebase_save(role.get_timebase());
  }

  SimulatedNode& node_;

 private:
  bool can_save_files() const {
    return !node_.conditions.is_disk_stalled && !node_.conditions.is_disk_full;
  }
  void append_batch(const CommandBatch& batch) override;
  void drop_covered_batches(std::vector<CommandId> first_ids) override;
  void save_batches();
  void handle_membership_change();
  void schedule_timebase_save(const Timebase& timebase);

  const Timebase* timebase_ = nullptr;
  std::function<void()> apply_membership_;
  std::vector<CommandBatch> unsaved_batches_;
  MembershipFollower follower_;
  std::optional<LogPeers> log_peers_;
};

std::unique_ptr<Process> make_rig_process(SimulatedNode& node);
std::unique_ptr<Process> make_encoder_process(SimulatedNode& node);
// Returns the process for the node's role.
std::unique_ptr<Process> make_node_process(SimulatedNode& node);
// Returns the stages that a running relay receives, and those of them that it has no use for.
std::pair<int, int> count_relay_stages(const Process& relay_process);

}  // namespace voxcast::simulation
