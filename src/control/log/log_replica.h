#pragma once

#include "control/log/command_log.h"
#include "core/task_timer.h"

namespace voxcast {

// Where a node keeps its batches for a restart.
class LogStorage {
 public:
  virtual ~LogStorage() = default;
  virtual void append_batch(const CommandBatch& batch) = 0;
  // Drops the batches that precede first_ids in their runs, and those of all other runs.
  virtual void drop_covered_batches(std::vector<CommandId> first_ids) = 0;
};

// The log of a rig, encoder, relay or archive node. LogPoller and LogPeers keep it current.
class LogReplica : public StateMachine {
 public:
  // Is called after each change of the log or of the links, with the keys that have changed.
  using Listener = std::function<void(const std::set<CommandKey>& keys)>;

  struct Links {
    bool has_store_connection = false;  // The node polls a control node, and has all that it had.
    bool has_source = false;            // A relay with a store path tells it of each change.
    // False for a relay until it has the commands of a node that sends it media, if that node is
    // current. Until then it must forward no media.
    bool is_current = true;
    int download_count = 0;  // Of the peers and control nodes that are known to have more.
    bool operator==(const Links&) const = default;
  };

  // storage may be null, and already has the batches of log.
  explicit LogReplica(CommandLog log, LogStorage* storage = nullptr)
      : log_(std::move(log)), storage_(storage) {}

  const CommandLog& get_log() const { return log_; }
  // listener must stay valid as long as commands can arrive.
  void add_listener(Listener listener) { listeners_.push_back(std::move(listener)); }
  // Verifies batch, saves it, and passes it on to the peers and the store.
  Status merge_batch(const CommandBatch& batch);
  // Returns the outcome for each batch. Yields between batches, so that media keeps flowing.
  Task<std::vector<Result<std::size_t>>> merge_batches(std::vector<CommandBatch> batches,
                                                       BatchTrust trust);

  const Links& get_links() const { return links_; }
  void set_links(const Links& links);
  bool has_store_path() const { return links_.has_store_connection || links_.has_source; }
  bool is_current() const { return links_.is_current; }
  // True while more commands are known to exist, which may supersede the present heads.
  bool is_catching_up() const { return links_.download_count > 0; }
  // A relay's place in the order of LogStatus::source_order.
  std::uint64_t get_relay_order() const { return relay_order_; }
  void set_relay_order(std::uint64_t order) { relay_order_ = order; }

  void handle_timeout(TimePoint now) override { timer_.handle_timeout(now); }
  TimePoint get_next_timeout() const override { return timer_.get_next_timeout(); }

 private:
  Result<std::size_t> merge_and_save(const CommandBatch& batch, BatchTrust trust);
  void notify_listeners();

  CommandLog log_;
  LogStorage* storage_;
  std::vector<Listener> listeners_;
  Links links_;
  std::uint64_t relay_order_ = 0;
  TaskTimer timer_;
};

}  // namespace voxcast
