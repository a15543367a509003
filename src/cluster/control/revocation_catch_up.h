#pragma once

#include <functional>
#include <vector>

#include "cluster/control/membership_follower.h"

namespace voxcast {

// Updates the revocations of a starting relay, whose disk may be old or empty. Unless a control
// node answers at once, it merges those of several encoders and relays into follower.
class RevocationCatchUp : public StateMachine {
 public:
  // handle_completion is called once: after the first answers, or when none has arrived in time.
  RevocationCatchUp(HttpClient& client, MembershipFollower& follower, NodeName own_name,
                    std::function<void()> handle_completion);

  bool is_complete() const { return is_complete_; }

  void handle_timeout(TimePoint now) override { timer_.handle_timeout(now); }
  TimePoint get_next_timeout() const override { return timer_.get_next_timeout(); }

 private:
  Task<Status> update_revocations(NodeName own_name);
  Task<Status> merge_revocations(NodeRecord peer);

  HttpClient& client_;
  MembershipFollower& follower_;
  bool is_complete_ = false;
  TaskTimer timer_;
  TaskGroup tasks_;
};

}  // namespace voxcast
