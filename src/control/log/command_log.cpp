#include "control/log/command_log.h"

#include <openssl/sha.h>

#include <algorithm>

#include <fmt/core.h>

#include "core/random.h"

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

std::uint64_t hash_id(CommandId id) {
  return id.sequence == 0 ? 0 : mix_bits(mix_bits(id.run) + id.sequence);
}

// The payloads that the log itself interprets.
struct ParsedPayloads {
  std::vector<Revocation> revocations;
  std::vector<Checkpoint> checkpoints;
};

Result<ParsedPayloads> parse_payloads(RunId run, std::span<const Command> commands) {
  ParsedPayloads payloads;
  for (const Command& command : commands) {
    if (command.key.kind == CommandKind::Revocation) {
      auto revocations = parse_fields<std::vector<Revocation>>(command.payload);
      VOXCAST_RETURN_IF_ERROR(revocations);
      std::ranges::move(*revocations, std::back_inserter(payloads.revocations));
    } else if (is_checkpoint(command)) {
      Result<Checkpoint> checkpoint = parse_fields<Checkpoint>(command.payload);
      VOXCAST_RETURN_IF_ERROR(checkpoint);
      if (std::ranges::any_of(checkpoint->covered_runs,
                              [&](const RunPrefix& prefix) { return prefix.last_id.run == run; }))
        return make_error(ErrorCode::InvalidInput, "a checkpoint covers its own run");
      payloads.checkpoints.push_back(*std::move(checkpoint));
    }
  }
  return payloads;
}

// Requires that batch has a command after sequence.
CommandBatch copy_later_commands(const CommandBatch& batch, std::uint64_t sequence) {
  const std::uint64_t first_sequence = std::max(sequence + 1, batch.first_id.sequence);
  const auto commands = std::span(batch.commands).subspan(first_sequence - batch.first_id.sequence);
  return {
      {batch.first_id.run, first_sequence}, {commands.begin(), commands.end()}, batch.signature};
}

// Only the last signature of joined batches is needed.
void append_batch(CommandLog::Run& run, CommandBatch batch) {
  if (!run.batches.empty()) {
    CommandBatch& last = run.batches.back();
    if (const std::size_t size = estimate_size(last);
        size + estimate_size(batch) <= max_batch_size) {
      std::ranges::move(batch.commands, std::back_inserter(last.commands));
      last.signature = std::move(batch.signature);
      run.size += estimate_size(last) - size;
      return;
    }
  }
  run.size += estimate_size(run.batches.emplace_back(std::move(batch)));
}

void drop_covered_commands(CommandLog::Run& run, std::uint64_t covered_sequence) {
  std::erase_if(run.batches, [&](const CommandBatch& batch) {
    return batch.get_last_id().sequence <= covered_sequence;
  });
  if (!run.batches.empty()) run.batches[0] = copy_later_commands(run.batches[0], covered_sequence);
  run.size = 0;
  for (const CommandBatch& batch : run.batches) run.size += estimate_size(batch);
}

}  // namespace

bool is_checkpoint(const Command& command) {
  return command.key.kind == CommandKind::Checkpoint ||
         command.key.kind == CommandKind::RevocationCheckpoint;
}

std::size_t estimate_size(const Command& command) {
  constexpr std::size_t header_size = 16, id_size = 14;
  return header_size + command.key.subject.size() + id_size * command.parents.size() +
         command.payload.size();
}

std::size_t estimate_size(const CommandBatch& batch) {
  constexpr std::size_t header_size = 20;
  std::size_t size = header_size + batch.signature.size();
  for (const Command& command : batch.commands) size += estimate_size(command);
  return size;
}

Result<std::size_t> CommandLog::merge_batch(const CommandBatch& batch, BatchTrust trust) {
  const RunId run_id = batch.first_id.run;
  RunPrefix prefix{.last_id = {run_id, 0}};
  if (const auto run = runs_.find(run_id); run != runs_.end()) prefix = run->second.prefix;
  const std::uint64_t known_sequence = prefix.last_id.sequence;
  if (batch.first_id.sequence == 0 || batch.first_id.sequence - 1 > known_sequence) {
    return make_error(ErrorCode::Conflict,
                      fmt::format("the batch of run {} starts at sequence {}, expected 1 to {}",
                                  run_id, batch.first_id.sequence, known_sequence + 1));
  }
  if (known_sequence - (batch.first_id.sequence - 1) >= batch.commands.size())
    return std::size_t{0};

  CommandBatch added = copy_later_commands(batch, known_sequence);
  for (const Command& command : added.commands) extend_prefix(prefix, command);
  if (trust == BatchTrust::Untrusted)
    VOXCAST_RETURN_IF_ERROR(verify_prefix(prefix, batch.signature));
  const Result<ParsedPayloads> payloads = parse_payloads(run_id, added.commands);
  VOXCAST_RETURN_IF_ERROR(payloads);

  if (!payloads->revocations.empty()) revocations_.add_revocations(payloads->revocations);
  Run& run = runs_[run_id];
  run.has_revocations = is_revocation_kind(added.commands[0].key.kind);
  for (const Checkpoint& checkpoint : payloads->checkpoints)
    apply_checkpoint(checkpoint, run.has_revocations);
  for (CommandId id = added.first_id; const Command& command : added.commands) {
    // A parent in this batch is no missing one.
    set_prefix(run, {id, prefix.hash});
    if (command.key.kind != CommandKind::Revocation && !is_checkpoint(command))
      add_entry({id, command}, batch.signature);
    ++id.sequence;
  }
  append_batch(run, std::move(added));
  changed_runs_.erase(std::exchange(run.change_index, ++change_count_));
  changed_runs_[run.change_index] = run_id;
  return prefix.last_id.sequence - known_sequence;
}

Status CommandLog::verify_prefix(const RunPrefix& prefix, std::string_view signature) const {
  const auto author = signer_.verify_text(format_signed_text(prefix), signature);
  if (!author) return make_error(ErrorCode::PermissionDenied, author.error().message);
  if (author->role == Role::Control || author->role == Role::Operator) return {};
  return make_error(ErrorCode::PermissionDenied,
                    fmt::format("role {} may not sign commands", get_role_name(author->role)));
}

bool CommandLog::has_valid_signature(const Run& run) const {
  return run.batches.empty() || verify_prefix(run.prefix, run.batches.back().signature);
}

std::uint64_t CommandLog::get_last_sequence(RunId run_id) const {
  const auto run = runs_.find(run_id);
  return run == runs_.end() ? 0 : run->second.prefix.last_id.sequence;
}

void CommandLog::set_prefix(Run& run, const RunPrefix& prefix) {
  digest_ ^= hash_id(run.prefix.last_id) ^ hash_id(prefix.last_id);
  run.prefix = prefix;
}

void CommandLog::add_entry(const LogEntry& entry, const std::string& signature) {
  const CommandKey& key = entry.command.key;
  changed_keys_.insert(key);
  if (key.kind == CommandKind::StageState) {
    std::vector<CommandBatch>& batches = stage_batches_[key.subject];
    batches.insert(std::ranges::lower_bound(batches, entry.id, {}, &CommandBatch::first_id),
                   {entry.id, {entry.command}, signature});
  }
  const auto key_heads = heads_.try_emplace(key).first;
  std::vector<LogEntry>& heads = key_heads->second;
  for (const CommandId parent : entry.command.parents) {
    std::erase_if(heads, [&](const LogEntry& head) { return head.id == parent; });
    if (!contains_command(parent)) missing_parents_.insert({parent, key});
  }
  if (missing_parents_.erase({entry.id, key}) == 0)
    heads.insert(std::ranges::lower_bound(heads, entry.id, {}, &LogEntry::id), entry);
  if (heads.empty()) heads_.erase(key_heads);
}

void CommandLog::apply_checkpoint(const Checkpoint& checkpoint, bool has_revocations) {
  missing_parents_.insert(checkpoint.missing_parents.begin(), checkpoint.missing_parents.end());
  if (!has_revocations) drop_covered_entries(checkpoint);
  for (const LogEntry& entry : checkpoint.retained_entries) {
    if (!contains_command(entry.id)) add_entry(entry, "");
  }
  for (const RunPrefix& prefix : checkpoint.covered_runs) {
    Run& run = runs_[prefix.last_id.run];
    run.has_revocations = has_revocations;
    if (prefix.last_id.sequence > run.prefix.last_id.sequence) set_prefix(run, prefix);
    drop_covered_commands(run, prefix.last_id.sequence);
    if (run.batches.empty()) changed_runs_.erase(run.change_index);
  }
  std::erase_if(missing_parents_,
                [this](const MissingParent& parent) { return contains_command(parent.id); });
  if (checkpoint.expiry_horizon > 0us) revocations_.raise_expiry_horizon(checkpoint.expiry_horizon);
}

void CommandLog::drop_covered_entries(const Checkpoint& checkpoint) {
  std::map<RunId, std::uint64_t> covered_sequences;
  for (const RunPrefix& prefix : checkpoint.covered_runs)
    covered_sequences[prefix.last_id.run] = prefix.last_id.sequence;
  std::set<CommandId> retained_ids;
  for (const LogEntry& entry : checkpoint.retained_entries) retained_ids.insert(entry.id);
  const auto is_covered = [&](CommandId id) {
    const auto covered = covered_sequences.find(id.run);
    return covered != covered_sequences.end() && id.sequence <= covered->second;
  };
  const auto is_dropped = [&](CommandId id) {
    return is_covered(id) && !retained_ids.contains(id);
  };
  const auto is_superseded = [&](const LogEntry& head) {
    return is_dropped(head.id) || missing_parents_.contains({head.id, head.command.key});
  };
  for (auto& [key, heads] : heads_) {
    if (std::erase_if(heads, is_superseded) > 0) changed_keys_.insert(key);
  }
  std::erase_if(heads_, [](const auto& key_heads) { return key_heads.second.empty(); });
  for (auto& [stage, batches] : stage_batches_) {
    std::erase_if(batches, [&](const CommandBatch& batch) { return is_dropped(batch.first_id); });
    for (CommandBatch& batch : batches) {
      if (is_covered(batch.first_id)) batch.signature.clear();
    }
    changed_keys_.insert({CommandKind::StageState, stage});
  }
}

CommandLog::Summary CommandLog::get_summary() const {
  Summary summary;
  for (const auto& [change_index, run] : changed_runs_)
    summary.push_back(runs_.at(run).prefix.last_id);
  std::ranges::sort(summary);
  return summary;
}

std::vector<CommandBatch> CommandLog::list_missing_batches(const Summary& summary,
                                                           std::size_t max_size) const {
  std::vector<CommandId> known_ids;
  for (const auto& [change_index, run] : changed_runs_) {
    const auto known = std::ranges::lower_bound(summary, run, {}, &CommandId::run);
    known_ids.push_back(known != summary.end() && known->run == run ? *known : CommandId{run, 0});
  }
  return list_later_batches(known_ids, max_size);
}

std::vector<CommandBatch> CommandLog::list_later_batches(std::span<const CommandId> known_ids,
                                                         std::size_t max_size) const {
  // By whether a gap precedes the run, and by the number of missing commands.
  std::multimap<std::pair<bool, std::uint64_t>, std::pair<const Run*, std::uint64_t>> later_runs;
  for (const auto [run_id, known_sequence] : known_ids) {
    const auto entry = runs_.find(run_id);
    if (entry == runs_.end()) continue;
    const Run& run = entry->second;
    if (run.batches.empty() || known_sequence >= run.prefix.last_id.sequence) continue;
    later_runs.insert({{run.batches[0].first_id.sequence - 1 > known_sequence,
                        run.prefix.last_id.sequence - known_sequence},
                       {&run, known_sequence}});
  }
  std::vector<CommandBatch> batches;
  std::size_t size = 0;
  for (const auto& [order, later_run] : later_runs) {
    const auto [run, known_sequence] = later_run;
    for (const CommandBatch& batch : run->batches) {
      if (batch.get_last_id().sequence <= known_sequence) continue;
      size += estimate_size(batches.emplace_back(copy_later_commands(batch, known_sequence)));
      if (size >= max_size) return batches;
    }
  }
  return batches;
}

std::span<const LogEntry> CommandLog::get_heads(const CommandKey& key) const {
  const auto key_heads = heads_.find(key);
  return key_heads == heads_.end() ? std::span<const LogEntry>() : key_heads->second;
}

std::span<const CommandBatch> CommandLog::list_stage_batches(const StageName& stage) const {
  const auto batches = stage_batches_.find(stage);
  return batches == stage_batches_.end() ? std::span<const CommandBatch>() : batches->second;
}

std::vector<CommandBatch> merge_trusted_batches(CommandLog& log,
                                                std::vector<CommandBatch> batches) {
  const auto merge_unless_after_gap = [&](const CommandBatch& batch) {
    const auto result = log.merge_batch(batch, BatchTrust::Trusted);
    return result || result.error().code != ErrorCode::Conflict;
  };
  while (std::erase_if(batches, merge_unless_after_gap) > 0) {
  }
  return batches;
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
