#pragma once

#include <gtest/gtest.h>

#include "control/log/checkpoints.h"
#include "control/log/stage_commands.h"
#include "control/test_signature.h"

namespace voxcast {

inline const CommandKey test_stage_key{CommandKind::StageState, "main"};

inline CommandLog make_test_log() {
  return CommandLog(make_test_document_signer(Role::Relay, "r"));
}

inline CommandAuthor make_test_author(RunId run, Role role = Role::Control) {
  return {run, make_test_document_signer(role, "author")};
}

inline Command make_revocation(const std::string& ticket_id,
                               std::optional<Duration> expiry_time = {}) {
  const Revocation revocation{ticket_id, expiry_time};
  return make_revocation_commands({&revocation, 1})[0];
}

// Returns the ids "PREFIX0" and so on.
inline std::vector<Revocation> make_revocations(std::size_t count, const std::string& prefix = "") {
  std::vector<Revocation> revocations;
  while (revocations.size() < count)
    revocations.push_back({prefix + std::to_string(revocations.size())});
  return revocations;
}

// Returns the batches of one run, which has a batch for each command.
inline std::vector<CommandBatch> sign_run(RunId run, const std::vector<Command>& commands,
                                          Role role = Role::Control) {
  CommandAuthor author = make_test_author(run, role);
  std::vector<CommandBatch> batches;
  for (const Command& command : commands) batches.push_back(*author.sign_commands({command}));
  return batches;
}

// Appends both kinds of checkpoint, as the runs first_run and first_run + 1.
inline void append_checkpoints(CommandLog& log, RunId first_run, Duration wall_time) {
  for (const CheckpointPlan& plan :
       {plan_record_checkpoint(log), plan_revocation_checkpoint(log, wall_time)}) {
    for (const CommandBatch& batch : sign_run(first_run++, plan.commands))
      EXPECT_TRUE(log.merge_batch(batch));
  }
}

// Returns the id of command.
inline CommandId append_command(CommandAuthor& author, CommandLog& log, Command command) {
  const CommandBatch batch = *author.sign_commands({std::move(command)});
  EXPECT_TRUE(log.merge_batch(batch));
  return batch.first_id;
}

// A batch may follow a gap until a later one, which is a checkpoint, has been merged.
inline void copy_missing_commands(const CommandLog& source, CommandLog& target,
                                  std::size_t max_batch_count = SIZE_MAX) {
  std::vector<CommandBatch> batches = source.list_missing_batches(target.get_summary());
  const bool is_complete = batches.size() <= max_batch_count;
  if (!is_complete) batches.resize(max_batch_count);
  const auto merge_batch = [&](const CommandBatch& batch) {
    const auto result = target.merge_batch(*parse_fields<CommandBatch>(serialize_fields(batch)));
    EXPECT_TRUE(result || result.error().code == ErrorCode::Conflict) << result.error().message;
    return result.has_value();
  };
  while (std::erase_if(batches, merge_batch) > 0) {
  }
  EXPECT_TRUE(batches.empty() || !is_complete);
}

}  // namespace voxcast
