#pragma once

#include "control/log/log_peers.h"
#include "control/log/test_log.h"

namespace voxcast {

// A LogPeers that also runs the timers of its replica, as a MembershipFollower would.
class LoggedHandler : public LogPeers {
 public:
  LoggedHandler(Transport& transport, ConnectionHandler& handler, LogReplica& replica, Role role)
      : LogPeers(transport, handler, replica, role), replica_(replica) {}

  void handle_timeout(TimePoint now) override {
    do {
      replica_.handle_timeout(now);
      LogPeers::handle_timeout(now);
    } while (replica_.get_next_timeout() <= now);
  }
  TimePoint get_next_timeout() const override {
    return std::min(replica_.get_next_timeout(), LogPeers::get_next_timeout());
  }

 private:
  LogReplica& replica_;
};

}  // namespace voxcast
