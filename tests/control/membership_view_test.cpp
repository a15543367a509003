#include "control/membership_view.h"

#include "control/log/record_commands.h"
#include "control/log/stage_log.h"
#include "control/log/test_log.h"

namespace voxcast {
namespace {

class MembershipViewTest : public testing::Test {
 protected:
  bool apply_command(const Command& command, bool defers_live = false) {
    append_command(author, log, command);
    return view.apply_changes(log.take_changed_keys(), defers_live);
  }

  CommandLog log = make_test_log();
  CommandAuthor author = make_test_author(1);
  MembershipView view{log, {{{.name = "a"}, {.name = "b"}}, {{"main", StageState::Hold}}}};
  const Membership& membership = view.get_membership();
};

TEST_F(MembershipViewTest, ADefaultCountsUntilTheLogReplacesItOrIsComplete) {
  const NodeRecord rig{"b", Role::Rig, "eu", {"host", 1}, "https://b", "main", true, true};
  EXPECT_TRUE(apply_command(make_node_command(log, rig, 1s)));
  EXPECT_EQ(membership.nodes, (std::vector<NodeRecord>{{.name = "a"}, rig}));
  EXPECT_TRUE(view.drop_defaults());
  EXPECT_EQ(membership.nodes, std::vector{rig});
  EXPECT_TRUE(membership.stages.empty());
}

TEST_F(MembershipViewTest, ARevocationOrAnEqualRecordIsNoChange) {
  EXPECT_FALSE(apply_command(make_revocation("a")));
  EXPECT_FALSE(apply_command(make_node_command(log, {.name = "a"}, 1s)));
}

TEST_F(MembershipViewTest, ACommandSupersedesItsParentAlthoughItsClockIsBehind) {
  apply_command(make_node_command(log, {.name = "a", .region = "eu"}, 1h));
  EXPECT_TRUE(apply_command(make_removal_command(log, {CommandKind::Node, "a"}, 1s)));
  // The head of another store, which preceded both.
  EXPECT_FALSE(apply_command(make_node_command(make_test_log(), {.name = "a"}, 1min)));
  EXPECT_EQ(membership.nodes, (std::vector<NodeRecord>{{.name = "b"}}));
}

TEST_F(MembershipViewTest, KeepsEachSettingAndTheTombstoneOfAStage) {
  const StageRecord stage{.name = "side",
                          .state = StageState::Rehearsal,
                          .frame_rate_hz = 29.97,
                          .volume_m = {7, 6, 5},
                          .voxel_size_m = 0.002,
                          .base_layer_cap_mbps = 1.5,
                          .color_quality = 80};
  apply_command(make_settings_command(log, stage, 1s));
  EXPECT_TRUE(membership.stages.at(1) == stage);
  apply_command(make_removal_command(log, {CommandKind::StageSettings, "side"}, 2s));
  EXPECT_EQ(membership.stages.size(), 1U);
  EXPECT_TRUE(membership.removed_stages.at(0).is_removed);
  EXPECT_EQ(membership.removed_stages.at(0).volume_m, stage.volume_m);
}

TEST_F(MembershipViewTest, AStageGoesOnAirOnlyOnceTheNodeHasCaughtUp) {
  EXPECT_FALSE(apply_command(make_settings_command(log, {"main", StageState::Live}, 1s), true));
  EXPECT_EQ(membership.stages.at(0).state, StageState::Hold);
  EXPECT_TRUE(view.apply_changes({}));
  EXPECT_EQ(membership.stages.at(0).state, StageState::Live);
  EXPECT_TRUE(apply_command(make_settings_command(log, {"main", StageState::Hold}, 2s), true));
}

TEST_F(MembershipViewTest, AHoldOutlastsACheckpointThatArrivesBeforeTheLaterCommands) {
  apply_command(make_settings_command(log, {"main", StageState::Live}, 1s));
  CommandLog source = make_test_log();
  copy_missing_commands(log, source);
  constexpr RunId first_run = 2, last_run = first_run + retained_stage_command_count;
  for (RunId run = first_run; run <= last_run; ++run) {
    StageEntry entry{.wall_time = run * 1s, .command = {StageState::Hold}};
    if (run > first_run) entry.parents = {run - 1};
    const CommandBatch batch = sign_run(run, make_stage_batch("main", entry).commands)[0];
    ASSERT_TRUE(source.merge_batch(batch));
    if (run == first_run) ASSERT_TRUE(log.merge_batch(batch));
  }
  view.apply_changes(log.take_changed_keys());
  ASSERT_EQ(membership.stages.at(0).state, StageState::Hold);

  ASSERT_TRUE(log.merge_batch(sign_run(last_run + 1, plan_record_checkpoint(source).commands)[0]));
  view.apply_changes(log.take_changed_keys());
  EXPECT_EQ(membership.stages.at(0).state, StageState::Hold);

  copy_missing_commands(source, log);
  view.apply_changes(log.take_changed_keys());
  EXPECT_EQ(get_state_version(membership.stages.at(0)).command_id, last_run);
}

}  // namespace
}  // namespace voxcast
