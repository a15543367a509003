#pragma once

#include "cluster/http_call.h"
#include "control/log/log_messages.h"
#include "control/log/log_replica.h"

// Both sides of control_routes::poll_log.
namespace voxcast {

// Sets the digest, the batches and is_complete. summary is absent if the client has omitted it.
LogPollResponse make_poll_response(const CommandLog& log, std::uint64_t client_digest,
                                   const std::optional<CommandLog::Summary>& summary);

// Exchanges the log with one server, or with a group of interchangeable ones.
class LogPoller {
 public:
  using Caller = std::function<Task<Result<std::string>>(HttpCall call)>;

  // Only the batches of a control node are trusted, and only a control node is offered any.
  LogPoller(LogReplica& replica, Role server_role, Caller call_server)
      : replica_(replica), server_role_(server_role), call_server_(std::move(call_server)) {}

  // Returns the last response, without its batches, once the replica has all that the server had.
  // With waits, the server first waits for a difference.
  Task<Result<LogPollResponse>> synchronize_log(bool waits, Duration timeout);
  // True if the server has requested commands of this node, and has not taken them.
  bool has_refused_commands() const {
    return refusing_digest_ && server_digest_ == refusing_digest_;
  }

 private:
  LogReplica& replica_;
  Role server_role_;
  Caller call_server_;
  std::optional<std::uint64_t> server_digest_;
  std::optional<std::uint64_t> refusing_digest_;  // The server's, when it took none of the batches.
};

}  // namespace voxcast
