#pragma once

#include <gtest/gtest.h>

#include "control/log/command_log.h"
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
  return {.key = {CommandKind::Revocation, ticket_id},
          .payload = serialize_fields(Revocation{expiry_time})};
}

inline Command make_checkpoint_command(const CommandLog& log, Duration wall_time) {
  return {.key = {CommandKind::Checkpoint},
          .payload = serialize_fields(log.make_checkpoint(wall_time))};
}

// Returns the id of command.
inline CommandId append_command(CommandAuthor& author, CommandLog& log, Command command) {
  const CommandBatch batch = *author.sign_commands({std::move(command)});
  EXPECT_TRUE(log.merge_batch(batch));
  return batch.first_id;
}

inline void copy_missing_commands(const CommandLog& source, CommandLog& target,
                                  std::size_t max_batch_count = SIZE_MAX) {
  for (const CommandBatch& batch : source.list_missing_batches(target.get_summary())) {
    if (max_batch_count-- == 0) return;
    const auto result = target.merge_batch(*parse_fields<CommandBatch>(serialize_fields(batch)));
    ASSERT_TRUE(result) << result.error().message;
  }
}

}  // namespace voxcast
