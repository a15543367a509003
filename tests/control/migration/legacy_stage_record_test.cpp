#include "control/migration/legacy_stage_record.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

using enum StageState;
using Changes = std::vector<StageStateChange>;

TEST(LegacyStageRecord, ARecordOfAnEarlierReleaseStartsAfterAGap) {
  auto stage = parse_legacy_stage(
      R"({"name":"main","state":"hold","state_change_time":7,"is_removed":false,
          "show":{"end_time":1,"start_time":2}})");
  ASSERT_TRUE(stage);
  record_state_change(*stage, Live, ClusterTime(9us));
  EXPECT_TRUE(list_state_changes(*stage) ==
              (Changes{{ClusterTime(7us), Hold, true}, {ClusterTime(9us), Live}}));
  EXPECT_TRUE(*parse_legacy_stage(format_legacy_stage(*stage)) == *stage);
}

TEST(LegacyStageRecord, ATruncatedListStartsAfterAGapEvenAfterAMerge) {
  LegacyStageRecord stage{{"main", Rehearsal}};
  record_state_change(stage, Live, ClusterTime(1s));
  const LegacyStageRecord old_copy = stage;
  for (std::size_t index = 0; index < max_state_change_count + 5; ++index)
    record_state_change(stage, index % 2 == 0 ? Hold : Live, stage.state_change_time + 1s);
  EXPECT_EQ(stage.state_changes.size(), max_state_change_count);
  EXPECT_TRUE(stage.state_changes.front().follows_gap);
  EXPECT_TRUE(merge_stage_records(old_copy, stage) == stage);
}

TEST(LegacyStageRecord, AMergeUnitesTheChangesFromBeforeAndAfterARebuildOfEtcd) {
  LegacyStageRecord cached{{"main", Rehearsal}};
  LegacyStageRecord rebuilt = cached;
  record_state_change(cached, Live, ClusterTime(1s));
  record_state_change(cached, Hold, ClusterTime(2s));
  EXPECT_TRUE(merge_stage_records(rebuilt, cached) == cached);
  record_state_change(rebuilt, Live, ClusterTime(3s));
  const LegacyStageRecord merged = merge_stage_records(rebuilt, cached);
  EXPECT_TRUE(merged.state_changes == (Changes{{ClusterTime(), Rehearsal},
                                               {ClusterTime(1s), Live},
                                               {ClusterTime(2s), Hold},
                                               {ClusterTime(3s), Live}}));
  EXPECT_TRUE(merge_stage_records(cached, rebuilt) == merged);
}

TEST(LegacyStageRecord, AMergeKeepsTheShowBoundaryThatARebuiltEtcdLacks) {
  LegacyStageRecord cached{{"main", Rehearsal}};
  LegacyStageRecord rebuilt = cached;
  record_state_change(cached, Live, ClusterTime(1s));
  record_state_change(cached, Ended, ClusterTime(2s));
  record_state_change(rebuilt, Rehearsal, ClusterTime(3s));
  record_state_change(rebuilt, Live, ClusterTime(4s));
  const LegacyStageRecord merged = merge_stage_records(rebuilt, cached);
  EXPECT_EQ(merged.show, (ShowBoundary{ClusterTime(3s), ClusterTime(4s)}));
  EXPECT_TRUE(merge_stage_records(rebuilt, merged) == merged);
}

TEST(LegacyStageRecord, AnEstimatedChangeOutranksOnlyACopyThatLacksIt) {
  LegacyStageRecord rolled_back{{"main", Ended}};
  LegacyStageRecord rebuilt = rolled_back;
  record_estimated_change(rolled_back, Rehearsal, ClusterTime(1us), 1);
  LegacyStageRecord cached = rolled_back;
  record_state_change(cached, Live, ClusterTime(5s));
  EXPECT_TRUE(merge_stage_records(rolled_back, cached) == cached);

  // Another command with the same state and time.
  record_estimated_change(rebuilt, Rehearsal, ClusterTime(1us), 2);
  const LegacyStageRecord merged = merge_stage_records(rebuilt, cached);
  EXPECT_EQ(merged.state, Rehearsal);
  EXPECT_TRUE(merge_stage_records(merged, cached) == merged);
}

TEST(LegacyStageRecord, AnEstimatedLiveStateYieldsToALaterHoldOfAnotherStore) {
  LegacyStageRecord old_disk{{"main", Rehearsal}};
  LegacyStageRecord rebuilt = old_disk;
  record_estimated_change(old_disk, Live, ClusterTime(1us), Duration(4s).count());
  record_state_change(rebuilt, Hold, ClusterTime(5s));
  EXPECT_EQ(merge_stage_records(old_disk, rebuilt).state, Hold);
}

TEST(LegacyStageRecord, AnExactChangeLimitsAnExtrapolatedEndOfTheLastShow) {
  LegacyStageRecord stage{{"main", Live}};
  record_estimated_change(stage, Rehearsal, ClusterTime(5s), 1, ClusterTime(60s));
  record_state_change(stage, Live, ClusterTime(20s));
  EXPECT_EQ(stage.show, (ShowBoundary{ClusterTime(20s - 1us), ClusterTime(20s)}));
}

TEST(LegacyStageRecord, AnEstimatedHoldOutranksEachLaterCopyFromBeforeARebuild) {
  LegacyStageRecord stored{{"main", Ended}};
  LegacyStageRecord cached = stored;
  record_estimated_change(stored, Hold, ClusterTime(1us), 1);
  for (const StageState state : {Hold, Live}) {
    record_state_change(cached, state, cached.state_change_time + 1s);
    stored = merge_stage_records(stored, cached);
    EXPECT_EQ(stored.state, Hold);
    EXPECT_TRUE(*parse_legacy_stage(format_legacy_stage(stored)) == stored);
  }
}

}  // namespace
}  // namespace voxcast
