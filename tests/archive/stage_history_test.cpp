#include "archive/stage_history.h"

#include "archive/spool/spool.h"
#include "archive/virtual_archive.h"
#include "control/stage_record.h"
#include "protocol/field_serialization.h"
#include "support/expected_failure.h"

namespace voxcast::testing_services {
namespace {

using enum StageState;
using Ranges = std::vector<IntervalRange>;

// The gap after a live show with an estimated end, while an encoder has not denied it.
constexpr IntervalIndex open_end_count = 3;

const StageName& get_stage() { return VirtualArchive::stage; }

StageRecord make_record(StageState initial_state,
                        const std::vector<std::pair<Duration, StageState>>& changes) {
  StageRecord record{.name = get_stage(), .state = initial_state};
  for (const auto& [time, state] : changes) record_state_change(record, state, ClusterTime(time));
  return record;
}

StageHistory make_history(const StageRecord& record) { return {record.name, {}, &record}; }

IntervalRange make_range(IntervalIndex first_index, IntervalIndex last_index) {
  return {get_stage(), first_index, last_index};
}

class StageHistoryTest : public testing::Test, protected VirtualArchive {
 protected:
  void set_state(StageState state) {
    record_state_change(membership.stages[0], state, get_cluster_time());
    broadcast_membership();
  }
  void stop_archive() {
    for (Node& node : nodes) stop_node(node);
  }
  void start_archive() {
    for (Node& node : nodes) start_node(node);
  }
  void add_silent_encoder() {
    membership.nodes.push_back({.name = "encoder", .role = Role::Encoder, .address = {"encoder"}});
    broadcast_membership();
  }
};

TEST_F(StageHistoryTest, AShowThatEveryNodeMissedIsSeparateAndSurvivesALossOfEtcd) {
  add_silent_encoder();
  const StageRecord configured_stage = membership.stages[0];
  record_for(4500ms);
  set_state(Ended);
  record_for(1s);
  stop_archive();
  for (const StageState state : {Live, Ended}) {
    clock.advance_by(5s);
    set_state(state);
  }
  start_archive();
  clock.advance_by(6s);
  const Ranges expected_shows = {make_range(0, 4), make_range(10, 15)};
  EXPECT_TRUE(*list_shows() == expected_shows);

  stop_archive();
  store.entries.clear();
  membership.stages[0] = configured_stage;
  start_archive();
  clock.advance_by(3s);
  EXPECT_TRUE(*list_shows() == expected_shows);
}

TEST_F(StageHistoryTest, AnUnreportedEndIsAGap) {
  record_for(6s);
  clock.advance_by(39500ms);
  set_state(Ended);
  clock.advance_by(5s);
  EXPECT_TRUE(*list_shows() == Ranges{make_range(0, 45)});
  EXPECT_EQ(nodes[0].service->count_missing_intervals(stage), 40U);
}

TEST_F(StageHistoryTest, AShowsEndIsMissingOnlyOnceItsSweepIsOverdue) {
  const auto count_missing_intervals = [&] {
    return nodes[0].service->count_missing_intervals(stage, get_interval_index(get_cluster_time()));
  };
  record_for(7500ms);
  set_state(Hold);
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(count_missing_intervals(), 0U);
    record_for(500ms);
  }
  set_state(Live);
  clock.advance_by(3s);
  set_state(Ended);
  clock.advance_by(5s);
  EXPECT_EQ(count_missing_intervals(), 4U);
}

TEST_F(StageHistoryTest, LongUnrecordedLiveTimeIsAGapUntilEveryEncoderDeniesCapturingIt) {
  add_silent_encoder();
  record_for(3s);
  clock.advance_by(1s);
  clock.now += 400s;
  record_for(3s);
  clock.advance_by(8s);
  EXPECT_TRUE(*list_shows() == Ranges{make_range(0, 406)});

  MemoryDisk disk(clock);
  Spool spool(disk, {});
  clock.machines.push_back(&spool);
  servers["encoder"] = std::bind_front(&Spool::handle_request, &spool);
  clock.advance_by(8s);
  EXPECT_TRUE(*list_shows() == (Ranges{make_range(0, 2), make_range(404, 406)}));
}

TEST_F(StageHistoryTest, TheStartupOfAShowIsNoGapWhileOneOfTwoEncodersIsDown) {
  MemoryDisk disk(clock);
  Spool spool(disk, {});
  clock.machines.push_back(&spool);
  servers["running"] = std::bind_front(&Spool::handle_request, &spool);
  membership.nodes.push_back({.name = "running", .role = Role::Encoder, .address = {"running"}});
  membership.stages[0].state = Ended;
  add_silent_encoder();
  clock.advance_by(1900ms);
  set_state(Live);
  clock.advance_by(100ms);
  record_for(3s);
  clock.advance_by(10s);
  EXPECT_TRUE(*list_shows() == Ranges{make_range(2, 4)});
}

class UnrecordedStartTest : public StageHistoryTest {
 protected:
  // The stage goes live in interval 1, and is recorded from interval 9 to 11. Encoder i runs it in
  // uptimes[i]. Returns the shows.
  Ranges record_show(const std::array<IntervalRange, 2>& uptimes) {
    for (std::size_t index = 0; index < spools_.size(); ++index) {
      const NodeName name = "encoder-" + std::to_string(index);
      clock.machines.push_back(&spools_[index]);
      servers[name] = std::bind_front(&Spool::handle_request, &spools_[index]);
      membership.nodes.push_back({.name = name, .role = Role::Encoder, .address = {name}});
      for (IntervalIndex interval_index = uptimes[index].first_interval_index;
           interval_index <= uptimes[index].last_interval_index; ++interval_index)
        spools_[index].record_uptime(stage, get_interval_start(interval_index));
    }
    membership.stages[0].state = Ended;
    clock.advance_by(1500ms);
    set_state(Live);
    clock.advance_by(7500ms);
    record_for(3s);
    clock.advance_by(10s);
    return *list_shows();
  }

 private:
  MemoryDisk disk_{clock};
  std::array<Spool, 2> spools_{Spool(disk_, {}), Spool(disk_, {})};
};

TEST_F(UnrecordedStartTest, IsAGapIfNoEncoderRanTheStage) {
  EXPECT_TRUE(record_show({make_range(1, 2), make_range(8, 11)}) == Ranges{make_range(1, 11)});
  EXPECT_EQ(nodes[0].service->count_missing_intervals(stage), 8U);
}

TEST_F(UnrecordedStartTest, IsNoGapIfTheEncodersWaitedForTheRigs) {
  EXPECT_TRUE(record_show({make_range(2, 4), make_range(5, 11)}) == Ranges{make_range(9, 11)});
}

TEST_F(StageHistoryTest, AnEstimatedStartTakesEffectAtTheFirstUnrecordedInterval) {
  add_silent_encoder();
  record_for(8s);
  clock.advance_by(4s);
  record_estimated_change(membership.stages[0], Rehearsal, ClusterTime(2500ms), 1);
  broadcast_membership();
  record_for(3s);
  clock.advance_by(3s);
  const Ranges expected_shows = {make_range(0, 7 + open_end_count), make_range(12, 14)};
  EXPECT_TRUE(*list_shows() == expected_shows);
  EXPECT_EQ(nodes[0].service->count_missing_intervals(stage), 0U);
}

TEST_F(StageHistoryTest, ASecondThatIsRecordedAfterTheEndAddsNoGap) {
  add_silent_encoder();
  record_for(4s);
  set_state(Ended);
  clock.advance_by(10s);
  ASSERT_EQ(nodes[0].service->count_missing_intervals(stage), 0U);
  record_for(2s);  // As a restarted encoder does while it applies its cached state.
  clock.advance_by(3s);
  EXPECT_EQ(nodes[0].service->count_missing_intervals(stage), 0U);
}

TEST_F(StageHistoryTest, TheWallTimeOfAnEstimatedStartSelectsAmongGaps) {
  add_silent_encoder();
  record_for(4s);
  clock.advance_by(1s);
  record_for(3s);
  clock.advance_by(4s);
  record_estimated_change(membership.stages[0], Rehearsal, ClusterTime(2500ms),
                          Duration(11s).count());
  broadcast_membership();
  record_for(3s);
  clock.advance_by(3s);
  EXPECT_TRUE(*list_shows() == (Ranges{make_range(0, 7 + open_end_count), make_range(12, 14)}));
}

TEST_F(StageHistoryTest, AWallClockThatIsAheadJoinsNoShows) {
  add_silent_encoder();
  record_for(4s);
  clock.advance_by(4s);
  record_estimated_change(membership.stages[0], Rehearsal, ClusterTime(2500ms),
                          Duration(20s).count());
  broadcast_membership();
  record_for(6s);
  clock.advance_by(1s);
  stop_archive();
  start_archive();
  clock.advance_by(3s);
  EXPECT_TRUE(*list_shows() == (Ranges{make_range(0, 3 + open_end_count), make_range(8, 13)}));
}

TEST(StageHistory, ASecondThatIsRecordedLongAfterTheEndIsNoNewShow) {
  const StageHistory history = make_history(make_record(Live, {{5050ms, Ended}}));
  EXPECT_TRUE(history.derive_shows({make_range(0, 4), make_range(900, 901)}) ==
              Ranges{make_range(0, 901)});
  EXPECT_TRUE(history.remove_ended_intervals({make_range(4, 899)}) == Ranges{make_range(4, 4)});
}

TEST(StageHistory, AnOnAirPeriodBetweenTwoHoldsIsNotOffAir) {
  const StageHistory history =
      make_history(make_record(Live, {{5s, Hold}, {10500ms, Live}, {20500ms, Hold}}));
  EXPECT_TRUE(history.has_live_time(make_range(8, 30)));
  EXPECT_TRUE(history.remove_off_air_intervals(make_range(8, 30)) == Ranges{make_range(10, 20)});
  EXPECT_FALSE(history.has_live_time(make_range(21, 30)));
}

TEST(StageHistory, ARehearsalAddsNoGapToTheShowThatEndedBeforeIt) {
  const StageHistory history =
      make_history(make_record(Live, {{5s, Ended}, {15200ms, Rehearsal}, {18s, Live}}));
  const Ranges recorded_ranges = {make_range(0, 5), make_range(15, 20)};
  EXPECT_TRUE(history.derive_shows(recorded_ranges) == recorded_ranges);
}

TEST(StageHistory, ARepeatedEndAddsNoGapToTheShowThatEnded) {
  const StageHistory history = make_history(
      make_record(Live, {{5s, Ended}, {15100ms, Ended}, {15200ms, Rehearsal}, {18s, Live}}));
  const Ranges recorded_ranges = {make_range(0, 5), make_range(15, 20)};
  EXPECT_TRUE(history.derive_shows(recorded_ranges) == recorded_ranges);
}

TEST(StageHistory, AChangeWithAnEstimatedTimeOverridesNoMarkOfTheRecorder) {
  for (const bool has_later_change : {false, true}) {
    Segment segment = cut_test_segments({get_stage(), 5})[0];
    StageRecord ended = make_record(Rehearsal, {{1s, Live}});
    record_estimated_change(ended, Ended, ClusterTime(3s), 1);
    if (has_later_change) record_state_change(ended, Rehearsal, ClusterTime(60s));
    make_history(ended).correct_off_air_times(segment);
    EXPECT_TRUE(segment.off_air_times.empty());
    EXPECT_FALSE(make_history(ended).remove_off_air_intervals(make_range(5, 5)).empty());

    segment.off_air_times = {ClusterTime(5s)};
    StageRecord live = make_record(Ended, {{1s, Rehearsal}});
    record_estimated_change(live, Live, ClusterTime(3s), 1);
    if (has_later_change) record_state_change(live, Ended, ClusterTime(60s));
    make_history(live).correct_off_air_times(segment);
    EXPECT_TRUE(segment.is_off_air(ClusterTime(5s)));
    EXPECT_TRUE(make_history(live).has_live_time(make_range(50, 59)));
  }
}

TEST(StageHistory, AnEstimatedChangeBeforeARestoredLiveSplitsNoShow) {
  for (const StageState state : {Ended, Rehearsal, Hold}) {
    StageRecord stored = make_record(Ended, {{1s, Live}, {9s, Hold}});
    StageRecord cached = stored;
    record_state_change(cached, Live, ClusterTime(11s));
    record_estimated_change(stored, state == Hold ? Ended : state, ClusterTime(9s + 1us), 1);
    record_estimated_change(stored, state, ClusterTime(9s + 2us), 2);
    const std::vector<ShowEvent> events = derive_show_events(stored);
    const StageRecord merged = merge_stage_records(stored, cached);
    const StageHistory history(get_stage(), {events.begin(), events.end()}, &merged);
    EXPECT_TRUE(history.derive_shows({make_range(1, 16)}) ==
                Ranges{make_range(1, 16 + open_end_count)});
  }
}

TEST(StageHistory, AnExtrapolatedShowBoundarySplitsNoShow) {
  StageRecord record = make_record(Ended, {{10s, Live}, {19500ms, Ended}});
  record_estimated_change(record, Rehearsal, ClusterTime(25s), 1, ClusterTime(45s));
  const Ranges recorded_ranges = {make_range(10, 19), make_range(40, 49)};
  EXPECT_TRUE(make_history(record).derive_shows(recorded_ranges) == recorded_ranges);
}

TEST(StageHistory, ADroppedEndBelongsToTheShowBeforeAnEstimatedStart) {
  StageRecord record = make_record(Ended, {{10s, Live}});
  record_estimated_change(record, Rehearsal, ClusterTime(15s), 1);
  const Ranges recorded_ranges = {make_range(10, 19), make_range(40, 49)};
  const Ranges losses =
      make_history(record).list_hidden_losses(recorded_ranges, {make_range(20, 29)});
  ASSERT_TRUE(losses == Ranges{make_range(20, 29)});
  const StageHistory history(
      get_stage(),
      {{losses[0], ShowEvent::Kind::Dropped}, {make_range(30, 32), ShowEvent::Kind::Idle}},
      &record);
  EXPECT_TRUE(history.derive_shows(recorded_ranges) ==
              (Ranges{make_range(10, 29), make_range(40, 49)}));
  EXPECT_TRUE(history.list_hidden_losses(recorded_ranges, losses).empty());
}

TEST(StageHistory, AnEstimatedEndAfterAnExactHoldAddsNoGap) {
  StageRecord record = make_record(Ended, {{10s, Live}, {15s, Hold}});
  record_estimated_change(record, Ended, ClusterTime(16s), 1);
  const Ranges recorded_ranges = {make_range(10, 19)};
  EXPECT_TRUE(make_history(record).derive_shows(recorded_ranges) == recorded_ranges);
}

TEST(StageHistory, ASecondThatIsRecordedAfterAnEstimatedEndAddsNoGap) {
  StageRecord record = make_record(Ended, {{10s, Live}});
  record_estimated_change(record, Ended, ClusterTime(15s), Duration(30s).count());
  const StageHistory history = make_history(record);
  ASSERT_EQ(history.derive_shows({make_range(10, 19), make_range(40, 40)}).size(), 1U);
  VOXCAST_EXPECT_FAILURE(
      "T5-6", [&] { EXPECT_TRUE(history.remove_ended_intervals({make_range(30, 39)}).empty()); });
}

TEST(StageHistory, AnEstimatedHoldInARebuiltStoreHidesNoMissingEnd) {
  const auto derive_shows_after = [](StageState estimated_state) {
    const std::vector<ShowEvent> events = derive_show_events(make_record(Rehearsal, {{10s, Live}}));
    StageRecord rebuilt = make_record(Rehearsal, {});
    record_estimated_change(rebuilt, estimated_state, ClusterTime(1us), Duration(35s).count());
    return StageHistory(get_stage(), {events.begin(), events.end()}, &rebuilt)
        .derive_shows({make_range(10, 19)});
  };
  const Ranges expected_shows = {make_range(10, 19 + open_end_count)};
  ASSERT_TRUE(derive_shows_after(Ended) == expected_shows);
  EXPECT_TRUE(derive_shows_after(Hold) == expected_shows);
}

TEST(StageHistory, AnEstimatedHoldAddsAGapOnlyAfterLiveTimeAndUntilItIsDenied) {
  const Ranges recorded_ranges = {make_range(10, 19)};
  StageRecord record = make_record(Ended, {{10s, Live}});
  record_estimated_change(record, Hold, ClusterTime(15s), 1);
  const Ranges open_ends = make_history(record).list_idle_candidates(recorded_ranges);
  ASSERT_TRUE(open_ends == Ranges{make_range(20, 19 + open_end_count)});
  const StageHistory denied(get_stage(), {{open_ends[0], ShowEvent::Kind::Idle}}, &record);
  EXPECT_TRUE(denied.derive_shows(recorded_ranges) == recorded_ranges);

  record = make_record(Ended, {{10s, Live}, {14s, Hold}});
  record_estimated_change(record, Hold, ClusterTime(15s), 1);
  EXPECT_TRUE(make_history(record).derive_shows(recorded_ranges) == recorded_ranges);
}

TEST(StageHistory, ALongGapWithDroppedSecondsNeverBecomesIdle) {
  const StageRecord record = make_record(Ended, {{10s, Live}, {420s, Ended}});
  const Ranges recorded_ranges = {make_range(10, 19), make_range(410, 419)};
  const Ranges dropped_ranges = {make_range(15, 99)};
  const Ranges losses = make_history(record).list_hidden_losses(recorded_ranges, dropped_ranges);
  ASSERT_TRUE(losses == Ranges{make_range(20, 99)});
  const StageHistory history(get_stage(), {{losses[0], ShowEvent::Kind::Dropped}}, &record);
  EXPECT_TRUE(history.list_idle_candidates(recorded_ranges).empty());
  EXPECT_TRUE(history.list_hidden_losses(recorded_ranges, dropped_ranges).empty());
}

TEST(StageHistory, AShowGoesLiveOnlyInAnIntervalOfItsOwn) {
  const auto find_live_time = [](const std::vector<std::pair<Duration, StageState>>& changes) {
    return find_earliest_live_time(make_record(Live, changes), ClusterTime(10500ms));
  };
  EXPECT_EQ(find_live_time({{10100ms, Ended}}), ClusterTime(11s));
  EXPECT_EQ(find_live_time({{10100ms, Rehearsal}}), ClusterTime(11s));
  EXPECT_EQ(find_live_time({{10100ms, Ended}, {10200ms, Hold}}), ClusterTime(11s));
  EXPECT_EQ(find_live_time({{5s, Hold}, {10100ms, Rehearsal}}), ClusterTime(11s));
  EXPECT_EQ(find_live_time({{9900ms, Ended}}), ClusterTime(10500ms));
  EXPECT_EQ(find_live_time({{5s, Ended}, {10100ms, Rehearsal}}), ClusterTime(10500ms));
  EXPECT_EQ(find_live_time({{10100ms, Hold}}), ClusterTime(10500ms));
  EXPECT_EQ(find_live_time({{1s, Ended}, {3s, Live}, {10100ms, Hold}}), ClusterTime(10500ms));
}

// The parameter is true if 0.1.0, which keeps no state_changes, ended the previous show.
class DuplicateStartTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(StageHistory, DuplicateStartTest, testing::Bool());

TEST_P(DuplicateStartTest, AStartThatAnEarlierReleaseStoredASecondLaterAddsNoShow) {
  const ShowEvent stored_start{make_range(11, 11), ShowEvent::Kind::Start};
  const auto list_show_ids = [](const std::set<ShowEvent>& events,
                                const std::vector<std::pair<Duration, StageState>>& changes) {
    StageRecord record = make_record(Live, {{5s, Ended}});
    if (GetParam()) record.state_changes.clear();
    for (const auto& [time, state] : changes) record_state_change(record, state, ClusterTime(time));
    const StageHistory history(get_stage(), events, &record);
    std::vector<IntervalIndex> ids;
    for (const Show& show : history.derive_shows({make_range(0, 4), make_range(10, 19)}))
      ids.push_back(show.first_interval_index);
    return ids;
  };
  const std::vector<IntervalIndex> two_shows = {0, 10};
  EXPECT_EQ(list_show_ids({stored_start}, {{10100ms, Rehearsal}}), two_shows);
  EXPECT_EQ(list_show_ids({stored_start}, {{10100ms, Hold}, {13s, Live}, {20s, Ended}}), two_shows);
  EXPECT_EQ(list_show_ids({stored_start}, {{10100ms, Rehearsal}, {10500ms, Live}}), two_shows);

  // Another change or a deletion explains the boundary.
  const std::vector<IntervalIndex> three_shows = {0, 10, 11};
  EXPECT_EQ(list_show_ids({}, {{10100ms, Live}, {10500ms, Rehearsal}}), three_shows);
  EXPECT_EQ(list_show_ids({}, {{10100ms, Live}, {10500ms, Ended}, {11500ms, Live}}), three_shows);
  EXPECT_EQ(list_show_ids({}, {{10100ms, Live}, {10500ms, Ended}, {10700ms, Hold}}), three_shows);
  EXPECT_EQ(list_show_ids({stored_start, {make_range(11, 12), ShowEvent::Kind::Deletion}},
                          {{10100ms, Rehearsal}}),
            three_shows);
}

TEST(StageHistory, ADeletionCrossesNoEstimatedStart) {
  StageRecord record = make_record(Ended, {{10s, Live}});
  record_estimated_change(record, Rehearsal, ClusterTime(15s), 1);
  const StageHistory history = make_history(record);
  EXPECT_TRUE(history.extend_to_boundaries(make_range(10, 29), 90) == make_range(10, 29));
  EXPECT_TRUE(history.extend_to_boundaries(make_range(40, 49), 90) == make_range(40, 90));
}

TEST(StageHistory, AnEstimatedStartIsAfterAGapOfTheEarlierShow) {
  StageRecord record = make_record(Ended, {{10s, Live}});
  record_estimated_change(record, Rehearsal, ClusterTime(15s), Duration(35s).count());
  // Interval 20 was lost, and the nodes were stopped from interval 30 to 39.
  const std::vector<Show> shows = make_history(record).derive_shows(
      {make_range(10, 19), make_range(21, 29), make_range(40, 49)});
  EXPECT_TRUE(shows == (Ranges{make_range(10, 29 + open_end_count), make_range(40, 49)}));
}

TEST(StageHistory, AnEstimatedLiveDirectlyAfterTheEndTakesNoSecondOfTheEndedShow) {
  StageRecord record = make_record(Ended, {{10s, Live}, {19500ms, Ended}});
  record_estimated_change(record, Live, ClusterTime(19500ms + 1us), Duration(35s).count());
  const std::vector<Show> shows =
      make_history(record).derive_shows({make_range(10, 20), make_range(40, 49)});
  ASSERT_EQ(shows.size(), 2U);
  EXPECT_TRUE(shows[0] == make_range(10, 20));
}

TEST(StageHistory, AnUnrecordedStartAfterAnEstimatedLiveIsAGapUntilItIsIdle) {
  for (const Duration estimated_time : {Duration(1us), Duration(19s)}) {
    StageRecord record = make_record(Ended, {});
    record_estimated_change(record, Live, ClusterTime(estimated_time), Duration(20s).count());
    record_state_change(record, Ended, ClusterTime(49500ms));
    EXPECT_TRUE(make_history(record).list_idle_candidates({make_range(40, 49)}) ==
                Ranges{make_range(20, 39)});
  }
}

TEST(StageHistory, AnUnreportedEndAfterTwoEstimatedChangesIsPartOfTheShow) {
  StageRecord record = make_record(Ended, {});
  record_estimated_change(record, Rehearsal, ClusterTime(19s), 1);
  record_estimated_change(record, Live, ClusterTime(19s + 1us), 2);
  record_state_change(record, Ended, ClusterTime(49500ms));
  EXPECT_TRUE(make_history(record).derive_shows({make_range(20, 29)}) ==
              Ranges{make_range(20, 49)});
}

TEST(StageHistory, TheChangeTimeOfAnEarlierReleaseOverridesNoMarkOfTheRecorder) {
  for (const bool has_later_change : {false, true}) {
    for (const StageState state : {Ended, Live}) {
      Segment segment = cut_test_segments({get_stage(), 5})[0];
      if (state == Live) segment.off_air_times = {ClusterTime(5s)};
      StageRecord record{.name = get_stage(), .state = state, .state_change_time = ClusterTime(1s)};
      if (has_later_change) record_state_change(record, Hold, ClusterTime(60s));
      make_history(record).correct_off_air_times(segment);
      EXPECT_EQ(segment.is_off_air(ClusterTime(5s)), state == Live);
    }
  }
}

TEST(StageHistory, AnEstimatedLiveClosesTheEndedPeriodOfARestoredRecord) {
  const StageRecord restored = make_record(Live, {{2s, Ended}});
  StageRecord record = restored;
  record_estimated_change(record, Live, ClusterTime(2s + 1us), 1);
  const std::vector<ShowEvent> events = derive_show_events(record);
  Segment segment = cut_test_segments({get_stage(), 5})[0];
  StageHistory(get_stage(), {events.begin(), events.end()}, &restored)
      .correct_off_air_times(segment);
  EXPECT_TRUE(segment.off_air_times.empty());
}

TEST(StageHistory, TheTimeAfterAnEndOnAnEarlierReleaseIsNoGap) {
  StageRecord record{.name = get_stage(), .state = Ended, .state_change_time = ClusterTime(4500ms)};
  EXPECT_TRUE(make_history(record).remove_ended_intervals({make_range(6, 69)}).empty());
  record_state_change(record, Live, ClusterTime(60s));
  EXPECT_TRUE(make_history(record).remove_ended_intervals({make_range(6, 69)}) ==
              Ranges{make_range(60, 69)});
}

TEST(StageHistory, AnEndOfAnEarlierReleaseDirectlyAfterTheStartHidesNoGap) {
  StageRecord record = make_record(Ended, {{4s, Live}, {4s + 1us, Ended}});
  record.state_changes.clear();
  EXPECT_FALSE(make_history(record).remove_ended_intervals({make_range(6, 69)}).empty());
}

TEST(StageHistory, AnEarlyEndOfAnEarlierReleaseJoinsNoShows) {
  const StageHistory history = make_history({get_stage(), Ended, ClusterTime(4500ms)});
  const Ranges recorded_ranges = {make_range(0, 59), make_range(900, 959)};
  EXPECT_TRUE(history.derive_shows(recorded_ranges) == recorded_ranges);
}

TEST(StageHistory, AppliesAHoldThatTheRecorderMissed) {
  Segment segment = cut_test_segments({get_stage(), 5})[0];
  make_history(make_record(Live, {{5500ms, Hold}})).correct_off_air_times(segment);
  EXPECT_FALSE(segment.is_off_air(ClusterTime(5400ms)));
  EXPECT_TRUE(segment.is_off_air(ClusterTime(5500ms)));
  EXPECT_TRUE(segment.is_off_air(ClusterTime(5520ms)));

  make_history(make_record(Live, {{5500ms, Hold}, {5800ms, Live}})).correct_off_air_times(segment);
  EXPECT_TRUE(segment.is_off_air(ClusterTime(5800ms)));

  make_history(make_record(Hold, {{3500ms, Live}})).correct_off_air_times(segment);
  EXPECT_TRUE(segment.off_air_times.empty());
}

TEST(StageHistory, ARepeatedEndWithoutAClusterTimeKeepsFramesOffAir) {
  StageRecord record = make_record(Rehearsal, {{1s, Live}, {5500ms, Ended}});
  const auto is_off_air = [&] {
    Segment segment = cut_test_segments({get_stage(), 5})[0];
    make_history(record).correct_off_air_times(segment);
    return segment.is_off_air(ClusterTime(5520ms));
  };
  ASSERT_TRUE(is_off_air());
  record_estimated_change(record, Ended, ClusterTime(5500ms + 1us), 1);
  EXPECT_TRUE(is_off_air());
}

TEST(StageHistory, AnEstimatedChangeBetweenOffAirStatesKeepsFramesOffAir) {
  for (const auto& [exact_state, estimated_state] :
       {std::pair(Hold, Ended), {Hold, Hold}, {Ended, Rehearsal}, {Rehearsal, Ended}}) {
    StageRecord record = make_record(Rehearsal, {{1s, Live}, {3s, exact_state}});
    record_estimated_change(record, estimated_state, ClusterTime(3s + 1us), 1);
    Segment segment = cut_test_segments({get_stage(), 5})[0];
    const StageHistory history = make_history(record);
    history.correct_off_air_times(segment);
    EXPECT_TRUE(segment.is_off_air(ClusterTime(5520ms)));
    EXPECT_TRUE(history.remove_off_air_intervals(make_range(6, 9)).empty());
    EXPECT_FALSE(history.remove_ended_intervals({make_range(6, 9)}).empty());
  }
}

// Each digit of sequence is the state of one estimated change. A restore then drops the last
// lost_count of them from the record, but not from the events, and `stage ended` follows.
TEST(StageHistory, AHoldLastsExactlyUntilAnEstimatedChangeToLive) {
  for (int sequence = 0; sequence < 4 * 4 * 4; ++sequence) {
    for (std::size_t lost_count = 0; lost_count <= 3; ++lost_count) {
      SCOPED_TRACE(testing::Message() << "sequence " << sequence << ", lost_count " << lost_count);
      std::vector<StageRecord> records = {make_record(Rehearsal, {{1s, Live}, {3s, Hold}})};
      const auto add_change = [&](StageRecord record, StageState state) {
        record_estimated_change(record, state, record.state_change_time + 1us, std::ssize(records));
        records.push_back(record);
      };
      bool has_live_change = false;
      for (const int shift : {0, 2, 4}) {
        add_change(records.back(), static_cast<StageState>(sequence >> shift & 3));
        has_live_change |= records.back().state == Live;
      }
      add_change(records[3 - lost_count], Ended);
      std::set<ShowEvent> events;
      for (const StageRecord& record : records)
        std::ranges::move(derive_show_events(record), std::inserter(events, events.end()));
      // A removed stage has no record, and a record keeps only its latest changes.
      for (const StageRecord* record : {&records.back(), static_cast<StageRecord*>(nullptr)}) {
        const StageHistory history(get_stage(), events, record);
        EXPECT_EQ(history.is_off_air(ClusterTime(5s)), !has_live_change);
        EXPECT_EQ(history.list_open_off_air_periods().size(), has_live_change ? 1U : 0U);
        EXPECT_FALSE(history.is_off_air(ClusterTime(2s)));
      }
    }
  }
}

TEST(StageHistory, AnEstimatedEndHidesNothingAfterAChangeOfAnotherStore) {
  StageRecord record = make_record(Rehearsal, {{1s, Live}, {3s, Hold}});
  StageRecord lost_record = record;
  record_estimated_change(record, Ended, ClusterTime(3s + 1us), 1);
  record_state_change(lost_record, Live, ClusterTime(20s));
  std::vector<ShowEvent> events = derive_show_events(record);
  const StageRecord configured = make_record(Live, {});
  EXPECT_FALSE(StageHistory(get_stage(), {events.begin(), events.end()}, &configured)
                   .is_off_air(ClusterTime(20s)));

  events = derive_show_events(lost_record);
  const StageHistory history(get_stage(), {events.begin(), events.end()}, &record);
  EXPECT_TRUE(history.is_off_air(ClusterTime(19s)));
  EXPECT_FALSE(history.is_off_air(ClusterTime(20s)));
}

TEST(StageHistory, ARepeatedEndInARestoredRecordHidesNoLaterShow) {
  const StageRecord restored = make_record(Live, {{2s, Ended}});
  std::array<StageRecord, 3> lost_records = {restored, restored, restored};
  record_state_change(lost_records[0], Live, ClusterTime(2500ms));
  record_state_change(lost_records[1], Live, ClusterTime(4s));
  record_estimated_change(lost_records[2], Live, ClusterTime(2s + 1us), 1);
  for (const StageRecord& lost_record : lost_records) {
    const std::vector<ShowEvent> events = derive_show_events(lost_record);
    StageRecord record = restored;
    record_estimated_change(record, Ended, ClusterTime(2s + 1us), 2);
    Segment segment = cut_test_segments({get_stage(), 5})[0];
    StageHistory(get_stage(), {events.begin(), events.end()}, &record)
        .correct_off_air_times(segment);
    EXPECT_TRUE(segment.off_air_times.empty());
  }
}

TEST(StageHistory, AnEstimatedChangeAtTheTimeOfALostLiveStateHidesNoShow) {
  StageRecord restored = make_record(Live, {{2s, Ended}});
  record_estimated_change(restored, Hold, ClusterTime(2s + 1us), 1);
  StageRecord lost_record = restored;
  record_estimated_change(lost_record, Live, ClusterTime(2s + 2us), 2);
  const std::vector<ShowEvent> events = derive_show_events(lost_record);
  for (const StageState state : {Rehearsal, Hold, Ended}) {
    StageRecord record = restored;
    record_estimated_change(record, state, ClusterTime(2s + 2us), 3);
    Segment segment = cut_test_segments({get_stage(), 5})[0];
    StageHistory(get_stage(), {events.begin(), events.end()}, &record)
        .correct_off_air_times(segment);
    EXPECT_TRUE(segment.off_air_times.empty());
  }
}

TEST(StageHistory, AnUndatedChangeOverridesNoMarkOfTheRecorder) {
  for (const bool has_later_change : {false, true}) {
    Segment segment = cut_test_segments({get_stage(), 5})[0];
    StageRecord ended = make_record(Rehearsal, {{1s, Live}, {1s + 1us, Ended}});
    if (has_later_change) record_state_change(ended, Rehearsal, ClusterTime(60s));
    make_history(ended).correct_off_air_times(segment);
    EXPECT_TRUE(segment.off_air_times.empty());

    segment.off_air_times = {ClusterTime(5s)};
    StageRecord live = make_record(Rehearsal, {{1us, Live}});
    if (has_later_change) record_state_change(live, Ended, ClusterTime(60s));
    make_history(live).correct_off_air_times(segment);
    EXPECT_TRUE(segment.is_off_air(ClusterTime(5s)));
  }
}

TEST(StageHistory, TheInitialStateOfARestoredClusterSaysNothingAboutEarlierRecordings) {
  const StageHistory history = make_history(make_record(Rehearsal, {{1000s, Live}}));
  Segment segment = cut_test_segments({get_stage(), 5})[0];
  history.correct_off_air_times(segment);
  EXPECT_TRUE(segment.off_air_times.empty());
  const Ranges recorded_ranges = {make_range(0, 9), make_range(400, 409)};
  EXPECT_TRUE(history.derive_shows(recorded_ranges) == recorded_ranges);
}

TEST(StageHistory, ADeletionCoversUnreportedIntervalsButNoOtherShow) {
  const StageHistory history =
      make_history(make_record(Ended, {{10s, Rehearsal}, {20s, Live}, {30s, Ended}, {50s, Live}}));
  EXPECT_TRUE(history.extend_to_boundaries(make_range(15, 29), 40) == make_range(10, 40));
  EXPECT_TRUE(history.extend_to_boundaries(make_range(15, 29), 90) == make_range(10, 49));
}

TEST(ShowEvent, AnEstimatedStartDoesNotHaveTheNameOfAnIdleRange) {
  EXPECT_NE(format_event_name({make_range(7, 7), ShowEvent::Kind::EstimatedStart}),
            format_event_name({make_range(7, 7), ShowEvent::Kind::Idle}));
}

TEST(ShowEvent, KeepsTheStoredFormOfEarlierReleases) {
  const std::string body = "\x04main\x07\x09\x01";
  const ShowEvent event{{"main", 7, 9}, ShowEvent::Kind::Start};
  EXPECT_EQ(serialize_event(event), body);
  EXPECT_TRUE(*parse_event(body) == event);
}

}  // namespace
}  // namespace voxcast::testing_services
