#pragma once

#include <deque>

#include "cluster/key_value_store.h"
#include "control/log/command_log.h"
#include "core/random.h"
#include "core/task_timer.h"

namespace voxcast {

struct LogStoreOptions {
  DocumentSigner signer;
  std::uint64_t seed = 0;  // Must differ for each start of each control node.
  // Returns the commands that a store needs if it is empty or of an earlier release. It is called
  // again after a failure, so it must omit what log has.
  std::function<Task<Result<std::vector<Command>>>(const CommandLog& log)> list_initial_commands;
  // Called when get_log() has grown or the store has failed, with the result of
  // CommandLog::take_changed_keys().
  std::function<void(const std::set<CommandKey>& keys)> handle_change = [](const auto&) {};
  // Called when this node has written to the store.
  std::function<void()> handle_write = [] {};
};

// A control node's replica of the log, and its copy in etcd. The replica never loses a command, and
// writes whatever etcd lacks, also after a loss or a rollback.
class LogStore : public StateMachine {
 public:
  using CommandFactory = std::function<Result<std::vector<Command>>(const CommandLog& log)>;

  LogStore(KeyValueStore& store, LogStoreOptions options);

  // Calls make_commands with the current log, and stores its commands only if no other control node
  // has stored any since; otherwise calls it again. Returns their ids. Commands of up to 128 KiB
  // are stored atomically. After Unavailable, they may have been stored.
  Task<Result<std::vector<CommandId>>> append_commands(CommandFactory make_commands);
  // Merges batches that a node has returned or an operator has signed, and waits until etcd has
  // them.
  Task<Status> store_batches(std::vector<CommandBatch> batches, BatchTrust trust);
  // Waits for a read that starts after this call. All waiters share one read at a time: with one
  // each, the nodes' retries would keep a slow etcd overloaded.
  Task<Status> wait_for_refresh();
  // Writes a result of checkpoints.h in the background, unless another one is being written.
  void start_checkpoint(std::vector<Command> commands);
  // Returns true if any control node has written a part of a checkpoint since the last call.
  bool take_checkpoint_activity() { return std::exchange(has_checkpoint_activity_, false); }

  const CommandLog& get_log() const { return log_; }
  // The outcome of the last transaction, which needs a quorum.
  const Status& get_status() const { return status_; }
  // Random for each etcd cluster, and changed when one is recovered.
  const std::string& get_store_id() const { return store_id_; }
  // Increases whenever the store fails or is replaced.
  std::uint64_t get_quorum_epoch() const { return quorum_epoch_; }

  void handle_timeout(TimePoint now) override { timer_.handle_timeout(now); }
  TimePoint get_next_timeout() const override { return timer_.get_next_timeout(); }

 private:
  struct Request {
    CommandFactory make_commands;
    std::function<void(TimePoint, Result<std::vector<CommandId>>)> complete;
  };
  // The value of one key.
  struct Entry {
    std::uint64_t index = 0;
    std::uint64_t nonce = 0;  // Random, so that it identifies the store's whole history.
    std::uint64_t previous_nonce = 0;
    bool is_checkpoint_part = false;
    std::vector<CommandBatch> batches;
    static auto get_fields(auto& self) {
      return std::tie(self.index, self.nonce, self.previous_nonce, self.is_checkpoint_part,
                      self.batches);
    }
  };
  // How far this node has read the store.
  struct Position {
    std::uint64_t next_index = 0;
    std::uint64_t nonce = 0;
    std::int64_t end_revision = 0;
    std::map<RunId, std::uint64_t> stored_sequences;
    std::map<std::uint64_t, std::vector<CommandId>> last_ids_by_index;  // Of each entry's batches.
    std::vector<CommandBatch> deferred_batches;  // Each awaits the checkpoint that precedes it.
    bool may_lack_commands = true;
    bool may_have_covered_entries = false;
  };

  Task<Status> serve_requests();
  // These fail with Conflict if another control node has written first.
  Task<Status> synchronize_store();
  Task<Status> initialize_store();
  Task<Status> write_unsaved_batches();
  Task<Status> write_requested_commands(std::size_t request_count);
  Task<Status> write_checkpoint_part();
  Task<Status> delete_covered_entries();
  Task<Result<std::vector<CommandId>>> write_commands(std::vector<Command> commands);
  // Writes one entry, and removes its batches from the front of batches.
  Task<Status> write_entry(std::deque<CommandBatch>& batches, bool is_checkpoint_part = false);
  Task<Result<std::int64_t>> apply_transaction(Transaction transaction);
  Task<Status> read_entries();
  void add_entry(Entry entry);
  void start_new_runs();
  void notify_change();
  void wake_up();

  KeyValueStore& store_;
  LogStoreOptions options_;
  Random random_;
  CommandLog log_;
  std::uint64_t notified_change_count_ = 0;
  std::vector<CommandAuthor> authors_;  // Indexed by is_revocation_kind().
  Position position_;
  std::int64_t read_count_ = 1;  // The limit of the next read of entries.
  std::string store_id_;
  bool is_initialized_ = false;
  std::uint64_t quorum_epoch_ = 0;
  Status status_ = make_error(ErrorCode::Unavailable, "etcd has not answered yet");
  std::deque<std::weak_ptr<Request>> requests_;
  std::deque<CommandBatch> checkpoint_batches_;
  bool has_checkpoint_activity_ = false;
  TaskTimer::Callback interrupt_sleep_;
  TaskTimer timer_;
  TaskGroup tasks_;
};

}  // namespace voxcast
