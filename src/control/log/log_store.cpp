#include "control/log/log_store.h"

#include <algorithm>

#include <fmt/core.h>

#include "control/store_keys.h"

namespace voxcast {
namespace {

using namespace store_keys;

// Only a fallback: a control node that has written notifies the others.
constexpr Duration refresh_interval = 400ms;
constexpr Duration retry_interval = 100ms;
constexpr std::size_t max_entry_size = std::size_t{128} * 1024;  // etcd takes 1.5 MiB.
constexpr std::int64_t max_read_count = 16;
constexpr std::size_t max_delete_count = 100;  // Below the store's limit for one transaction.

std::string make_entry_key(std::uint64_t index) {
  return fmt::format("{}{:020}", log_entry_prefix, index);
}

std::string get_single_value(const std::vector<KeyValue>& entries) {
  return entries.empty() ? "" : entries[0].value;
}

// Signs commands in batches of up to max_batch_size.
Status sign_batches(CommandAuthor& author, std::span<Command> commands,
                    std::deque<CommandBatch>& batches) {
  while (!commands.empty()) {
    std::size_t count = 0;
    for (std::size_t size = 0; count < commands.size() && size < max_batch_size; ++count)
      size += estimate_size(commands[count]);
    Result<CommandBatch> batch = author.sign_commands(
        {std::move_iterator(commands.begin()), std::move_iterator(commands.begin() + count)});
    VOXCAST_RETURN_IF_ERROR(batch);
    batches.push_back(*std::move(batch));
    commands = commands.subspan(count);
  }
  return {};
}

// Such commands depend on no other key, so those of several requests can share a transaction.
bool is_independent(const Command& command) {
  return command.key.kind == CommandKind::Node || command.key.kind == CommandKind::Revocation;
}

}  // namespace

LogStore::LogStore(KeyValueStore& store, LogStoreOptions options)
    : store_(store), options_(std::move(options)), random_(options_.seed), log_(options_.signer) {
  start_new_runs();
  tasks_.start_task(serve_requests());
}

Task<Result<std::vector<CommandId>>> LogStore::append_commands(CommandFactory make_commands) {
  Completion<Result<std::vector<CommandId>>> completion;
  const auto request =
      std::make_shared<Request>(Request{std::move(make_commands), completion.make_callback()});
  requests_.push_back(request);
  wake_up();
  co_return co_await completion;
}

Task<Status> LogStore::wait_for_refresh() {
  const CommandFactory make_no_command = [](const CommandLog&) { return std::vector<Command>(); };
  VOXCAST_CO_RETURN_IF_ERROR(co_await append_commands(make_no_command));
  co_return Status();
}

Task<Status> LogStore::store_batches(std::vector<CommandBatch> batches, BatchTrust trust) {
  Status status;
  for (const CommandBatch& batch : batches) {
    if (const auto result = log_.merge_batch(batch, trust); !result) status = result.error();
  }
  position_.may_lack_commands = true;
  notify_change();
  VOXCAST_CO_RETURN_IF_ERROR(co_await wait_for_refresh());
  co_return status;
}

void LogStore::start_checkpoint(std::vector<Command> commands) {
  if (!checkpoint_batches_.empty()) return;
  CommandAuthor author(random_.draw_bits(), options_.signer);
  if (!sign_batches(author, commands, checkpoint_batches_)) checkpoint_batches_.clear();
  wake_up();
}

void LogStore::wake_up() {
  if (interrupt_sleep_) timer_.start_timer(0us, std::exchange(interrupt_sleep_, nullptr));
}

Task<Status> LogStore::serve_requests() {
  while (true) {
    const Status status = co_await synchronize_store();
    notify_change();
    if (!status && status.error().code == ErrorCode::Conflict) continue;
    if (!status) {
      status_ = make_error(ErrorCode::Unavailable, status.error().message);
      start_new_runs();
      options_.handle_change({});
      for (const std::weak_ptr<Request>& request : std::exchange(requests_, {})) {
        if (const auto pending = request.lock()) pending->complete({}, status_.error());
      }
      co_await timer_.sleep_for(retry_interval);
    } else if (requests_.empty() && checkpoint_batches_.empty() &&
               !position_.may_have_covered_entries) {
      Completion<Error> sleep = timer_.sleep_for(refresh_interval);
      interrupt_sleep_ = sleep.make_callback();
      co_await sleep;
    }
  }
}

Task<Status> LogStore::synchronize_store() {
  // A request that arrives during the read needs the next one.
  const std::size_t request_count = requests_.size();
  VOXCAST_CO_RETURN_IF_ERROR(co_await read_entries());
  if (!is_initialized_) {
    status_ = make_error(ErrorCode::Unavailable, "etcd is being initialized");
    VOXCAST_CO_RETURN_IF_ERROR(co_await initialize_store());
  }
  status_ = {};
  notify_change();
  VOXCAST_CO_RETURN_IF_ERROR(co_await write_unsaved_batches());
  VOXCAST_CO_RETURN_IF_ERROR(co_await write_requested_commands(request_count));
  if (!checkpoint_batches_.empty()) co_return co_await write_checkpoint_part();
  co_return co_await delete_covered_entries();
}

Task<Status> LogStore::read_entries() {
  // Later pages may follow a gap, where entries have been deleted.
  for (bool is_first_page = true;; is_first_page = false) {
    const Transaction read{.reads = {{store_id_key},
                                     {version_key},
                                     {log_end_key},
                                     {.begin = make_entry_key(position_.next_index),
                                      .end = make_prefix_range(log_entry_prefix).end,
                                      .limit = read_count_}}};
    const Result<TransactionResult> result = co_await store_.await_transaction(read);
    // A starved etcd may not return many entries within the timeout.
    read_count_ = result ? std::min(read_count_ + 1, max_read_count) : 1;
    if (!result) co_return make_error(ErrorCode::Unavailable, result.error().message);
    std::vector<Entry> entries;
    for (const KeyValue& stored : result->reads[3]) {
      Result<Entry> entry = parse_fields<Entry>(stored.value);
      VOXCAST_CO_RETURN_IF_ERROR(entry);
      entries.push_back(*std::move(entry));
    }
    const std::string end = get_single_value(result->reads[2]);
    const bool has_same_id =
        std::exchange(store_id_, get_single_value(result->reads[0])) == store_id_;
    const bool is_continued = entries.empty()
                                  ? end == std::to_string(position_.nonce)
                                  : !is_first_page || entries[0].previous_nonce == position_.nonce;
    if (position_.next_index != 0 && !(has_same_id && is_continued)) {
      position_ = {};
      start_new_runs();
      continue;
    }
    for (Entry& entry : entries) {
      // Another control node has started a checkpoint.
      if (entry.is_checkpoint_part) checkpoint_batches_.clear();
      add_entry(std::move(entry));
    }
    if (std::ssize(entries) == read.reads[3].limit) continue;
    position_.end_revision = end.empty() ? 0 : result->reads[2][0].revision;
    is_initialized_ = !store_id_.empty() && result->reads[1].empty();
    co_return Status();
  }
}

void LogStore::add_entry(Entry entry) {
  position_.next_index = entry.index + 1;
  position_.nonce = entry.nonce;
  has_checkpoint_activity_ |= entry.is_checkpoint_part;
  for (CommandBatch& batch : entry.batches) {
    const CommandId last_id = batch.get_last_id();
    position_.last_ids_by_index[entry.index].push_back(last_id);
    std::uint64_t& stored_sequence = position_.stored_sequences[last_id.run];
    stored_sequence = std::max(stored_sequence, last_id.sequence);
    position_.may_have_covered_entries |= std::ranges::any_of(batch.commands, is_checkpoint);
    position_.deferred_batches.push_back(std::move(batch));
  }
  position_.deferred_batches = merge_trusted_batches(log_, std::move(position_.deferred_batches));
}

Task<Status> LogStore::initialize_store() {
  VOXCAST_CO_RETURN_IF_ERROR(co_await write_unsaved_batches());
  Result<std::vector<Command>> commands = co_await options_.list_initial_commands(log_);
  VOXCAST_CO_RETURN_IF_ERROR(commands);
  VOXCAST_CO_RETURN_IF_ERROR(co_await write_commands(*std::move(commands)));
  // Last, so that no one reads a partial membership.
  Transaction change{.deletes = {{version_key}}};
  for (const std::string& prefix : legacy_prefixes)
    change.deletes.push_back(make_prefix_range(prefix));
  const std::string store_id = store_id_.empty() ? std::to_string(random_.draw_bits()) : store_id_;
  if (store_id_.empty()) {
    change.conditions = {{store_id_key, 0}};
    change.puts = {{store_id_key, store_id}};
  }
  VOXCAST_CO_RETURN_IF_ERROR(co_await apply_transaction(std::move(change)));
  store_id_ = store_id;
  co_return Status();
}

Task<Status> LogStore::write_unsaved_batches() {
  while (position_.may_lack_commands) {
    CommandLog::Summary summary;
    for (const auto [run, sequence] : position_.stored_sequences)
      summary.push_back({run, sequence});
    std::deque<CommandBatch> batches;
    std::ranges::move(log_.list_missing_batches(summary, max_entry_size),
                      std::back_inserter(batches));
    position_.may_lack_commands = !batches.empty();
    if (!batches.empty()) VOXCAST_CO_RETURN_IF_ERROR(co_await write_entry(batches));
  }
  co_return Status();
}

Task<Status> LogStore::write_requested_commands(std::size_t request_count) {
  std::vector<Command> commands;
  std::set<CommandKey> node_keys;
  std::vector<Result<std::size_t>> command_counts;  // Of the first requests.
  for (std::size_t size = 0; command_counts.size() < request_count;) {
    const std::shared_ptr<Request> request = requests_[command_counts.size()].lock();
    Result<std::vector<Command>> added =
        request ? request->make_commands(log_) : std::vector<Command>();
    if (!added) {
      // The error may depend on the commands before it.
      if (!commands.empty()) break;
      command_counts.emplace_back(added.error());
      continue;
    }
    const bool can_share = std::ranges::all_of(*added, [&](const Command& command) {
      size += estimate_size(command);
      return is_independent(command) && size < max_entry_size / 2 &&
             (command.key.subject.empty() || node_keys.insert(command.key).second);
    });
    if (!can_share && !commands.empty()) break;
    command_counts.emplace_back(added->size());
    std::ranges::move(*added, std::back_inserter(commands));
    if (!can_share) break;
  }
  const Result<std::vector<CommandId>> ids = co_await write_commands(std::move(commands));
  VOXCAST_CO_RETURN_IF_ERROR(ids);
  notify_change();
  auto next_id = ids->begin();
  for (const Result<std::size_t>& count : command_counts) {
    const std::shared_ptr<Request> request = requests_.front().lock();
    requests_.pop_front();
    const auto first_id = std::exchange(next_id, next_id + (count ? *count : 0));
    if (!request) continue;
    request->complete({}, count ? Result(std::vector(first_id, next_id)) : count.error());
  }
  co_return Status();
}

Task<Result<std::vector<CommandId>>> LogStore::write_commands(std::vector<Command> commands) {
  // A write that was reported as a conflict may have been a repetition of a successful one.
  for (const CommandAuthor& author : authors_) {
    if (log_.get_last_sequence(author.get_run()) == author.get_last_sequence()) continue;
    start_new_runs();
    break;
  }
  std::vector<CommandAuthor> authors = authors_;
  std::deque<CommandBatch> batches;
  for (std::span<Command> remaining = commands; !remaining.empty();) {
    const CommandKind kind = remaining[0].key.kind;
    std::size_t count = 1;
    while (kind != CommandKind::StageState && count < remaining.size() &&
           remaining[count].key.kind == kind)
      ++count;
    CommandAuthor single_author(random_.draw_bits(), options_.signer);
    VOXCAST_CO_RETURN_IF_ERROR(sign_batches(
        kind == CommandKind::StageState ? single_author : authors[is_revocation_kind(kind)],
        remaining.first(count), batches));
    remaining = remaining.subspan(count);
  }
  std::vector<CommandId> ids;
  for (const CommandBatch& batch : batches) {
    for (CommandId id = batch.first_id; id <= batch.get_last_id(); ++id.sequence) ids.push_back(id);
  }
  while (!batches.empty()) VOXCAST_CO_RETURN_IF_ERROR(co_await write_entry(batches));
  authors_ = std::move(authors);
  co_return ids;
}

Task<Status> LogStore::write_checkpoint_part() {
  co_return co_await write_entry(checkpoint_batches_, /*is_checkpoint_part=*/true);
}

Task<Status> LogStore::write_entry(std::deque<CommandBatch>& batches, bool is_checkpoint_part) {
  Entry entry{position_.next_index, random_.draw_bits(), position_.nonce, is_checkpoint_part};
  for (std::size_t size = 0; entry.batches.size() < batches.size() && size < max_entry_size;)
    size += estimate_size(entry.batches.emplace_back(batches[entry.batches.size()]));
  Transaction change{.puts = {{make_entry_key(entry.index), serialize_fields(entry)},
                              {log_end_key, std::to_string(entry.nonce)}}};
  const Result<std::int64_t> revision = co_await apply_transaction(std::move(change));
  VOXCAST_CO_RETURN_IF_ERROR(revision);
  position_.end_revision = *revision;
  batches.erase(batches.begin(), batches.begin() + std::ssize(entry.batches));
  add_entry(std::move(entry));
  options_.handle_write();
  co_return Status();
}

Task<Status> LogStore::delete_covered_entries() {
  // A returned checkpoint must be in the store before what it covers is deleted.
  if (!position_.may_have_covered_entries || position_.may_lack_commands) co_return Status();
  const auto is_covered = [this](CommandId id) {
    const auto run = log_.get_runs().find(id.run);
    return log_.contains_command(id) && run != log_.get_runs().end() &&
           (run->second.batches.empty() || id < run->second.batches[0].first_id);
  };
  Transaction change;
  std::vector<std::uint64_t> deleted_indices;
  bool is_previous_deleted = false;
  for (const auto& [index, last_ids] : position_.last_ids_by_index) {
    const bool is_deleted =
        index + 1 != position_.next_index && std::ranges::all_of(last_ids, is_covered);
    if (!std::exchange(is_previous_deleted, is_deleted) && is_deleted) {
      if (change.deletes.size() == max_delete_count) break;
      change.deletes.push_back({make_entry_key(index)});
    }
    if (!is_deleted) continue;
    change.deletes.back().end = make_entry_key(index + 1);
    deleted_indices.push_back(index);
  }
  position_.may_have_covered_entries = !deleted_indices.empty();
  if (deleted_indices.empty()) co_return Status();
  VOXCAST_CO_RETURN_IF_ERROR(co_await apply_transaction(std::move(change)));
  for (const std::uint64_t index : deleted_indices) position_.last_ids_by_index.erase(index);
  co_return Status();
}

Task<Result<std::int64_t>> LogStore::apply_transaction(Transaction transaction) {
  transaction.conditions.push_back({log_end_key, position_.end_revision});
  const Result<TransactionResult> result =
      co_await store_.await_transaction(std::move(transaction));
  if (!result) co_return make_error(ErrorCode::Unavailable, result.error().message);
  if (!result->has_succeeded)
    co_return make_error(ErrorCode::Conflict, "another control node has written to the log");
  co_return result->revision;
}

// After a write with an unknown outcome, or in another store, a sequence number may be taken.
void LogStore::start_new_runs() {
  ++quorum_epoch_;
  authors_ = {{random_.draw_bits(), options_.signer}, {random_.draw_bits(), options_.signer}};
}

void LogStore::notify_change() {
  if (std::exchange(notified_change_count_, log_.get_change_count()) != log_.get_change_count())
    options_.handle_change(log_.take_changed_keys());
}

}  // namespace voxcast
