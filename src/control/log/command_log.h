#pragma once

#include <map>
#include <set>
#include <span>

#include "control/log/revocation_set.h"
#include "security/node_signature.h"

namespace voxcast {

// A batch is merged at once, so this bounds the stall of a relay. One command may exceed it.
inline constexpr std::size_t max_batch_size = std::size_t{16} * 1024;

// An upper estimate of the serialized size.
std::size_t estimate_size(const Command& command);
std::size_t estimate_size(const CommandBatch& batch);

bool is_checkpoint(const Command& command);

// Whether a batch's signature must be checked. A node trusts only its own store or disk, and a
// control node that TLS has authenticated.
enum class BatchTrust { Untrusted, Trusted };

// One replica of the set of signed commands. Its heads depend only on that set, never on the order
// in which its commands arrived or on a clock.
class CommandLog {
 public:
  // The last command of each run that no checkpoint covers, in ascending order.
  using Summary = std::vector<CommandId>;

  struct Run {
    RunPrefix prefix;
    std::vector<CommandBatch> batches;  // The last commands, which no checkpoint covers.
    std::size_t size = 0;               // Of batches.
    std::uint64_t change_index = 0;     // As in get_changed_runs().
    bool has_revocations = false;
  };

  // Uses only signer.verify_text.
  explicit CommandLog(DocumentSigner signer) : signer_(std::move(signer)) {}

  // Returns the number of new commands. Fails, and changes nothing, with Conflict if earlier
  // commands of the run are missing, and with PermissionDenied unless a control node or an operator
  // has signed batch.
  Result<std::size_t> merge_batch(const CommandBatch& batch,
                                  BatchTrust trust = BatchTrust::Untrusted);

  // Both include the commands that a checkpoint has dropped.
  std::uint64_t get_last_sequence(RunId run) const;
  bool contains_command(CommandId id) const { return id.sequence <= get_last_sequence(id.run); }
  // Equal in two replicas that have the same commands.
  std::uint64_t get_digest() const { return digest_; }
  Summary get_summary() const;
  // Returns what a replica with summary may lack, up to the batch that reaches max_size. Batches
  // that it can merge without a checkpoint come first, and short runs before long ones.
  std::vector<CommandBatch> list_missing_batches(const Summary& summary,
                                                 std::size_t max_size = SIZE_MAX) const;
  // The same for only the runs of known_ids, each of which is the last command that a replica has.
  std::vector<CommandBatch> list_later_batches(std::span<const CommandId> known_ids,
                                               std::size_t max_size = SIZE_MAX) const;
  const std::map<RunId, Run>& get_runs() const { return runs_; }
  // The runs of get_summary(), by a number that is the highest so far each time that one grows.
  const std::map<std::uint64_t, RunId>& get_changed_runs() const { return changed_runs_; }
  std::uint64_t get_change_count() const { return change_count_; }
  // False if a node would refuse the run, as after the expiry of its signer's certificate.
  bool has_valid_signature(const Run& run) const;

  // Returns the commands of key that no known command supersedes, in ascending order of id. There
  // are several if their authors did not know of each other's. Revocations have no heads.
  std::span<const LogEntry> get_heads(const CommandKey& key) const;
  const std::map<CommandKey, std::vector<LogEntry>>& get_all_heads() const { return heads_; }
  const std::set<MissingParent>& get_missing_parents() const { return missing_parents_; }
  // Returns the StageState commands of stage, also the superseded ones, in ascending order of id.
  // The signature of one that a checkpoint has replaced is empty.
  std::span<const CommandBatch> list_stage_batches(const StageName& stage) const;
  const RevocationSet& get_revocations() const { return revocations_; }
  // For the file of an earlier release. They are in force only on this node.
  void add_local_revocations(std::span<const Revocation> revocations) {
    revocations_.add_revocations(revocations);
  }
  // Returns the keys whose heads or stage batches may have changed since the last call.
  std::set<CommandKey> take_changed_keys() { return std::exchange(changed_keys_, {}); }

 private:
  Status verify_prefix(const RunPrefix& prefix, std::string_view signature) const;
  void set_prefix(Run& run, const RunPrefix& prefix);
  void add_entry(const LogEntry& entry, const std::string& signature);
  void apply_checkpoint(const Checkpoint& checkpoint, bool has_revocations);
  void drop_covered_entries(const Checkpoint& checkpoint);

  DocumentSigner signer_;
  std::map<RunId, Run> runs_;
  std::map<std::uint64_t, RunId> changed_runs_;
  std::uint64_t change_count_ = 0;
  std::uint64_t digest_ = 0;
  std::map<CommandKey, std::vector<LogEntry>> heads_;
  std::map<StageName, std::vector<CommandBatch>> stage_batches_;
  std::set<MissingParent> missing_parents_;
  std::set<CommandKey> changed_keys_;
  RevocationSet revocations_;
};

// Merges batches in any order, and returns those that still follow a gap.
std::vector<CommandBatch> merge_trusted_batches(CommandLog& log, std::vector<CommandBatch> batches);

// Signs the commands of one run.
class CommandAuthor {
 public:
  CommandAuthor(RunId run, DocumentSigner signer)
      : prefix_{.last_id = {run, 0}}, signer_(std::move(signer)) {}

  RunId get_run() const { return prefix_.last_id.run; }
  std::uint64_t get_last_sequence() const { return prefix_.last_id.sequence; }
  Result<CommandBatch> sign_commands(std::vector<Command> commands);

 private:
  RunPrefix prefix_;
  DocumentSigner signer_;
};

}  // namespace voxcast
