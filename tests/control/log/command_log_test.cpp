#include <gmock/gmock.h>

#include "control/log/test_log.h"

namespace voxcast {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

struct CommandLogTest : testing::Test {
  bool is_revoked(const CommandLog& replica, const std::string& ticket_id) const {
    return !replica.get_heads({CommandKind::Revocation, ticket_id}).empty();
  }

  void append_checkpoint(Duration wall_time) {
    CommandAuthor checkpoint_author = make_test_author(next_run++);
    append_command(checkpoint_author, log, make_checkpoint_command(log, wall_time));
  }

  CommandLog log = make_test_log();
  CommandLog peer = make_test_log();
  CommandAuthor author = make_test_author(1);
  RunId next_run = 2;
};

TEST_F(CommandLogTest, SendsOnlyTheCommandsThatAPeerLacks) {
  for (const char* id : {"a", "b"}) append_command(author, log, make_revocation(id));
  copy_missing_commands(log, peer);
  EXPECT_THAT(log.list_missing_batches(peer.get_summary()), IsEmpty());
  append_command(author, log, make_revocation("c"));
  const std::vector<CommandBatch> batches = log.list_missing_batches(peer.get_summary());
  ASSERT_THAT(batches, SizeIs(1));
  EXPECT_EQ(batches[0].commands, std::vector{make_revocation("c")});
  EXPECT_EQ(*peer.merge_batch(batches[0]), 1U);
  EXPECT_EQ(*peer.merge_batch(batches[0]), 0U);
}

TEST_F(CommandLogTest, ARelayCanNeitherSignNorAlterNorOmitACommand) {
  EXPECT_EQ(log.merge_batch(*make_test_author(9, Role::Relay).sign_commands({make_revocation("a")}))
                .error()
                .code,
            ErrorCode::PermissionDenied);
  const CommandBatch batch = *author.sign_commands({make_revocation("a"), make_revocation("b")});
  CommandBatch altered = batch, without_first = batch, without_last = batch;
  altered.commands[0].key.subject = "x";
  without_first.commands.erase(without_first.commands.begin());
  without_last.commands.pop_back();
  for (const CommandBatch& forged : {altered, without_first, without_last})
    EXPECT_EQ(log.merge_batch(forged).error().code, ErrorCode::PermissionDenied);
  EXPECT_THAT(log.get_all_heads(), IsEmpty());
  EXPECT_EQ(*log.merge_batch(batch), 2U);
}

TEST_F(CommandLogTest, RefusesABatchAfterAGap) {
  append_command(author, log, make_revocation("a"));
  EXPECT_EQ(peer.merge_batch(*author.sign_commands({make_revocation("b")})).error().code,
            ErrorCode::Conflict);
}

TEST_F(CommandLogTest, RefusesACheckpointThatSharesItsRun) {
  append_command(author, log, make_revocation("a"));
  EXPECT_EQ(log.merge_batch(*author.sign_commands({make_checkpoint_command(log, 0s)})).error().code,
            ErrorCode::InvalidInput);
}

TEST_F(CommandLogTest, ACheckpointDropsOnlyRevocationsWithAPassedExpiryTime) {
  append_command(author, log, make_revocation("expired", 10s));
  append_command(author, log, make_revocation("valid", 30s));
  append_command(author, log, make_revocation("unknown"));
  append_command(author, log, make_revocation("reissued", 10s));
  append_command(author, log, make_revocation("reissued", 30s));
  CommandLog old_disk = log;
  append_checkpoint(20s);
  copy_missing_commands(log, peer);
  copy_missing_commands(old_disk, peer);
  EXPECT_FALSE(is_revoked(peer, "expired"));
  for (const char* id : {"valid", "unknown", "reissued"}) EXPECT_TRUE(is_revoked(peer, id)) << id;
  EXPECT_EQ(peer.get_expiry_horizon(), 10s);
}

TEST_F(CommandLogTest, ARevocationThatExpiresEarlierSupersedesNoOther) {
  Command repeated = make_revocation("a", 10s);
  repeated.parents = {append_command(author, log, make_revocation("a"))};
  append_command(author, log, repeated);
  append_checkpoint(20s);
  EXPECT_TRUE(is_revoked(log, "a"));
}

TEST_F(CommandLogTest, AParentOfAnotherKeyIsNotSupersededInAnyOrderOfArrival) {
  const CommandBatch hold = *author.sign_commands({{.key = test_stage_key}});
  const CommandBatch other = *make_test_author(next_run++)
                                  .sign_commands({{.key = {CommandKind::StageState, "other"},
                                                   .parents = {hold.first_id}}});
  ASSERT_TRUE(log.merge_batch(other));
  CommandLog without_checkpoint = log;
  append_checkpoint(0s);
  ASSERT_TRUE(peer.merge_batch(hold));
  copy_missing_commands(log, peer);
  for (CommandLog* replica : {&log, &without_checkpoint, &peer}) {
    ASSERT_TRUE(replica->merge_batch(hold));
    EXPECT_THAT(replica->get_heads(test_stage_key), SizeIs(1));
  }
}

TEST_F(CommandLogTest, CheckpointsBoundTheLogAndTheirOwnTraffic) {
  constexpr int command_count = 8000, valid_count = 1500;
  std::size_t checkpoint_entry_count = 0;
  for (int index = 0; index < command_count; ++index) {
    append_command(author, log, make_revocation(std::to_string(index), (index + valid_count) * 1s));
    if (index % 100 != 0 || !log.needs_checkpoint(index * 1s)) continue;
    checkpoint_entry_count += log.make_checkpoint(index * 1s).retained_entries.size();
    append_checkpoint(index * 1s);
  }
  EXPECT_LE(log.get_all_heads().size(), 2 * valid_count + 100);
  EXPECT_LE(checkpoint_entry_count, command_count);
  EXPECT_THAT(log.get_summary(), SizeIs(2));
}

}  // namespace
}  // namespace voxcast
