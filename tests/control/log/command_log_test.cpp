#include <gmock/gmock.h>

#include "control/log/record_commands.h"
#include "control/log/stage_log.h"
#include "control/log/test_log.h"

namespace voxcast {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

struct CommandLogTest : testing::Test {
  bool is_revoked(const CommandLog& replica, const std::string& ticket_id) const {
    return replica.get_revocations().contains_ticket(ticket_id);
  }

  void append_checkpoint(Duration wall_time) {
    append_checkpoints(log, std::exchange(next_run, next_run + 2), wall_time);
  }

  CommandId append_stage_command(std::vector<CommandId> parents, Duration wall_time) {
    CommandAuthor stage_author = make_test_author(next_run++);
    return append_command(stage_author, log, {test_stage_key, std::move(parents), wall_time});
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
  altered.commands[0] = make_revocation("x");
  without_first.commands.erase(without_first.commands.begin());
  without_last.commands.pop_back();
  for (const CommandBatch& forged : {altered, without_first, without_last})
    EXPECT_EQ(log.merge_batch(forged).error().code, ErrorCode::PermissionDenied);
  EXPECT_EQ(log.get_revocations().count_revocations(), 0U);
  EXPECT_EQ(*log.merge_batch(batch), 2U);
}

TEST_F(CommandLogTest, RefusesABatchAfterAGap) {
  append_command(author, log, make_revocation("a"));
  EXPECT_EQ(peer.merge_batch(*author.sign_commands({make_revocation("b")})).error().code,
            ErrorCode::Conflict);
}

TEST_F(CommandLogTest, RefusesACheckpointThatCoversItsOwnRun) {
  append_command(author, log, make_revocation("a"));
  const CommandBatch batch = *author.sign_commands(plan_revocation_checkpoint(log, 0s).commands);
  EXPECT_EQ(log.merge_batch(batch).error().code, ErrorCode::InvalidInput);
}

TEST_F(CommandLogTest, RefusesEveryTicketWhoseRevocationMayHaveBeenDropped) {
  append_command(author, log, make_revocation("dropped", 100h + revocation_retention));
  append_checkpoint(1000h);
  const RevocationSet& revocations = log.get_revocations();
  EXPECT_FALSE(revocations.contains_ticket("dropped"));
  EXPECT_TRUE(revocations.refuses_ticket("dropped", 100h));
  EXPECT_FALSE(revocations.refuses_ticket("other", 100h + 1s));
}

TEST_F(CommandLogTest, ACheckpointKeepsTheLatestStageCommandsWithTheirSignatures) {
  // The first one seems to be the latest, and so outlasts its child.
  CommandId id = append_stage_command({}, 1000h);
  for (std::size_t index = 0; index < retained_stage_command_count + 10; ++index)
    id = append_stage_command({id}, index * 1s);
  append_checkpoint(0s);
  copy_missing_commands(log, peer);
  for (const CommandLog* replica : {&log, &peer}) {
    ASSERT_THAT(replica->get_heads(test_stage_key), SizeIs(1));
    EXPECT_EQ(replica->get_heads(test_stage_key)[0].id, id);
    EXPECT_EQ(replica->list_stage_batches("main").size(), retained_stage_command_count);
    for (const CommandBatch& batch : replica->list_stage_batches("main"))
      ASSERT_TRUE(make_test_log().merge_batch(batch));
  }
  EXPECT_EQ(peer.get_digest(), log.get_digest());
}

// As after the expiry of the signer's certificate, or the replacement of the CA.
TEST_F(CommandLogTest, ACheckpointReplacesTheRunsWhoseSignaturesAreNoLongerValid) {
  const CommandId first_id{7, 1};
  const std::vector<CommandBatch> batches = {
      {first_id, {{.key = test_stage_key}}, "old"},
      {{8, 1}, {{.key = test_stage_key, .parents = {first_id}}}, "old"},
      {{9, 1}, {make_node_command(log, {.name = "relay"}, 1s)}, "old"},
      {{10, 1}, {make_revocation("a")}, "old"}};
  EXPECT_THAT(merge_trusted_batches(log, batches), IsEmpty());
  EXPECT_TRUE(plan_record_checkpoint(log).is_due);
  EXPECT_TRUE(plan_revocation_checkpoint(log, 0s).is_due);
  append_checkpoint(0s);
  EXPECT_FALSE(plan_record_checkpoint(log).is_due);
  copy_missing_commands(log, peer);
  EXPECT_EQ(peer.get_all_heads(), log.get_all_heads());
  EXPECT_THAT(peer.get_heads(test_stage_key), SizeIs(1));
  EXPECT_THAT(peer.list_stage_batches("main"), SizeIs(2));
  EXPECT_TRUE(is_revoked(peer, "a"));
}

TEST_F(CommandLogTest, AnExpiredLiveCommandGetsACheckpointThatABackupCanOmit) {
  const auto add_expired_command = [&](const StageEntry& entry) {
    const CommandBatch batch = make_stage_batch("main", entry);
    ASSERT_TRUE(log.merge_batch({batch.first_id, batch.commands, "old"}, BatchTrust::Trusted));
  };
  add_expired_command({.id = 7, .command = {StageState::Hold}});
  add_expired_command({.id = 8, .parents = {7}, .command = {StageState::Live}});
  std::vector<CommandBatch> checkpoints;
  for (RunId run = 20; run < 22; ++run) {
    const CheckpointPlan plan = plan_record_checkpoint(log);
    ASSERT_TRUE(plan.is_due);
    ASSERT_TRUE(log.merge_batch(checkpoints.emplace_back(sign_run(run, plan.commands).at(0))));
  }
  EXPECT_FALSE(plan_record_checkpoint(log).is_due);
  EXPECT_EQ(list_live_runs(log), (std::set<RunId>{8, 20}));

  ASSERT_TRUE(peer.merge_batch(checkpoints[1]));
  EXPECT_EQ(read_stage_log(peer, "main").find_command_in_force()->id, 7U);
  copy_missing_commands(log, peer);
  EXPECT_EQ(peer.get_all_heads(), log.get_all_heads());
  EXPECT_EQ(read_stage_log(peer, "main").find_command_in_force()->id, 8U);
  EXPECT_EQ(peer.get_digest(), log.get_digest());
}

TEST_F(CommandLogTest, ACheckpointDropsTheTombstoneOfAnExpiredNodeButNotOfARemovedOne) {
  for (const char* name : {"expired", "removed"})
    append_command(author, log, make_node_command(log, {.name = name}, 1s));
  copy_missing_commands(log, peer);
  append_command(author, log, make_node_expiry_command(log, "expired", 2s));
  append_command(author, log, make_removal_command(log, {CommandKind::Node, "removed"}, 2s));
  append_checkpoint(0s);
  copy_missing_commands(log, peer);
  ASSERT_THAT(peer.get_all_heads(), SizeIs(1));
  EXPECT_EQ(peer.get_all_heads().begin()->first.subject, "removed");
  EXPECT_FALSE(find_node_record(peer, "removed"));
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
  EXPECT_EQ(peer.get_revocations().get_expiry_horizon(), 10s);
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
  constexpr int command_count = 30'000, valid_count = 3000;
  std::size_t command_size = 0, checkpoint_size = 0;
  for (int index = 0; index < command_count; ++index) {
    const Command command = make_revocation(std::to_string(index), (index + valid_count) * 1s);
    command_size += estimate_size(command);
    append_command(author, log, command);
    if (index % 1000 != 0) continue;
    const CheckpointPlan plan = plan_revocation_checkpoint(log, index * 1s);
    if (!plan.is_due) continue;
    for (const Command& part : plan.commands) checkpoint_size += estimate_size(part);
    ASSERT_THAT(merge_trusted_batches(log, sign_run(next_run++, plan.commands)), IsEmpty());
  }
  std::size_t log_size = 0;
  for (const auto& [run_id, run] : log.get_runs()) log_size += run.size;
  EXPECT_LE(log_size, command_size / 2);
  EXPECT_LE(log.get_revocations().count_revocations(), command_count / 2U);
  EXPECT_LE(checkpoint_size, command_size);
  EXPECT_THAT(log.get_summary(), SizeIs(2));
}

}  // namespace
}  // namespace voxcast
