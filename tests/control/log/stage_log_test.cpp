#include <gtest/gtest.h>

#include "control/log/test_stage_log.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

using enum StageState;
using enum TimeSource;

StageRecord make_stage(const std::vector<std::pair<Duration, StageState>>& changes,
                       TimeSource source = Node) {
  StageRecord stage{.name = "main", .state = Rehearsal};
  for (const auto& [time, state] : changes)
    append_stage_command(stage, state, ClusterTime(time), source);
  return stage;
}

StageRecord make_added_stage(StageState state, Duration time, TimeSource source = WallClock) {
  StageRecord stage{.name = "main", .state = Ended};
  append_stage_command(stage, state, ClusterTime(time), source, StageCommandKind::Addition);
  return stage;
}

const StageLog& get_log(const StageRecord& stage) { return get_stage_log(stage.log); }

// Unites the logs as the control node does that has appended the last command of stored.
StageRecord restore_copy(const StageRecord& stored, const StageRecord& copy) {
  StageRecord stage = unite_stage_logs(stored, copy);
  if (auto entry = make_repeated_command(get_log(stage), get_log(stored).get_entries().back().id))
    add_stage_entry(stage, *entry);
  return stage;
}

TEST(StageLog, ParentsOrderCommandsWhateverTheirTimesSay) {
  const StageRecord stage = make_stage({{28h, Hold}, {5s, Live}});
  EXPECT_EQ(stage.state, Live);
  EXPECT_EQ(stage.state_change_time, ClusterTime(5s));
}

TEST(StageLog, AStalledLiveCommandLosesToAHoldThatItDidNotSee) {
  const StageRecord live = make_stage({{20s, Live}});
  const StageRecord stage = unite_stage_logs(make_stage({{10s, Hold}}), live);
  EXPECT_EQ(stage.state, Hold);
  EXPECT_EQ(get_log(stage).find_blocked_live_command()->id, get_log(live).get_heads()[0]);
  EXPECT_EQ(get_log(live).find_blocked_live_command(), nullptr);
}

TEST(StageLog, AStoreRefusesAStalledLiveCommandThatItWouldRepeatOverAHold) {
  StageRecord held = make_stage({{10s, Hold}});
  const StageRecord stalled = make_stage({{20s, Live}});
  ASSERT_EQ(restore_copy(stalled, held).state, Live);
  const Status status = validate_stage_command(get_log(held), get_log(stalled).get_entries()[0]);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::Conflict);

  const StageRecord stored = held;
  append_stage_command(held, Live, ClusterTime(20s));
  EXPECT_TRUE(validate_stage_command(get_log(stored), get_log(held).get_entries().back()));
}

TEST(StageLog, OnlyTheAuthorRepeatsALiveCommandAndOnlyOverEarlierCommands) {
  const StageRecord live = make_stage({{20s, Live}}, WallClock);
  const StageRecord ended = make_stage({{10s, Ended}});
  EXPECT_EQ(restore_copy(live, ended).state, Live);
  EXPECT_EQ(restore_copy(ended, live).state, Ended);
  EXPECT_EQ(restore_copy(live, make_stage({{30s, Hold}})).state, Hold);
}

TEST(StageLog, ALiveCommandOutranksACopyFromAControlNodeWhoseClockWasAhead) {
  const StageRecord stage =
      restore_copy(make_stage({{20s, Live}}, WallClock), make_stage({{1h, Hold}}));
  EXPECT_TRUE(stage.state == Live || stage.state == Hold);
  VOXCAST_EXPECT_FAILURE("T9-8", [&] { EXPECT_EQ(stage.state, Live); });
}

TEST(StageLog, RecordsTheBreakBetweenTwoShows) {
  const StageRecord stage =
      make_stage({{1s, Live}, {2s, Ended}, {3s, Rehearsal}, {4s, Live}, {5s, Hold}, {6s, Live}});
  EXPECT_EQ(stage.show, (ShowBoundary{ClusterTime(3s), ClusterTime(4s)}));
}

TEST(StageLog, ACommandWithoutAnExactTimeIdentifiesItsShow) {
  StageRecord stage = make_stage({{400s, Live}});
  const StageCommandId id = append_stage_command(stage, Rehearsal, ClusterTime(560s), Report);
  EXPECT_EQ(stage.show.show_id, id);
  EXPECT_FALSE(stage.show.has_started());

  StageRecord estimated = stage;
  append_stage_command(estimated, Live, ClusterTime(570s), Report);
  EXPECT_EQ(estimated.show.start_wall_time, 570s);
  // The cluster time may continue from before the estimate.
  append_stage_command(stage, Live, ClusterTime(520s));
  EXPECT_EQ(stage.show, (ShowBoundary{ClusterTime(520s), ClusterTime(520s), id}));
}

TEST(StageLog, ARebuiltStoreKeepsTheShowOfARestoredHold) {
  const StageRecord disk = make_stage({{1s, Ended}, {2s, Live}, {3s, Hold}});
  const StageRecord stage = restore_copy(make_stage({{9s, Live}}, WallClock), disk);
  EXPECT_EQ(stage.state, Live);
  EXPECT_EQ(stage.show, disk.show);
}

TEST(StageLog, AddingAStageStartsAShow) {
  for (const StageState state : {Rehearsal, Live, Hold}) {
    for (const TimeSource source : {Node, WallClock}) {
      const ShowBoundary show = make_added_stage(state, 9s, source).show;
      EXPECT_EQ(show.end_time, ClusterTime(9s));
      EXPECT_EQ(show.show_id != 0, source == WallClock);
      EXPECT_EQ(show.has_started(), state == Live);
    }
  }
}

TEST(StageLog, AddingAStageThatARebuiltStoreLacksChangesNeitherItsStateNorItsShow) {
  StageRecord held = make_added_stage(Rehearsal, 1s, Node);
  append_stage_command(held, Live, ClusterTime(2s));
  append_stage_command(held, Hold, ClusterTime(3s));
  for (const StageRecord& disk : {make_added_stage(Live, 2s, Node), held}) {
    for (const StageState initial_state : {Rehearsal, Live, Hold, Ended}) {
      StageRecord added = make_added_stage(initial_state, 9s);
      const StageRecord stage = restore_copy(added, disk);
      EXPECT_EQ(stage.state, disk.state);
      EXPECT_EQ(stage.state_change_time, disk.state_change_time);
      EXPECT_EQ(stage.show, disk.show);

      append_stage_command(added, Live, ClusterTime(10s), WallClock);
      EXPECT_EQ(restore_copy(added, disk).state, Live);
      EXPECT_EQ(restore_copy(added, disk).show, disk.show);
    }
  }
}

TEST(StageLog, AnAdditionByAClockThatIsBehindUndoesNoHold) {
  EXPECT_EQ(restore_copy(make_added_stage(Live, 1s), make_stage({{1h, Hold}})).state, Hold);
}

TEST(StageLog, AddingAStageOutranksItsRemovalBeforeARebuild) {
  StageRecord disk = make_stage({{1s, Live}, {2s, Ended}});
  append_stage_command(disk, Ended, ClusterTime(3s), Node, StageCommandKind::Removal);
  for (const StageState initial_state : {Rehearsal, Live}) {
    const StageRecord stage = unite_stage_logs(make_added_stage(initial_state, 9s), disk);
    EXPECT_EQ(stage.state, initial_state);
    EXPECT_EQ(stage.show.end_time, ClusterTime(9s));
  }
}

TEST(StageLog, ABackupOffersNoTrailingLiveCommand) {
  const StageRecord stage = make_stage({{1s, Live}, {2s, Hold}, {3s, Live}, {4s, Live}});
  const std::vector<StageEntry>& entries = get_log(stage).get_entries();
  EXPECT_EQ(list_trailing_live_commands(get_log(stage)), (std::set{entries[2].id, entries[3].id}));
}

TEST(StageLog, AMalformedCommandIsAHold) {
  const StageEntry entry = parse_stage_entry({{7, 1}, {{.payload = "malformed"}}});
  EXPECT_EQ(entry.command.state, Hold);
  EXPECT_FALSE(entry.has_exact_time());
}

TEST(StageLog, ACycleOfParentsIsIgnored) {
  const StageLog log(
      {{.id = 1, .parents = {2}}, {.id = 2, .parents = {1}}, {.id = 3, .parents = {2}}});
  EXPECT_EQ(log.find_command_in_force(), nullptr);
}

TEST(StageMigration, EveryCommandSupersedesTheRecordOfAnEarlierRelease) {
  StageRecord stage{.name = "main"};
  migrate_stage_record(stage,
                       {{.name = "main", .state = Hold, .state_change_time = ClusterTime(28h)}});
  EXPECT_EQ(stage.state, Hold);
  EXPECT_EQ(unite_stage_logs(stage, make_stage({{5s, Live}})).state, Live);
}

TEST(StageMigration, CopiesMergeInAnyOrderAndOnlyOnce) {
  LegacyStageRecord live{{.name = "main", .state = Rehearsal}};
  record_state_change(live, Ended, ClusterTime(1s));
  record_state_change(live, Live, ClusterTime(2s));
  LegacyStageRecord held = live;
  record_state_change(held, Hold, ClusterTime(3s));
  for (const auto& copies : {std::array{live, held}, std::array{held, live}}) {
    StageRecord stage{.name = "main"};
    for (const LegacyStageRecord& copy : copies) {
      if (auto entry = make_migration_command(copy, get_log(stage), true))
        add_stage_entry(stage, *entry);
    }
    EXPECT_EQ(stage.state, Hold);
    EXPECT_EQ(stage.show, held.show);
    for (const LegacyStageRecord& copy : copies)
      EXPECT_FALSE(make_migration_command(copy, get_log(stage), true));
  }
  EXPECT_EQ(make_migration_command(live, StageLog({}), false)->command.state, Ended);
  EXPECT_FALSE(make_migration_command({{.name = "main"}}, StageLog({}), true));
}

}  // namespace
}  // namespace voxcast
