#pragma once

#include "control/log/command_log.h"
#include "control/log/subtree_report.h"
#include "core/task_timer.h"

namespace voxcast {

// Where a node keeps its batches for a restart.
class LogStorage {
 public:
  virtual ~LogStorage() = default;
  virtual void append_batch(const CommandBatch& batch) = 0;
  // Drops the batches for which is_batch_covered() holds.
  virtual void drop_covered_batches(std::vector<CommandId> first_ids) = 0;
};

// first_ids is sorted. True if batch precedes the id of its run, or if its run has none.
bool is_batch_covered(const CommandBatch& batch, std::span<const CommandId> first_ids);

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
    SubtreeReport subtree;   // Of an earlier digest while the relays below are awaited.
    bool operator==(const Links&) const = default;
  };

  // What the node's membership implies for it.
  struct Position {
    std::uint64_t relay_order = 0;  // As in LogStatus::source_order.
    // The node's index in the Membership::nodes of the log with digest, if that lists it.
    std::optional<std::uint32_t> node_index;
    std::uint64_t digest = 0;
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
  // Ends once is_catching_up() is false, or after 10 s.
  Task<Status> wait_for_downloads();
  // Drops the saved batches that the log does not have.
  void compact_storage();

  const Links& get_links() const { return links_; }
  void set_links(const Links& links);
  bool has_store_path() const { return links_.has_store_connection || links_.has_source; }
  bool is_current() const { return links_.is_current; }
  // True while more commands are known to exist, which may supersede the present heads.
  bool is_catching_up() const { return links_.download_count > 0; }
  const Position& get_position() const { return position_; }
  void set_position(const Position& position) { position_ = position; }

  void handle_timeout(TimePoint now) override { timer_.handle_timeout(now); }
  TimePoint get_next_timeout() const override { return timer_.get_next_timeout(); }

 private:
  Result<std::size_t> merge_and_save(const CommandBatch& batch, BatchTrust trust);
  void notify_listeners();

  CommandLog log_;
  LogStorage* storage_;
  std::vector<Listener> listeners_;
  Links links_;
  Position position_;
  TaskTimer timer_;
};

}  // namespace voxcast
