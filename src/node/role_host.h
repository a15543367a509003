#pragma once

#include <atomic>

#include "cluster/timebase.h"
#include "control/membership_follower.h"
#include "node/host_address_file.h"
#include "node/log_file.h"
#include "node/node_connectivity.h"
#include "node/node_process.h"
#include "runtime/state_file_writer.h"

namespace voxcast {

// Runs the state machine of a rig, encoder, relay or archive in a NodeProcess: feeds it the
// membership, keeps that and the timebase on disk for a restart, and drains it on request.
class RoleHost : private TimeStore {
 public:
  explicit RoleHost(NodeProcess& process);
  ~RoleHost() override;

  NodeProcess& get_process() { return process_; }
  NodeConnectivity& get_connectivity() { return connectivity_; }
  const TimebaseOptions& get_timebase_options() const { return timebase_options_; }
  LogReplica& get_log_replica() { return follower_.get_replica(); }
  const Membership& get_membership() const { return follower_.get_membership(); }
  bool is_membership_confirmed() const { return follower_.is_confirmed(); }
  // handler is called after each change of the membership, during run_role().
  void add_membership_handler(std::function<void(const Membership&)> handler) {
    membership_handlers_.push_back(std::move(handler));
  }

  // Writes a state file in the data directory, without waiting for the disk. A failed write is
  // repeated.
  void save_file(const char* file_name, std::string contents);

  // Runs the event loop until EventLoop::stop(), then until role has drained or stop() is called
  // again. The members of get_details, if given, are added to the node's status. Call it once.
  // If given, is_flushed must also return true once role has drained.
  template <typename RoleLogic>
  void run_role(RoleLogic& role, const NodeProcess::StatusProvider& get_details = {},
                const std::function<bool()>& is_flushed = {}) {
    run_callbacks(
        {.handler = role,
         .timebase = role.get_timebase(),
         .set_membership = [&](TimePoint now) { role.set_membership(now, get_membership()); },
         .start_drain = [&](TimePoint now) { role.start_drain(now); },
         .is_drained = [&] { return role.is_drained() && (!is_flushed || is_flushed()); },
         .get_details = get_details});
  }

 private:
  struct RoleCallbacks {
    ConnectionHandler& handler;
    const Timebase& timebase;
    std::function<void(TimePoint now)> set_membership;
    std::function<void(TimePoint now)> start_drain;
    std::function<bool()> is_drained;
    NodeProcess::StatusProvider get_details;
  };

  void save_time(ClusterTime time) override;
  bool is_write_pending() const override { return pending_time_write_count_ > 0; }
  void run_callbacks(const RoleCallbacks& role);
  void handle_membership_change();
  void update_role_membership();
  void add_log_routes();
  void report_cluster_time(TimePoint now);
  nlohmann::json get_status(TimePoint now) const;

  NodeProcess& process_;
  TimebaseOptions timebase_options_;
  const RoleCallbacks* role_ = nullptr;
  std::vector<std::function<void(const Membership&)>> membership_handlers_;
  bool is_draining_ = false;
  std::atomic<int> pending_time_write_count_ = 0;
  StateFileWriter file_writer_;  // A stalled disk must not stall the show.
  HostAddressFile host_address_file_;
  LogFiles log_files_;
  MembershipFollower follower_;
  NodeConnectivity connectivity_;
  bool is_fetching_peer_logs_ = false;
  NodeGroupClient control_nodes_;
  bool is_reporting_time_ = false;
  TaskGroup tasks_;
};

}  // namespace voxcast
