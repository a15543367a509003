#pragma once

#include <deque>

#include "control/cluster_time_record.h"
#include "control/membership_store.h"
#include "control/signed_snapshot.h"
#include "core/task_timer.h"
#include "transport/http.h"

namespace voxcast {

// Serves control_routes.h from a KeyValueStore, and enforces what each role may read and change.
class ControlService : public StateMachine {
 public:
  ControlService(KeyValueStore& store, MembershipSnapshot initial_snapshot,
                 SnapshotSigner signer = {}, std::function<Duration()> get_wall_time = {});

  void handle_request(HttpRequest request, HttpResponder responder);
  void handle_timeout(TimePoint now) override { timer_.handle_timeout(now); }
  TimePoint get_next_timeout() const override { return timer_.get_next_timeout(); }

  // The outcome of the last read of the store, which needs a quorum.
  const Status& get_store_status() const { return store_status_; }
  const Membership& get_membership() const { return snapshot_.membership; }
  Task<Status> remove_expired_node(const NodeName& name) {
    return membership_store_.remove_expired_node(name);
  }
  // Registers node, which is this control node, whenever the store lacks it, and records the
  // absence of other configured nodes. Never ends.
  Task<Status> keep_node_registered(NodeRecord node);

 private:
  Task<Status> refresh_periodically();
  // Waits for a read that starts after this call. All waiters share one read at a time: with one
  // each, the nodes' retries would keep a slow etcd overloaded.
  Task<Status> wait_for_refresh();
  Task<Status> refresh_snapshot();
  Task<Result<std::string>> serve_request(HttpRequest request);
  Task<Result<std::string>> poll_membership(std::string known_version);
  Task<Result<std::string>> serve_time_request(HttpRequest request);
  // A timebase that led the wall clock restarts before a time that was extrapolated from it.
  Task<Status> limit_show_ends(ClusterTime reported_time);
  Task<Status> revoke_tickets(HttpRequest request);
  Task<Status> restore_snapshot(HttpRequest request);
  Task<Status> authorize_unsigned_restore(HttpRequest request);
  Task<Status> restore_unsigned_stage(HttpRequest request);
  Task<Status> restore_signed_stage(std::string body);
  Task<Status> finish_restore(HttpRequest request);
  // Returns zero if the command that sent stage had the cluster time.
  Task<Result<ClusterTime>> estimate_command_time(StageRecord stage);
  Task<Status> change_membership(HttpRequest request);
  Task<Result<std::string>> execute_archive_transaction(std::string body);

  KeyValueStore& store_;
  MembershipStore membership_store_;
  ClusterTimeRecord time_record_;
  SnapshotSigner signer_;
  bool is_restoring_ = false;
  MembershipSnapshot snapshot_;
  std::string snapshot_json_;
  Status store_status_ = make_error(ErrorCode::Unavailable, "etcd has not answered yet");
  std::deque<std::function<void(TimePoint, Status)>> refresh_waiters_;
  TaskTimer::Callback interrupt_sleep_;  // Of refresh_periodically().
  TaskTimer timer_;
  TaskGroup tasks_;
};

}  // namespace voxcast
