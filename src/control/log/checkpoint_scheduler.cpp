#include "control/log/checkpoint_scheduler.h"

#include <algorithm>

#include "control/json_types.h"
#include "control/log/checkpoints.h"
#include "control/store_keys.h"

namespace voxcast {
namespace {

constexpr Duration check_interval = 10s;
// Revocations and certificates expire without a change of the log.
constexpr int checks_per_wall_time = 60;

// A stored time is old, which can only delay an expiry. Returns zero without a majority.
Task<Result<Duration>> exchange_wall_times(KeyValueStore& store,
                                           const CheckpointSchedulerOptions& options) {
  const Duration own_time = options.get_wall_time();
  const Transaction exchange{
      .puts = {{store_keys::wall_time_prefix + options.node_name, dump_json(own_time.count())}},
      .reads = {make_prefix_range(store_keys::wall_time_prefix)}};
  const Result<TransactionResult> result = co_await store.await_transaction(exchange);
  VOXCAST_CO_RETURN_IF_ERROR(result);
  std::vector<Duration> times;
  for (const KeyValue& entry : result->reads[0]) {
    if (const auto time = parse_json_value<std::int64_t>(entry.value)) times.emplace_back(*time);
  }
  std::ranges::sort(times, std::greater());
  const std::size_t index = options.count_control_nodes() / 2;
  co_return index < times.size() ? std::min(times[index], own_time) : 0us;
}

}  // namespace

Task<Status> schedule_checkpoints(LogStore& log_store, KeyValueStore& store, TaskTimer& timer,
                                  CheckpointSchedulerOptions options) {
  const CommandLog& log = log_store.get_log();
  Duration wall_time{};
  std::optional<std::uint64_t> checked_change_count;
  for (int remaining_count = 0;; --remaining_count) {
    co_await timer.sleep_for(check_interval);
    if (log_store.take_checkpoint_activity() || !log_store.get_status()) continue;
    if (remaining_count <= 0) {
      const Result<Duration> time = co_await exchange_wall_times(store, options);
      if (!time) continue;
      wall_time = *time;
      remaining_count = checks_per_wall_time;
      checked_change_count.reset();
    }
    if (checked_change_count == log.get_change_count()) continue;
    CheckpointPlan plan = plan_record_checkpoint(log);
    if (!plan.is_due) plan = plan_revocation_checkpoint(log, wall_time);
    if (plan.is_due) {
      log_store.start_checkpoint(std::move(plan.commands));
    } else {
      checked_change_count = log.get_change_count();
    }
  }
}

}  // namespace voxcast
