#pragma once

#include <set>
#include <span>

#include "control/log/command.h"
#include "security/node_signature.h"

namespace voxcast {

// One replica of the set of signed commands. Its heads depend only on that set, never on the order
// in which its commands arrived or on a clock.
class CommandLog {
 public:
  // The last command of each run that no checkpoint covers, in ascending order.
  using Summary = std::vector<CommandId>;

  // Uses only signer.verify_text.
  explicit CommandLog(DocumentSigner signer) : signer_(std::move(signer)) {}

  // Returns the number of new commands. Fails, and changes nothing, with Conflict if earlier
  // commands of the run are missing, and with PermissionDenied unless a control node or an operator
  // has signed batch.
  Result<std::size_t> merge_batch(const CommandBatch& batch);

  // Also true if a checkpoint has dropped the command.
  bool contains_command(CommandId id) const;
  Summary get_summary() const;
  // Returns what a replica with summary may lack, in the order in which it must merge it.
  std::vector<CommandBatch> list_missing_batches(const Summary& summary) const;

  // Returns the commands of key that no known command supersedes, in ascending order of id. There
  // are several if their authors did not know of each other's.
  std::span<const LogEntry> get_heads(const CommandKey& key) const;
  const std::map<CommandKey, std::vector<LogEntry>>& get_all_heads() const { return heads_; }
  // A ticket whose Revocation::expiry_time would not exceed this may have been revoked. It must be
  // refused whatever the local clock says.
  Duration get_expiry_horizon() const { return expiry_horizon_; }

  // True if a checkpoint would drop more commands than it retains. That bounds both the log and the
  // traffic of all checkpoints by twice the size of the commands.
  bool needs_checkpoint(Duration wall_time) const;
  // Omits the revocations that have expired at wall_time.
  Checkpoint make_checkpoint(Duration wall_time) const;

 private:
  struct Run {
    std::uint64_t last_sequence = 0;
    std::string hash;               // Of the prefix up to last_sequence.
    std::vector<Command> commands;  // The last ones, which no checkpoint covers.
    std::string signature;
  };

  void add_entry(LogEntry entry);
  void apply_checkpoint(const Checkpoint& checkpoint);

  DocumentSigner signer_;
  std::map<RunId, Run> runs_;
  std::map<CommandKey, std::vector<LogEntry>> heads_;
  std::set<MissingParent> missing_parents_;
  std::size_t stored_command_count_ = 0;  // In runs_, counting the entries of checkpoints.
  Duration expiry_horizon_{};
};

// Signs the commands of one run.
class CommandAuthor {
 public:
  CommandAuthor(RunId run, DocumentSigner signer)
      : prefix_{.last_id = {run, 0}}, signer_(std::move(signer)) {}

  RunId get_run() const { return prefix_.last_id.run; }
  // A checkpoint must be the only command of its run.
  Result<CommandBatch> sign_commands(std::vector<Command> commands);

 private:
  RunPrefix prefix_;
  DocumentSigner signer_;
};

}  // namespace voxcast
