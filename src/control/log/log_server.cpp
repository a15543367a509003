#include "control/log/log_server.h"

#include <algorithm>

#include "control/control_routes.h"
#include "control/log/log_poller.h"

namespace voxcast {
namespace {

constexpr Duration upload_timeout = 200ms;

}  // namespace

Task<Result<LogPollResponse>> LogServer::serve_poll(LogPoll poll) {
  const CommandLog& log = store_.get_log();
  // A command that has just made a change must see it, and the client may have later commands from
  // another control node.
  if (!poll.waits || poll.digest != log.get_digest())
    VOXCAST_CO_RETURN_IF_ERROR(co_await store_.wait_for_refresh());
  if (poll.digest == log.get_digest()) poll.summary = log.get_summary();
  if (poll.summary) std::ranges::sort(*poll.summary);

  for (bool may_wait = poll.waits;; may_wait = false) {
    VOXCAST_CO_RETURN_IF_ERROR(store_.get_status());
    LogPollResponse response = make_poll_response(log, poll.digest, poll.summary);
    const bool may_be_ahead = poll.offers_batches && poll.summary && poll.digest != response.digest;
    if (may_be_ahead) response.requested_ids = request_batches(*poll.summary);
    if (!may_wait || !response.is_complete || !response.batches.empty() ||
        !response.requested_ids.empty())
      co_return response;
    Completion<Error> change =
        timer_.sleep_for(may_be_ahead ? upload_timeout : control_routes::max_poll_duration);
    const std::uint64_t waiter_id = ++waiter_count_;
    waiters_[waiter_id] = change.make_callback();
    co_await change;
    waiters_.erase(waiter_id);
  }
}

std::vector<CommandId> LogServer::request_batches(const CommandLog::Summary& summary) {
  std::vector<CommandId> ids;
  if (is_awaiting_batches_) return ids;
  for (const CommandId id : summary) {
    if (!store_.get_log().contains_command(id))
      ids.push_back({id.run, store_.get_log().get_last_sequence(id.run)});
  }
  if (ids.empty()) return ids;
  is_awaiting_batches_ = true;
  timer_.start_timer(upload_timeout, [this, count = ++request_count_](TimePoint, const Error&) {
    if (count == request_count_) is_awaiting_batches_ = false;
  });
  return ids;
}

void LogServer::handle_change() {
  is_awaiting_batches_ = false;
  // Through the timer, since the store is in the middle of a step.
  for (auto& [id, callback] : std::exchange(waiters_, {}))
    timer_.start_timer(0us, std::move(callback));
}

}  // namespace voxcast
