#include "control/log/log_replica.h"

#include <algorithm>
#include <span>

namespace voxcast {

bool is_batch_covered(const CommandBatch& batch, std::span<const CommandId> first_ids) {
  const auto first_id =
      std::ranges::lower_bound(first_ids, batch.first_id.run, {}, &CommandId::run);
  return first_id == first_ids.end() || batch.get_last_id() < *first_id;
}

Status LogReplica::merge_batch(const CommandBatch& batch) {
  const Result<std::size_t> count = merge_and_save(batch, BatchTrust::Untrusted);
  VOXCAST_RETURN_IF_ERROR(count);
  if (*count > 0) notify_listeners();
  return {};
}

Task<std::vector<Result<std::size_t>>> LogReplica::merge_batches(std::vector<CommandBatch> batches,
                                                                 BatchTrust trust) {
  // A signature takes as long to verify as this many bytes take to merge.
  constexpr std::size_t verification_size = 4096;
  const std::uint64_t change_count = log_.get_change_count();
  std::vector<Result<std::size_t>> results;
  std::size_t size = 0;
  for (const CommandBatch& batch : batches) {
    const std::size_t cost =
        estimate_size(batch) + (trust == BatchTrust::Untrusted ? verification_size : 0);
    if (size > 0 && size + cost > max_batch_size) {
      size = 0;
      co_await timer_.sleep_for(100us);
    }
    size += cost;
    results.push_back(merge_and_save(batch, trust));
  }
  if (log_.get_change_count() != change_count) notify_listeners();
  co_return results;
}

Result<std::size_t> LogReplica::merge_and_save(const CommandBatch& batch, BatchTrust trust) {
  Result<std::size_t> count = log_.merge_batch(batch, trust);
  if (!count || *count == 0 || storage_ == nullptr) return count;
  // The signature does not cover this copy of the known commands, and a restart trusts the disk.
  const auto commands = std::span(batch.commands).last(*count);
  const CommandId first_id{batch.first_id.run, batch.get_last_id().sequence - *count + 1};
  storage_->append_batch({first_id, {commands.begin(), commands.end()}, batch.signature});
  if (std::ranges::any_of(commands, is_checkpoint)) compact_storage();
  return count;
}

Task<Status> LogReplica::wait_for_downloads() {
  constexpr Duration check_interval = 20ms, timeout = 10s;
  for (Duration waited{}; is_catching_up() && waited < timeout; waited += check_interval)
    co_await timer_.sleep_for(check_interval);
  co_return Status();
}

void LogReplica::compact_storage() {
  if (storage_ == nullptr) return;
  std::vector<CommandId> first_ids;
  for (const auto& [run_id, run] : log_.get_runs()) {
    if (!run.batches.empty()) first_ids.push_back(run.batches[0].first_id);
  }
  storage_->drop_covered_batches(std::move(first_ids));
}

void LogReplica::set_links(const Links& links) {
  if (std::exchange(links_, links) != links) notify_listeners();
}

void LogReplica::notify_listeners() {
  const std::set<CommandKey> keys = log_.take_changed_keys();
  for (const Listener& listener : listeners_) listener(keys);
}

}  // namespace voxcast
