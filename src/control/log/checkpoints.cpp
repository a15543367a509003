#include "control/log/checkpoints.h"

#include <algorithm>

#include "control/log/record_commands.h"
#include "control/log/stage_log.h"

namespace voxcast {
namespace {

// Every node downloads a checkpoint, so a small saving is not worth one.
constexpr std::size_t min_saved_size = std::size_t{256} * 1024;
constexpr std::size_t max_run_count = 128;

// What a checkpoint replaces.
struct Coverage {
  void add_run(const CommandLog::Run& run, bool has_valid_signature) {
    checkpoint.covered_runs.push_back(run.prefix);
    size += run.size;
    run_count += !run.batches.empty();
    has_invalid_signature |= !has_valid_signature;
  }

  CheckpointPlan make_plan(CommandKind kind, std::vector<Command> commands) const {
    commands.push_back({.key = {kind}, .payload = serialize_fields(checkpoint)});
    std::size_t retained_size = 0;
    for (const Command& command : commands) retained_size += estimate_size(command);
    return {std::move(commands), has_invalid_signature || run_count > max_run_count ||
                                     size >= 2 * retained_size + min_saved_size};
  }

  Checkpoint checkpoint;
  std::size_t size = 0;
  std::size_t run_count = 0;
  bool has_invalid_signature = false;
};

// Returns the heads and the latest other commands of each stage.
std::map<CommandId, const Command*> select_stage_commands(const CommandLog& log) {
  std::map<CommandId, const Command*> commands;
  for (const auto& [key, heads] : log.get_all_heads()) {
    if (key.kind != CommandKind::StageState) continue;
    for (const LogEntry& head : heads) commands[head.id] = &head.command;
    std::vector<const CommandBatch*> batches;
    for (const CommandBatch& batch : log.list_stage_batches(key.subject)) batches.push_back(&batch);
    std::ranges::stable_sort(batches, std::greater(), [](const CommandBatch* batch) {
      return batch->commands[0].wall_time;
    });
    batches.resize(std::min(batches.size(), retained_stage_command_count));
    for (const CommandBatch* batch : batches) commands[batch->first_id] = batch->commands.data();
  }
  return commands;
}

std::optional<Checkpoint> find_record_checkpoint(const CommandLog::Run& run) {
  if (run.batches.empty()) return std::nullopt;
  const Command& command = run.batches[0].commands[0];
  if (command.key.kind != CommandKind::Checkpoint) return std::nullopt;
  Result<Checkpoint> checkpoint = parse_fields<Checkpoint>(command.payload);
  return checkpoint ? std::optional(*std::move(checkpoint)) : std::nullopt;
}

// Covers those of live_runs whose signature is no longer valid, with all that they hold.
CheckpointPlan plan_live_checkpoint(const CommandLog& log, const std::set<RunId>& live_runs) {
  Coverage coverage;
  Checkpoint& checkpoint = coverage.checkpoint;
  for (const RunId run_id : live_runs) {
    const CommandLog::Run& run = log.get_runs().at(run_id);
    if (log.has_valid_signature(run)) continue;
    coverage.add_run(run, /*has_valid_signature=*/false);
    if (const std::optional<Checkpoint> older = find_record_checkpoint(run)) {
      std::ranges::copy(older->covered_runs, std::back_inserter(checkpoint.covered_runs));
      std::ranges::copy(older->retained_entries, std::back_inserter(checkpoint.retained_entries));
      std::ranges::copy(older->missing_parents, std::back_inserter(checkpoint.missing_parents));
    } else {
      checkpoint.retained_entries.push_back({run.batches[0].first_id, run.batches[0].commands[0]});
    }
  }
  return coverage.make_plan(CommandKind::Checkpoint, {});
}

}  // namespace

std::set<RunId> list_live_runs(const CommandLog& log) {
  std::set<RunId> command_runs;
  for (const auto& [key, heads] : log.get_all_heads()) {
    if (key.kind == CommandKind::StageState)
      command_runs.merge(list_trailing_live_commands(read_stage_log(log, key.subject)));
  }
  const auto is_live = [&](const LogEntry& entry) { return command_runs.contains(entry.id.run); };
  std::set<RunId> runs = command_runs;
  for (const auto& [run_id, run] : log.get_runs()) {
    const std::optional<Checkpoint> checkpoint = find_record_checkpoint(run);
    if (checkpoint && std::ranges::any_of(checkpoint->retained_entries, is_live))
      runs.insert(run_id);
  }
  return runs;
}

CheckpointPlan plan_revocation_checkpoint(const CommandLog& log, Duration wall_time) {
  Coverage coverage;
  for (const auto& [run_id, run] : log.get_runs()) {
    if (run.has_revocations) coverage.add_run(run, log.has_valid_signature(run));
  }
  Duration& expiry_horizon = coverage.checkpoint.expiry_horizon;
  expiry_horizon = log.get_revocations().get_expiry_horizon();
  std::vector<Revocation> revocations = log.get_revocations().list_revocations();
  std::erase_if(revocations, [&](const Revocation& revocation) {
    if (!revocation.expiry_time || *revocation.expiry_time > wall_time) return false;
    expiry_horizon = std::max(expiry_horizon, *revocation.expiry_time);
    return true;
  });
  return coverage.make_plan(CommandKind::RevocationCheckpoint,
                            make_revocation_commands(revocations));
}

CheckpointPlan plan_record_checkpoint(const CommandLog& log) {
  const std::set<RunId> live_runs = list_live_runs(log);
  if (CheckpointPlan plan = plan_live_checkpoint(log, live_runs); plan.is_due) return plan;
  Coverage coverage;
  Checkpoint& checkpoint = coverage.checkpoint;
  const std::map<CommandId, const Command*> stage_commands = select_stage_commands(log);
  for (const auto& [run_id, run] : log.get_runs()) {
    if (run.has_revocations || live_runs.contains(run_id)) continue;
    const bool has_valid_signature = log.has_valid_signature(run);
    if (!has_valid_signature || run.batches.empty() || !stage_commands.contains(run.prefix.last_id))
      coverage.add_run(run, has_valid_signature);
  }
  const auto is_covered = [&](CommandId id) {
    return std::ranges::binary_search(checkpoint.covered_runs, id.run, {},
                                      [](const RunPrefix& prefix) { return prefix.last_id.run; });
  };
  for (const auto& [id, command] : stage_commands) {
    if (is_covered(id)) checkpoint.retained_entries.push_back({id, *command});
  }
  checkpoint.missing_parents = {log.get_missing_parents().begin(), log.get_missing_parents().end()};
  for (const auto& [key, heads] : log.get_all_heads()) {
    if (key.kind != CommandKind::StageState) {
      if (!is_expired_node(heads))
        std::ranges::copy(heads, std::back_inserter(checkpoint.retained_entries));
      continue;
    }
    // Wall times may be out of order, so a command can outlast the child that superseded it.
    std::set<CommandId> superseded_ids;
    for (const auto& [id, command] : stage_commands) {
      if (command->key == key && std::ranges::count(heads, id, &LogEntry::id) == 0)
        superseded_ids.insert(id);
    }
    for (const auto& [id, command] : stage_commands) {
      for (const CommandId parent : command->parents) superseded_ids.erase(parent);
    }
    for (const CommandId id : superseded_ids) checkpoint.missing_parents.push_back({id, key});
  }
  return coverage.make_plan(CommandKind::Checkpoint, {});
}

}  // namespace voxcast
