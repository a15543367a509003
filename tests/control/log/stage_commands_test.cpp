#include "control/log/test_log.h"

namespace voxcast {
namespace {

using enum StageState;

struct StageCommandsTest : testing::Test {
  // Each command gets a run of its own.
  CommandId add_command(StageCommand command, std::vector<CommandId> parents = {},
                        Duration wall_time = {}) {
    history.push_back({{history.size() + 1, 1},
                       {test_stage_key, std::move(parents), wall_time, serialize_fields(command)}});
    return history.back().id;
  }

  static StageCommand make_exact(StageState state, Duration time) {
    return {state, ClusterTime(time), true};
  }
  static StageCommand make_bounded(StageState state, Duration time) {
    return {state, ClusterTime(time), false};
  }

  std::vector<LogEntry> history;
};

TEST_F(StageCommandsTest, ARepeatedOffAirCommandMovesNoCutoff) {
  const CommandId live = add_command({Live});
  const CommandId hold = add_command(make_exact(Hold, 10s), {live});
  add_command(make_bounded(Ended, 5s), {hold});
  EXPECT_EQ(compute_off_air_time(history, live), ClusterTime(10s));
}

TEST_F(StageCommandsTest, ABoundEndsTheStampOfAnEncoderThatMissedASecondLiveCommand) {
  const CommandId live = add_command({Live});
  add_command(make_bounded(Hold, 5s), {add_command({Live}, {live})});
  EXPECT_EQ(compute_off_air_time(history, live), ClusterTime(5s));
}

TEST_F(StageCommandsTest, ABoundFromARebuiltStoreHidesNoEarlierShow) {
  const CommandId live = add_command({Live});
  add_command(make_exact(Ended, 100s), {live});
  add_command(make_bounded(Ended, 5s));
  EXPECT_EQ(compute_off_air_time(history, live), ClusterTime(100s));
}

TEST_F(StageCommandsTest, OnlyAKnownLiveStampIsOnAir) {
  const CommandId hold = add_command(make_exact(Hold, 10s));
  const CommandId live = add_command({Live}, {hold});
  EXPECT_EQ(compute_off_air_time(history, hold), ClusterTime::min());
  EXPECT_EQ(compute_off_air_time(history, {99, 1}), ClusterTime::min());
  EXPECT_EQ(compute_off_air_time(history, live), ClusterTime::max());
}

TEST_F(StageCommandsTest, AStalledLiveCommandLosesToAHoldThatItDidNotSee) {
  const CommandId hold = add_command(make_exact(Hold, 10s), {}, 10s);
  add_command({Live}, {}, 20s);
  EXPECT_EQ(find_command_in_force(history)->id, hold);
}

TEST_F(StageCommandsTest, AStoreRefusesAStalledLiveCommandThatItWouldRepeatOverAHold) {
  const CommandId hold = add_command(make_exact(Hold, 10s), {}, 10s);
  const std::vector<LogEntry> heads = history;
  const CommandId stalled_live = add_command({Live}, {}, 20s);
  ASSERT_TRUE(make_repeated_command(history, stalled_live.run));
  const Status status = validate_stage_command(heads, history.back().command);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::Conflict);

  add_command({Live}, {hold}, 20s);
  EXPECT_TRUE(validate_stage_command(heads, history.back().command));
  add_command(make_exact(Ended, 20s), {}, 20s);
  EXPECT_TRUE(validate_stage_command(heads, history.back().command));
}

TEST_F(StageCommandsTest, ARepetitionPutsTheOriginalsFramesOnAir) {
  add_command(make_exact(Ended, 10s), {}, 10s);
  const CommandId live = add_command({Live}, {}, 20s);
  EXPECT_EQ(compute_off_air_time(history, live), ClusterTime(10s));
  EXPECT_FALSE(make_repeated_command(history, live.run + 1));
  history.push_back({{live.run, 2}, make_repeated_command(history, live.run).value()});
  EXPECT_EQ(compute_off_air_time(history, live), ClusterTime::max());
}

TEST_F(StageCommandsTest, NoCommandIsRepeatedOverALaterHoldOfASecondStore) {
  const CommandId live = add_command({Live}, {}, 10s);
  add_command(make_exact(Hold, 20s), {}, 20s);
  EXPECT_FALSE(make_repeated_command(history, live.run));
}

}  // namespace
}  // namespace voxcast
