#include "control/stage_record.h"

#include <gtest/gtest.h>

#include "control/membership_json.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

using enum StageState;
using Changes = std::vector<StageStateChange>;

TEST(StageRecord, ARecordOfAnEarlierReleaseStartsAfterAGap) {
  auto stage = parse_membership_json<StageRecord>(
      R"({"name":"main","state":"hold","state_change_time":7,"is_removed":false,
          "show":{"end_time":1,"start_time":2}})");
  ASSERT_TRUE(stage);
  record_state_change(*stage, Live, ClusterTime(9us));
  EXPECT_TRUE(list_state_changes(*stage) ==
              (Changes{{ClusterTime(7us), Hold, true}, {ClusterTime(9us), Live}}));
  EXPECT_TRUE(*parse_membership_json<StageRecord>(format_membership_json(*stage)) == *stage);
}

TEST(StageRecord, ATruncatedListStartsAfterAGapEvenAfterAMerge) {
  StageRecord stage{"main", Rehearsal};
  record_state_change(stage, Live, ClusterTime(1s));
  const StageRecord old_copy = stage;
  for (std::size_t index = 0; index < max_state_change_count + 5; ++index)
    record_state_change(stage, index % 2 == 0 ? Hold : Live, stage.state_change_time + 1s);
  EXPECT_EQ(stage.state_changes.size(), max_state_change_count);
  EXPECT_TRUE(stage.state_changes.front().follows_gap);
  EXPECT_TRUE(merge_stage_records(old_copy, stage) == stage);
}

TEST(StageRecord, AMergeUnitesTheChangesFromBeforeAndAfterARebuildOfEtcd) {
  StageRecord cached{"main", Rehearsal};
  StageRecord rebuilt = cached;
  record_state_change(cached, Live, ClusterTime(1s));
  record_state_change(cached, Hold, ClusterTime(2s));
  EXPECT_TRUE(merge_stage_records(rebuilt, cached) == cached);
  record_state_change(rebuilt, Live, ClusterTime(3s));
  const StageRecord merged = merge_stage_records(rebuilt, cached);
  EXPECT_TRUE(merged.state_changes == (Changes{{ClusterTime(), Rehearsal},
                                               {ClusterTime(1s), Live},
                                               {ClusterTime(2s), Hold},
                                               {ClusterTime(3s), Live}}));
  EXPECT_TRUE(merge_stage_records(cached, rebuilt) == merged);
}

TEST(StageRecord, AMergeKeepsTheShowBoundaryThatARebuiltEtcdLacks) {
  StageRecord cached{"main", Rehearsal};
  StageRecord rebuilt = cached;
  record_state_change(cached, Live, ClusterTime(1s));
  record_state_change(cached, Ended, ClusterTime(2s));
  record_state_change(rebuilt, Rehearsal, ClusterTime(3s));
  record_state_change(rebuilt, Live, ClusterTime(4s));
  const StageRecord merged = merge_stage_records(rebuilt, cached);
  EXPECT_EQ(merged.show, (ShowBoundary{ClusterTime(3s), ClusterTime(4s)}));
  EXPECT_TRUE(merge_stage_records(rebuilt, merged) == merged);
}

TEST(StageRecord, AnEstimatedChangeOutranksOnlyACopyThatLacksIt) {
  StageRecord rolled_back{"main", Ended};
  StageRecord rebuilt = rolled_back;
  record_estimated_change(rolled_back, Rehearsal, ClusterTime(1us), 1);
  StageRecord cached = rolled_back;
  record_state_change(cached, Live, ClusterTime(5s));
  EXPECT_TRUE(merge_stage_records(rolled_back, cached) == cached);

  // Another command with the same state and time.
  record_estimated_change(rebuilt, Rehearsal, ClusterTime(1us), 2);
  const StageRecord merged = merge_stage_records(rebuilt, cached);
  EXPECT_EQ(merged.state, Rehearsal);
  EXPECT_TRUE(merge_stage_records(merged, cached) == merged);
}

TEST(StageRecord, AnEstimatedLiveStateYieldsToALaterHoldOfAnotherStore) {
  StageRecord old_disk{"main", Rehearsal};
  StageRecord rebuilt = old_disk;
  record_estimated_change(old_disk, Live, ClusterTime(1us), Duration(4s).count());
  record_state_change(rebuilt, Hold, ClusterTime(5s));
  EXPECT_EQ(merge_stage_records(old_disk, rebuilt).state, Hold);
}

TEST(StageRecord, AnEstimatedLiveStateOutranksACopyFromAControlNodeWhoseClockWasAhead) {
  StageRecord cached{"main", Rehearsal};
  StageRecord rebuilt = cached;
  record_state_change(cached, Hold, ClusterTime(5s));
  cached.state_command_version = make_command_version(cached, 1h + 5s);
  record_estimated_change(rebuilt, Live, ClusterTime(1us), Duration(65s).count());
  rebuilt.state_command_version = make_command_version(rebuilt, 65s);
  VOXCAST_EXPECT_FAILURE("T9-8",
                         [&] { EXPECT_EQ(merge_stage_records(rebuilt, cached).state, Live); });
}

TEST(StageRecord, AnExactChangeLimitsAnExtrapolatedEndOfTheLastShow) {
  StageRecord stage{"main", Live};
  record_estimated_change(stage, Rehearsal, ClusterTime(5s), 1, ClusterTime(60s));
  record_state_change(stage, Live, ClusterTime(20s));
  EXPECT_EQ(stage.show, (ShowBoundary{ClusterTime(20s - 1us), ClusterTime(20s)}));
}

TEST(StageRecord, AnEstimatedHoldOutranksEachLaterCopyFromBeforeARebuild) {
  StageRecord stored{"main", Ended};
  StageRecord cached = stored;
  record_estimated_change(stored, Hold, ClusterTime(1us), 1);
  for (const StageState state : {Hold, Live}) {
    record_state_change(cached, state, cached.state_change_time + 1s);
    stored = merge_stage_records(stored, cached);
    EXPECT_EQ(stored.state, Hold);
    EXPECT_TRUE(*parse_membership_json<StageRecord>(format_membership_json(stored)) == stored);
  }
}

}  // namespace
}  // namespace voxcast
