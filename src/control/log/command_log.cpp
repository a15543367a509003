#include "control/log/command_log.h"

#include <openssl/sha.h>

#include <algorithm>

#include <fmt/core.h>

namespace voxcast {
namespace {

void extend_prefix(RunPrefix& prefix, const Command& command) {
  const std::string text = prefix.hash + serialize_fields(command);
  prefix.hash.resize(SHA256_DIGEST_LENGTH);
  SHA256(as_byte_span(text).data(), text.size(),
         reinterpret_cast<std::uint8_t*>(prefix.hash.data()));
  ++prefix.last_id.sequence;
}

std::string format_signed_text(const RunPrefix& prefix) {
  return "command log " + serialize_fields(prefix);
}

bool is_checkpoint(const Command& command) { return command.key.kind == CommandKind::Checkpoint; }

Status verify_prefix(const DocumentSigner& signer, const RunPrefix& prefix,
                     std::string_view signature) {
  const auto author = signer.verify_text(format_signed_text(prefix), signature);
  VOXCAST_RETURN_IF_ERROR(author);
  if (author->role == Role::Control || author->role == Role::Operator) return {};
  return make_error(ErrorCode::PermissionDenied,
                    fmt::format("role {} may not sign commands", get_role_name(author->role)));
}

// Returns nullopt if batch has no checkpoint.
Result<std::optional<Checkpoint>> parse_checkpoint(const CommandBatch& batch) {
  if (std::ranges::none_of(batch.commands, is_checkpoint)) return std::optional<Checkpoint>();
  if (batch.first_id.sequence != 1 || batch.commands.size() != 1)
    return make_error(ErrorCode::InvalidInput, "a checkpoint is not the only command of its run");
  Result<Checkpoint> checkpoint = parse_fields<Checkpoint>(batch.commands[0].payload);
  VOXCAST_RETURN_IF_ERROR(checkpoint);
  return std::optional(*std::move(checkpoint));
}

// Returns the expiry time of command if it is a revocation that has expired at wall_time.
std::optional<Duration> find_passed_expiry_time(const Command& command, Duration wall_time) {
  if (command.key.kind != CommandKind::Revocation) return std::nullopt;
  const Result<Revocation> revocation = parse_fields<Revocation>(command.payload);
  if (!revocation || revocation->expiry_time > wall_time) return std::nullopt;
  return revocation->expiry_time;
}

}  // namespace

Result<std::size_t> CommandLog::merge_batch(const CommandBatch& batch) {
  RunPrefix prefix{.last_id = {batch.first_id.run, 0}};
  if (const auto run = runs_.find(batch.first_id.run); run != runs_.end())
    prefix = {{run->first, run->second.last_sequence}, run->second.hash};
  const std::uint64_t known_sequence = prefix.last_id.sequence;
  if (batch.first_id.sequence == 0 || batch.first_id.sequence - 1 > known_sequence) {
    return make_error(ErrorCode::Conflict,
                      fmt::format("the batch of run {} starts at sequence {}, expected 1 to {}",
                                  batch.first_id.run, batch.first_id.sequence, known_sequence + 1));
  }
  const std::uint64_t known_count = known_sequence - (batch.first_id.sequence - 1);
  if (known_count >= batch.commands.size()) return std::size_t{0};

  const std::span<const Command> new_commands = std::span(batch.commands).subspan(known_count);
  for (const Command& command : new_commands) extend_prefix(prefix, command);
  VOXCAST_RETURN_IF_ERROR(verify_prefix(signer_, prefix, batch.signature));
  const Result<std::optional<Checkpoint>> checkpoint = parse_checkpoint(batch);
  VOXCAST_RETURN_IF_ERROR(checkpoint);

  if (*checkpoint) apply_checkpoint(**checkpoint);
  Run& run = runs_[batch.first_id.run];
  run.last_sequence = known_sequence;
  for (const Command& command : new_commands) {
    const CommandId id{batch.first_id.run, ++run.last_sequence};
    if (!is_checkpoint(command)) add_entry({id, command});
    run.commands.push_back(command);
  }
  run.hash = prefix.hash;
  run.signature = batch.signature;
  stored_command_count_ += new_commands.size();
  return new_commands.size();
}

bool CommandLog::contains_command(CommandId id) const {
  const auto run = runs_.find(id.run);
  return run != runs_.end() && id.sequence <= run->second.last_sequence;
}

void CommandLog::add_entry(LogEntry entry) {
  const auto key_heads = heads_.try_emplace(entry.command.key).first;
  std::vector<LogEntry>& heads = key_heads->second;
  for (const CommandId parent : entry.command.parents) {
    if (entry.command.key.kind == CommandKind::Revocation) break;
    std::erase_if(heads, [&](const LogEntry& head) { return head.id == parent; });
    if (!contains_command(parent)) missing_parents_.insert({parent, entry.command.key});
  }
  if (missing_parents_.erase({entry.id, entry.command.key}) == 0)
    heads.insert(std::ranges::lower_bound(heads, entry.id, {}, &LogEntry::id), std::move(entry));
  if (heads.empty()) heads_.erase(key_heads);
}

void CommandLog::apply_checkpoint(const Checkpoint& checkpoint) {
  std::map<RunId, std::uint64_t> covered_sequences;
  for (const RunPrefix& prefix : checkpoint.covered_runs)
    covered_sequences[prefix.last_id.run] = prefix.last_id.sequence;
  std::set<CommandId> retained_ids;
  for (const LogEntry& entry : checkpoint.retained_entries) retained_ids.insert(entry.id);
  const std::set parents(checkpoint.missing_parents.begin(), checkpoint.missing_parents.end());
  const auto is_dropped = [&](const LogEntry& head) {
    const auto covered = covered_sequences.find(head.id.run);
    const bool is_covered =
        covered != covered_sequences.end() && head.id.sequence <= covered->second;
    return is_covered ? !retained_ids.contains(head.id)
                      : parents.contains({head.id, head.command.key});
  };
  for (auto& [key, heads] : heads_) std::erase_if(heads, is_dropped);
  std::erase_if(heads_, [](const auto& key_heads) { return key_heads.second.empty(); });

  for (const LogEntry& entry : checkpoint.retained_entries) {
    if (!contains_command(entry.id)) add_entry(entry);
  }
  for (const RunPrefix& prefix : checkpoint.covered_runs) {
    Run& run = runs_[prefix.last_id.run];
    if (prefix.last_id.sequence >= run.last_sequence) {
      run = {.last_sequence = prefix.last_id.sequence, .hash = prefix.hash};
    } else if (const auto count = run.last_sequence - prefix.last_id.sequence;
               count < run.commands.size()) {
      run.commands.erase(run.commands.begin(), run.commands.end() - static_cast<long>(count));
    }
  }
  missing_parents_.insert(parents.begin(), parents.end());
  std::erase_if(missing_parents_,
                [this](const MissingParent& parent) { return contains_command(parent.id); });
  expiry_horizon_ = std::max(expiry_horizon_, checkpoint.expiry_horizon);
  stored_command_count_ = checkpoint.retained_entries.size();
  for (const auto& [run_id, run] : runs_) stored_command_count_ += run.commands.size();
}

CommandLog::Summary CommandLog::get_summary() const {
  Summary summary;
  for (const auto& [run_id, run] : runs_) {
    if (!run.commands.empty()) summary.push_back({run_id, run.last_sequence});
  }
  return summary;
}

std::vector<CommandBatch> CommandLog::list_missing_batches(const Summary& summary) const {
  std::vector<CommandBatch> batches;
  for (const auto& [run_id, run] : runs_) {
    const auto known = std::ranges::lower_bound(summary, run_id, {}, &CommandId::run);
    const std::uint64_t known_sequence =
        known != summary.end() && known->run == run_id ? known->sequence : 0;
    if (run.commands.empty() || known_sequence >= run.last_sequence) continue;
    const std::span<const Command> commands =
        std::span(run.commands)
            .last(std::min<std::uint64_t>(run.last_sequence - known_sequence, run.commands.size()));
    batches.push_back({{run_id, run.last_sequence - commands.size() + 1},
                       {commands.begin(), commands.end()},
                       run.signature});
  }
  // The other runs continue from the prefixes that the checkpoints cover.
  std::ranges::stable_partition(
      batches, [](const CommandBatch& batch) { return is_checkpoint(batch.commands[0]); });
  return batches;
}

std::span<const LogEntry> CommandLog::get_heads(const CommandKey& key) const {
  const auto key_heads = heads_.find(key);
  return key_heads == heads_.end() ? std::span<const LogEntry>() : key_heads->second;
}

bool CommandLog::needs_checkpoint(Duration wall_time) const {
  // A small log is cheaper than the checkpoint's own run.
  constexpr std::size_t min_dropped_count = 1000;
  std::size_t retained_count = 0;
  for (const auto& [key, heads] : heads_) {
    retained_count += std::ranges::count_if(heads, [&](const LogEntry& head) {
      return !find_passed_expiry_time(head.command, wall_time);
    });
  }
  return stored_command_count_ >= retained_count + std::max(retained_count, min_dropped_count);
}

Checkpoint CommandLog::make_checkpoint(Duration wall_time) const {
  Checkpoint checkpoint{.missing_parents = {missing_parents_.begin(), missing_parents_.end()},
                        .expiry_horizon = expiry_horizon_};
  for (const auto& [run_id, run] : runs_)
    checkpoint.covered_runs.push_back({{run_id, run.last_sequence}, run.hash});
  for (const auto& [key, heads] : heads_) {
    for (const LogEntry& head : heads) {
      if (const auto expiry_time = find_passed_expiry_time(head.command, wall_time)) {
        checkpoint.expiry_horizon = std::max(checkpoint.expiry_horizon, *expiry_time);
      } else {
        checkpoint.retained_entries.push_back(head);
      }
    }
  }
  return checkpoint;
}

Result<CommandBatch> CommandAuthor::sign_commands(std::vector<Command> commands) {
  RunPrefix prefix = prefix_;
  for (const Command& command : commands) extend_prefix(prefix, command);
  Result<std::string> signature = signer_.sign_text(format_signed_text(prefix));
  VOXCAST_RETURN_IF_ERROR(signature);
  const CommandId first_id{get_run(), std::exchange(prefix_, prefix).last_id.sequence + 1};
  return CommandBatch{first_id, std::move(commands), *std::move(signature)};
}

}  // namespace voxcast
