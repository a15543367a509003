#pragma once

#include "cluster/control/membership_json.h"
#include "cluster/http_call.h"
#include "core/task_timer.h"

namespace voxcast {

// Keeps one node registered and its view of the membership current. While no control node answers,
// the last view stays in force. A stage record never steps back, even if etcd is lost or rolled
// back; encoders then write it to etcd again.
class MembershipFollower : public StateMachine {
 public:
  // Calls handle_change after each change of get_snapshot().
  MembershipFollower(HttpClient& client, std::vector<Address> control_addresses,
                     NodeRecord own_record, MembershipSnapshot snapshot,
                     std::function<void()> handle_change);

  const MembershipSnapshot& get_snapshot() const { return snapshot_; }
  // Includes own_record, even before it is registered.
  Membership get_membership() const;
  bool is_connected() const { return is_connected_; }

  void handle_timeout(TimePoint now) override { timer_.handle_timeout(now); }
  TimePoint get_next_timeout() const override { return timer_.get_next_timeout(); }

 private:
  Task<Status> follow_membership();
  Task<Status> poll_membership();

  NodeGroupClient control_nodes_;
  NodeRecord own_record_;
  MembershipSnapshot snapshot_;
  std::function<void()> handle_change_;
  bool is_connected_ = false;
  TaskTimer timer_;
  TaskGroup tasks_;
};

}  // namespace voxcast
