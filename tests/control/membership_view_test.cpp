#include "control/membership_view.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

constexpr ClusterTime cluster_now(100s);

MembershipSnapshot make_snapshot(std::string store_id, std::int64_t revision, StageState state,
                                 Duration change_time) {
  return {std::move(store_id), revision, {.stages = {{"main", state, ClusterTime(change_time)}}}};
}

std::pair<StageState, Duration> get_version(const MembershipView& view) {
  const StageRecord stage = view.get_membership().stages.at(0);
  return {stage.state, stage.state_change_time.time_since_epoch()};
}

TEST(MembershipView, WithoutEtcdOnlyAPastTimeWithAChecksumIsPassedOn) {
  const auto is_passed_on = [](StageState state, Duration change_time, bool has_checksum,
                               CacheTrust trust) {
    MembershipView view({make_snapshot("id", 7, state, change_time), has_checksum});
    view.raise_cache_trust(trust);
    view.check_times(std::nullopt);
    EXPECT_EQ(get_version(view), std::pair(state, 0us));
    view.check_times(cluster_now);
    return get_version(view) == std::pair(state, change_time);
  };
  EXPECT_FALSE(is_passed_on(StageState::Hold, 50s, true, CacheTrust::NoRecords));
  EXPECT_TRUE(is_passed_on(StageState::Hold, 50s, true, CacheTrust::OffAirRecords));
  EXPECT_FALSE(is_passed_on(StageState::Live, 50s, true, CacheTrust::OffAirRecords));
  EXPECT_TRUE(is_passed_on(StageState::Live, 50s, true, CacheTrust::AllRecords));
  EXPECT_FALSE(is_passed_on(StageState::Hold, 50s, false, CacheTrust::AllRecords));
  EXPECT_FALSE(is_passed_on(StageState::Hold, 28h, true, CacheTrust::AllRecords));
}

TEST(MembershipView, AnUnsignedHoldIsRestoredBeforeAnEncoderStarts) {
  MembershipView view({make_snapshot("id", 7, StageState::Hold, 50s)});
  view.merge_stored_snapshot(make_snapshot("new", 1, StageState::Live, 0s), std::nullopt);
  EXPECT_EQ(view.list_lost_stages().size(), 1U);
}

TEST(MembershipView, ALostRecordSurvivesRestartsUntilItIsRestored) {
  // A new store, and one that was rolled back.
  for (MembershipSnapshot stored : {make_snapshot("new", 9, StageState::Live, 0s),
                                    make_snapshot("id", 6, StageState::Live, 10s)}) {
    MembershipSnapshot cached = make_snapshot("id", 7, StageState::Hold, 50s);
    for (int restart_count = 0; restart_count < 2; ++restart_count, stored.revision += 10) {
      MembershipView view({cached});
      view.merge_stored_snapshot(stored, std::nullopt);
      EXPECT_EQ(get_version(view), std::pair(StageState::Hold, 0us));
      EXPECT_EQ(view.list_lost_stages().size(), stored.store_id == "new" ? 1U : 0U);
      EXPECT_TRUE(view.check_times(cluster_now));
      EXPECT_TRUE(view.list_lost_stages() == cached.membership.stages);
      cached = view.get_snapshot();
    }
  }
}

TEST(MembershipView, AFutureTimeIsNeverRestoredAndYieldsToAnOperator) {
  MembershipView view({});
  view.merge_stored_snapshot(make_snapshot("id", 7, StageState::Hold, 28h), cluster_now);
  EXPECT_EQ(get_version(view), std::pair(StageState::Hold, 0us));
  view.merge_stored_snapshot(make_snapshot("new", 1, StageState::Live, 0s), cluster_now);
  EXPECT_EQ(get_version(view), std::pair(StageState::Hold, 0us));
  EXPECT_TRUE(view.list_lost_stages().empty());
  view.merge_stored_snapshot(make_snapshot("new", 2, StageState::Live, 99s), cluster_now);
  EXPECT_EQ(get_version(view), std::pair(StageState::Live, Duration(99s)));
}

}  // namespace
}  // namespace voxcast
