#pragma once

#include <map>

#include "control/log/log_messages.h"
#include "control/log/log_store.h"

namespace voxcast {

// Answers control_routes::poll_log on a control node.
class LogServer {
 public:
  LogServer(LogStore& store, TaskTimer& timer) : store_(store), timer_(timer) {}

  // Ignores poll.batches.
  Task<Result<LogPollResponse>> serve_poll(LogPoll poll);
  // For LogStoreOptions::handle_change. Answers the polls that wait.
  void handle_change();

 private:
  std::vector<CommandId> request_batches(const CommandLog::Summary& summary);

  LogStore& store_;
  TaskTimer& timer_;
  std::map<std::uint64_t, TaskTimer::Callback> waiters_;
  std::uint64_t waiter_count_ = 0;
  // After a loss of etcd, all nodes offer the same commands at once. One at a time is asked.
  std::uint64_t request_count_ = 0;
  bool is_awaiting_batches_ = false;
};

}  // namespace voxcast
