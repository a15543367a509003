// The histories that earlier releases stored, whose segments have no stamps.
#include "archive/migration/legacy_history.h"

#include "archive/stage_history_fixture.h"
#include "core/random.h"

namespace voxcast::testing_services {
namespace {

using enum StageState;

LegacyStageRecord make_record(StageState initial_state,
                              const std::vector<std::pair<Duration, StageState>>& changes) {
  LegacyStageRecord record{{.name = get_stage(), .state = initial_state}};
  for (const auto& [time, state] : changes) record_state_change(record, state, ClusterTime(time));
  return record;
}

StageRecord migrate_record(const LegacyStageRecord& record) {
  StageRecord stage{.name = record.name};
  migrate_stage_record(stage, record);
  return stage;
}

std::vector<ShowEvent> derive_show_events(const LegacyStageRecord& record) {
  return list_legacy_events(migrate_record(record));
}

StageTimeline make_timeline(const std::set<ShowEvent>& events, const LegacyStageRecord* record) {
  if (record == nullptr) return make_stage_timeline(get_stage(), events, nullptr);
  const StageRecord stage = migrate_record(*record);
  return make_stage_timeline(get_stage(), events, &stage);
}

// Resolves the estimates against the recording first, as an archive node does.
class LegacyHistory : public StageHistory {
 public:
  LegacyHistory(const std::set<ShowEvent>& events, const LegacyStageRecord* record)
      : StageHistory(make_timeline(events, record)) {}

  Ranges derive_shows(const Ranges& ranges) const {
    return resolve_estimates(ranges).derive_shows(ranges);
  }
  Ranges list_idle_candidates(const Ranges& ranges) const {
    return resolve_estimates(ranges).list_idle_candidates(ranges);
  }
  Ranges list_hidden_losses(const Ranges& ranges, const Ranges& dropped_ranges) const {
    return resolve_estimates(ranges).list_hidden_losses(ranges, dropped_ranges);
  }

 private:
  StageHistory resolve_estimates(const Ranges& recorded_ranges) const {
    StageTimeline timeline = get_timeline();
    resolve_legacy_estimates(timeline, recorded_ranges);
    return StageHistory(timeline);
  }
};

LegacyHistory make_history(const LegacyStageRecord& record) { return {{}, &record}; }

class LegacyHistoryTest : public StageHistoryTest {
 protected:
  void add_estimated_change(StageState state, ClusterTime time, std::int64_t command_id) {
    LegacyStageRecord record{{.name = stage}};
    record_estimated_change(record, state, time, command_id);
    migrate_stage_record(membership.stages[0], record);
    broadcast_membership();
  }
};

// The upgrade happens after each number of the changes in turn.
TEST(LegacyHistory, ExactChangesGiveTheSameShowsWheneverTheUpgradeHappens) {
  constexpr std::size_t change_count = 6;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    const auto draw_state = [&] { return static_cast<StageState>(random.draw_index(4)); };
    const StageState initial_state = draw_state();
    std::vector<std::pair<Duration, StageState>> changes;
    for (Duration time = 1s; changes.size() < change_count;)
      changes.emplace_back(time += from_seconds(random.draw_uniform(2, 6)), draw_state());
    const Ranges recorded_ranges = {make_range(0, 9), make_range(14, 25)};
    const LegacyHistory expected = make_history(make_record(initial_state, changes));
    for (auto upgrade = changes.begin(); upgrade != changes.end(); ++upgrade) {
      SCOPED_TRACE(testing::Message()
                   << "seed " << seed << ", upgrade " << upgrade - changes.begin());
      StageRecord stage = migrate_record(make_record(initial_state, {changes.begin(), upgrade}));
      for (auto change = upgrade; change != changes.end(); ++change)
        append_stage_command(stage, change->second, ClusterTime(change->first));
      const StageHistory history(make_stage_timeline(get_stage(), {}, &stage));
      const IntervalRange all = make_range(0, 50);
      ASSERT_TRUE(history.derive_shows(recorded_ranges) == expected.derive_shows(recorded_ranges));
      ASSERT_TRUE(history.remove_off_air_intervals(all) == expected.remove_off_air_intervals(all));
      ASSERT_TRUE(history.remove_ended_intervals({all}) == expected.remove_ended_intervals({all}));
    }
  }
}

TEST_F(LegacyHistoryTest, AnEstimatedStartTakesEffectAtTheFirstUnrecordedInterval) {
  add_silent_encoder();
  record_for(8s);
  clock.advance_by(4s);
  add_estimated_change(Rehearsal, ClusterTime(2500ms), 1);
  record_for(3s);
  clock.advance_by(3s);
  const Ranges expected_shows = {make_range(0, 7 + open_end_interval_count), make_range(12, 14)};
  EXPECT_TRUE(*list_shows() == expected_shows);
  EXPECT_EQ(nodes[0].service->count_missing_intervals(stage), 0U);
}

TEST_F(LegacyHistoryTest, TheWallTimeOfAnEstimatedStartSelectsAmongGaps) {
  add_silent_encoder();
  record_for(4s);
  clock.advance_by(1s);
  record_for(3s);
  clock.advance_by(4s);
  add_estimated_change(Rehearsal, ClusterTime(2500ms), Duration(11s).count());
  record_for(3s);
  clock.advance_by(3s);
  EXPECT_TRUE(*list_shows() ==
              (Ranges{make_range(0, 7 + open_end_interval_count), make_range(12, 14)}));
}

TEST_F(LegacyHistoryTest, AWallClockThatIsAheadJoinsNoShows) {
  add_silent_encoder();
  record_for(4s);
  clock.advance_by(4s);
  add_estimated_change(Rehearsal, ClusterTime(2500ms), Duration(20s).count());
  record_for(6s);
  clock.advance_by(1s);
  stop_archive();
  start_archive();
  clock.advance_by(3s);
  EXPECT_TRUE(*list_shows() ==
              (Ranges{make_range(0, 3 + open_end_interval_count), make_range(8, 13)}));
}

TEST(LegacyHistory, AChangeWithAnEstimatedTimeOverridesNoMarkOfTheRecorder) {
  for (const bool has_later_change : {false, true}) {
    Segment segment = cut_test_segments({get_stage(), 5})[0];
    LegacyStageRecord ended = make_record(Rehearsal, {{1s, Live}});
    record_estimated_change(ended, Ended, ClusterTime(3s), 1);
    if (has_later_change) record_state_change(ended, Rehearsal, ClusterTime(60s));
    make_history(ended).correct_off_air_times(segment);
    EXPECT_TRUE(segment.off_air_times.empty());
    EXPECT_FALSE(make_history(ended).remove_off_air_intervals(make_range(5, 5)).empty());

    segment.off_air_times = {ClusterTime(5s)};
    LegacyStageRecord live = make_record(Ended, {{1s, Rehearsal}});
    record_estimated_change(live, Live, ClusterTime(3s), 1);
    if (has_later_change) record_state_change(live, Ended, ClusterTime(60s));
    make_history(live).correct_off_air_times(segment);
    EXPECT_TRUE(segment.is_off_air(ClusterTime(5s)));
    EXPECT_TRUE(make_history(live).has_live_time(make_range(50, 59)));
  }
}

TEST(LegacyHistory, AnEstimatedChangeBeforeARestoredLiveSplitsNoShow) {
  for (const StageState state : {Ended, Rehearsal, Hold}) {
    LegacyStageRecord stored = make_record(Ended, {{1s, Live}, {9s, Hold}});
    LegacyStageRecord cached = stored;
    record_state_change(cached, Live, ClusterTime(11s));
    record_estimated_change(stored, state == Hold ? Ended : state, ClusterTime(9s + 1us), 1);
    record_estimated_change(stored, state, ClusterTime(9s + 2us), 2);
    const std::vector<ShowEvent> events = derive_show_events(stored);
    const LegacyStageRecord merged = merge_stage_records(stored, cached);
    const LegacyHistory history({events.begin(), events.end()}, &merged);
    EXPECT_TRUE(history.derive_shows({make_range(1, 16)}) ==
                Ranges{make_range(1, 16 + open_end_interval_count)});
  }
}

TEST(LegacyHistory, AnExtrapolatedShowBoundarySplitsNoShow) {
  LegacyStageRecord record = make_record(Ended, {{10s, Live}, {19500ms, Ended}});
  record_estimated_change(record, Rehearsal, ClusterTime(25s), 1, ClusterTime(45s));
  const Ranges recorded_ranges = {make_range(10, 19), make_range(40, 49)};
  EXPECT_TRUE(make_history(record).derive_shows(recorded_ranges) == recorded_ranges);
}

TEST(LegacyHistory, ADroppedEndBelongsToTheShowBeforeAnEstimatedStart) {
  LegacyStageRecord record = make_record(Ended, {{10s, Live}});
  record_estimated_change(record, Rehearsal, ClusterTime(15s), 1);
  const Ranges recorded_ranges = {make_range(10, 19), make_range(40, 49)};
  const Ranges losses =
      make_history(record).list_hidden_losses(recorded_ranges, {make_range(20, 29)});
  ASSERT_TRUE(losses == Ranges{make_range(20, 29)});
  const LegacyHistory history(
      {{losses[0], ShowEvent::Kind::Dropped}, {make_range(30, 32), ShowEvent::Kind::Idle}},
      &record);
  EXPECT_TRUE(history.derive_shows(recorded_ranges) ==
              (Ranges{make_range(10, 29), make_range(40, 49)}));
  EXPECT_TRUE(history.list_hidden_losses(recorded_ranges, losses).empty());
}

TEST(LegacyHistory, AnEstimatedEndAfterAnExactHoldAddsNoGap) {
  LegacyStageRecord record = make_record(Ended, {{10s, Live}, {15s, Hold}});
  record_estimated_change(record, Ended, ClusterTime(16s), 1);
  const Ranges recorded_ranges = {make_range(10, 19)};
  EXPECT_TRUE(make_history(record).derive_shows(recorded_ranges) == recorded_ranges);
}

TEST(LegacyHistory, AnEstimatedHoldInARebuiltStoreHidesNoMissingEnd) {
  const auto derive_shows_after = [](StageState estimated_state) {
    const std::vector<ShowEvent> events = derive_show_events(make_record(Rehearsal, {{10s, Live}}));
    LegacyStageRecord rebuilt = make_record(Rehearsal, {});
    record_estimated_change(rebuilt, estimated_state, ClusterTime(1us), Duration(35s).count());
    return LegacyHistory({events.begin(), events.end()}, &rebuilt)
        .derive_shows({make_range(10, 19)});
  };
  const Ranges expected_shows = {make_range(10, 19 + open_end_interval_count)};
  ASSERT_TRUE(derive_shows_after(Ended) == expected_shows);
  EXPECT_TRUE(derive_shows_after(Hold) == expected_shows);
}

TEST(LegacyHistory, AnEstimatedHoldAddsAGapOnlyAfterLiveTimeAndUntilItIsDenied) {
  const Ranges recorded_ranges = {make_range(10, 19)};
  LegacyStageRecord record = make_record(Ended, {{10s, Live}});
  record_estimated_change(record, Hold, ClusterTime(15s), 1);
  const Ranges open_ends = make_history(record).list_idle_candidates(recorded_ranges);
  ASSERT_TRUE(open_ends == Ranges{make_range(20, 19 + open_end_interval_count)});
  const LegacyHistory denied({{open_ends[0], ShowEvent::Kind::Idle}}, &record);
  EXPECT_TRUE(denied.derive_shows(recorded_ranges) == recorded_ranges);

  record = make_record(Ended, {{10s, Live}, {14s, Hold}});
  record_estimated_change(record, Hold, ClusterTime(15s), 1);
  EXPECT_TRUE(make_history(record).derive_shows(recorded_ranges) == recorded_ranges);
}

// The parameter is true if 0.1.0, which keeps no state_changes, ended the previous show.
class DuplicateStartTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(LegacyHistory, DuplicateStartTest, testing::Bool());

TEST_P(DuplicateStartTest, AStartThatAnEarlierReleaseStoredASecondLaterAddsNoShow) {
  const ShowEvent stored_start{make_range(11, 11), ShowEvent::Kind::Start};
  const auto list_show_ids = [](const std::set<ShowEvent>& events,
                                const std::vector<std::pair<Duration, StageState>>& changes) {
    LegacyStageRecord record = make_record(Live, {{5s, Ended}});
    if (GetParam()) record.state_changes.clear();
    for (const auto& [time, state] : changes) record_state_change(record, state, ClusterTime(time));
    const LegacyHistory history(events, &record);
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

TEST(LegacyHistory, ADeletionCrossesNoEstimatedStart) {
  LegacyStageRecord record = make_record(Ended, {{10s, Live}});
  record_estimated_change(record, Rehearsal, ClusterTime(15s), 1);
  const LegacyHistory history = make_history(record);
  EXPECT_TRUE(history.extend_to_boundaries(make_range(10, 29), 90) == make_range(10, 29));
  EXPECT_TRUE(history.extend_to_boundaries(make_range(40, 49), 90) == make_range(40, 90));
}

TEST(LegacyHistory, AnEstimatedStartIsAfterAGapOfTheEarlierShow) {
  LegacyStageRecord record = make_record(Ended, {{10s, Live}});
  record_estimated_change(record, Rehearsal, ClusterTime(15s), Duration(35s).count());
  // Interval 20 was lost, and the nodes were stopped from interval 30 to 39.
  const std::vector<Show> shows = make_history(record).derive_shows(
      {make_range(10, 19), make_range(21, 29), make_range(40, 49)});
  EXPECT_TRUE(shows == (Ranges{make_range(10, 29 + open_end_interval_count), make_range(40, 49)}));
}

TEST(LegacyHistory, AnEstimatedLiveDirectlyAfterTheEndTakesNoSecondOfTheEndedShow) {
  LegacyStageRecord record = make_record(Ended, {{10s, Live}, {19500ms, Ended}});
  record_estimated_change(record, Live, ClusterTime(19500ms + 1us), Duration(35s).count());
  const std::vector<Show> shows =
      make_history(record).derive_shows({make_range(10, 20), make_range(40, 49)});
  ASSERT_EQ(shows.size(), 2U);
  EXPECT_TRUE(shows[0] == make_range(10, 20));
}

TEST(LegacyHistory, AnUnrecordedStartAfterAnEstimatedLiveIsAGapUntilItIsIdle) {
  for (const Duration estimated_time : {Duration(1us), Duration(19s)}) {
    LegacyStageRecord record = make_record(Ended, {});
    record_estimated_change(record, Live, ClusterTime(estimated_time), Duration(20s).count());
    record_state_change(record, Ended, ClusterTime(49500ms));
    EXPECT_TRUE(make_history(record).list_idle_candidates({make_range(40, 49)}) ==
                Ranges{make_range(20, 39)});
  }
}

TEST(LegacyHistory, AnUnreportedEndAfterTwoEstimatedChangesIsPartOfTheShow) {
  LegacyStageRecord record = make_record(Ended, {});
  record_estimated_change(record, Rehearsal, ClusterTime(19s), 1);
  record_estimated_change(record, Live, ClusterTime(19s + 1us), 2);
  record_state_change(record, Ended, ClusterTime(49500ms));
  EXPECT_TRUE(make_history(record).derive_shows({make_range(20, 29)}) ==
              Ranges{make_range(20, 49)});
}

TEST(LegacyHistory, TheChangeTimeOfAnEarlierReleaseOverridesNoMarkOfTheRecorder) {
  for (const bool has_later_change : {false, true}) {
    for (const StageState state : {Ended, Live}) {
      Segment segment = cut_test_segments({get_stage(), 5})[0];
      if (state == Live) segment.off_air_times = {ClusterTime(5s)};
      LegacyStageRecord record{
          {.name = get_stage(), .state = state, .state_change_time = ClusterTime(1s)}};
      if (has_later_change) record_state_change(record, Hold, ClusterTime(60s));
      make_history(record).correct_off_air_times(segment);
      EXPECT_EQ(segment.is_off_air(ClusterTime(5s)), state == Live);
    }
  }
}

TEST(LegacyHistory, AnEstimatedLiveClosesTheEndedPeriodOfARestoredRecord) {
  const LegacyStageRecord restored = make_record(Live, {{2s, Ended}});
  LegacyStageRecord record = restored;
  record_estimated_change(record, Live, ClusterTime(2s + 1us), 1);
  const std::vector<ShowEvent> events = derive_show_events(record);
  Segment segment = cut_test_segments({get_stage(), 5})[0];
  LegacyHistory({events.begin(), events.end()}, &restored).correct_off_air_times(segment);
  EXPECT_TRUE(segment.off_air_times.empty());
}

TEST(LegacyHistory, TheTimeAfterAnEndOnAnEarlierReleaseIsNoGap) {
  LegacyStageRecord record{
      {.name = get_stage(), .state = Ended, .state_change_time = ClusterTime(4500ms)}};
  EXPECT_TRUE(make_history(record).remove_ended_intervals({make_range(6, 69)}).empty());
  record_state_change(record, Live, ClusterTime(60s));
  EXPECT_TRUE(make_history(record).remove_ended_intervals({make_range(6, 69)}) ==
              Ranges{make_range(60, 69)});
}

TEST(LegacyHistory, AnEndOfAnEarlierReleaseDirectlyAfterTheStartHidesNoGap) {
  LegacyStageRecord record = make_record(Ended, {{4s, Live}, {4s + 1us, Ended}});
  record.state_changes.clear();
  EXPECT_FALSE(make_history(record).remove_ended_intervals({make_range(6, 69)}).empty());
}

TEST(LegacyHistory, AnEarlyEndOfAnEarlierReleaseJoinsNoShows) {
  const LegacyHistory history = make_history({{get_stage(), Ended, ClusterTime(4500ms)}});
  const Ranges recorded_ranges = {make_range(0, 59), make_range(900, 959)};
  EXPECT_TRUE(history.derive_shows(recorded_ranges) == recorded_ranges);
}

TEST(LegacyHistory, ARepeatedEndWithoutAClusterTimeKeepsFramesOffAir) {
  LegacyStageRecord record = make_record(Rehearsal, {{1s, Live}, {5500ms, Ended}});
  const auto is_off_air = [&] {
    Segment segment = cut_test_segments({get_stage(), 5})[0];
    make_history(record).correct_off_air_times(segment);
    return segment.is_off_air(ClusterTime(5520ms));
  };
  ASSERT_TRUE(is_off_air());
  record_estimated_change(record, Ended, ClusterTime(5500ms + 1us), 1);
  EXPECT_TRUE(is_off_air());
}

TEST(LegacyHistory, AnEstimatedChangeBetweenOffAirStatesKeepsFramesOffAir) {
  for (const auto& [exact_state, estimated_state] :
       {std::pair(Hold, Ended), {Hold, Hold}, {Ended, Rehearsal}, {Rehearsal, Ended}}) {
    LegacyStageRecord record = make_record(Rehearsal, {{1s, Live}, {3s, exact_state}});
    record_estimated_change(record, estimated_state, ClusterTime(3s + 1us), 1);
    Segment segment = cut_test_segments({get_stage(), 5})[0];
    const LegacyHistory history = make_history(record);
    history.correct_off_air_times(segment);
    EXPECT_TRUE(segment.is_off_air(ClusterTime(5520ms)));
    EXPECT_TRUE(history.remove_off_air_intervals(make_range(6, 9)).empty());
    EXPECT_FALSE(history.remove_ended_intervals({make_range(6, 9)}).empty());
  }
}

// Each digit of sequence is the state of one estimated change. A restore then drops the last
// lost_count of them from the record, but not from the events, and `stage ended` follows.
TEST(LegacyHistory, AHoldLastsExactlyUntilAnEstimatedChangeToLive) {
  for (int sequence = 0; sequence < 4 * 4 * 4; ++sequence) {
    for (std::size_t lost_count = 0; lost_count <= 3; ++lost_count) {
      SCOPED_TRACE(testing::Message() << "sequence " << sequence << ", lost_count " << lost_count);
      std::vector<LegacyStageRecord> records = {make_record(Rehearsal, {{1s, Live}, {3s, Hold}})};
      const auto add_change = [&](LegacyStageRecord record, StageState state) {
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
      for (const LegacyStageRecord& record : records)
        std::ranges::move(derive_show_events(record), std::inserter(events, events.end()));
      // A removed stage has no record, and a record keeps only its latest changes.
      for (const LegacyStageRecord* record :
           {&records.back(), static_cast<LegacyStageRecord*>(nullptr)}) {
        const LegacyHistory history(events, record);
        EXPECT_EQ(history.is_off_air(ClusterTime(5s)), !has_live_change);
        EXPECT_EQ(history.get_timeline().legacy.open_off_air_periods.size(),
                  has_live_change ? 1U : 0U);
        EXPECT_FALSE(history.is_off_air(ClusterTime(2s)));
      }
    }
  }
}

TEST(LegacyHistory, AnEstimatedEndHidesNothingAfterAChangeOfAnotherStore) {
  LegacyStageRecord record = make_record(Rehearsal, {{1s, Live}, {3s, Hold}});
  LegacyStageRecord lost_record = record;
  record_estimated_change(record, Ended, ClusterTime(3s + 1us), 1);
  record_state_change(lost_record, Live, ClusterTime(20s));
  std::vector<ShowEvent> events = derive_show_events(record);
  const LegacyStageRecord configured = make_record(Live, {});
  EXPECT_FALSE(
      LegacyHistory({events.begin(), events.end()}, &configured).is_off_air(ClusterTime(20s)));

  events = derive_show_events(lost_record);
  const LegacyHistory history({events.begin(), events.end()}, &record);
  EXPECT_TRUE(history.is_off_air(ClusterTime(19s)));
  EXPECT_FALSE(history.is_off_air(ClusterTime(20s)));
}

TEST(LegacyHistory, ARepeatedEndInARestoredRecordHidesNoLaterShow) {
  const LegacyStageRecord restored = make_record(Live, {{2s, Ended}});
  std::array<LegacyStageRecord, 3> lost_records = {restored, restored, restored};
  record_state_change(lost_records[0], Live, ClusterTime(2500ms));
  record_state_change(lost_records[1], Live, ClusterTime(4s));
  record_estimated_change(lost_records[2], Live, ClusterTime(2s + 1us), 1);
  for (const LegacyStageRecord& lost_record : lost_records) {
    const std::vector<ShowEvent> events = derive_show_events(lost_record);
    LegacyStageRecord record = restored;
    record_estimated_change(record, Ended, ClusterTime(2s + 1us), 2);
    Segment segment = cut_test_segments({get_stage(), 5})[0];
    LegacyHistory({events.begin(), events.end()}, &record).correct_off_air_times(segment);
    EXPECT_TRUE(segment.off_air_times.empty());
  }
}

TEST(LegacyHistory, AnEstimatedChangeAtTheTimeOfALostLiveStateHidesNoShow) {
  LegacyStageRecord restored = make_record(Live, {{2s, Ended}});
  record_estimated_change(restored, Hold, ClusterTime(2s + 1us), 1);
  LegacyStageRecord lost_record = restored;
  record_estimated_change(lost_record, Live, ClusterTime(2s + 2us), 2);
  const std::vector<ShowEvent> events = derive_show_events(lost_record);
  for (const StageState state : {Rehearsal, Hold, Ended}) {
    LegacyStageRecord record = restored;
    record_estimated_change(record, state, ClusterTime(2s + 2us), 3);
    Segment segment = cut_test_segments({get_stage(), 5})[0];
    LegacyHistory({events.begin(), events.end()}, &record).correct_off_air_times(segment);
    EXPECT_TRUE(segment.off_air_times.empty());
  }
}

TEST(LegacyHistory, AnUndatedChangeOverridesNoMarkOfTheRecorder) {
  for (const bool has_later_change : {false, true}) {
    Segment segment = cut_test_segments({get_stage(), 5})[0];
    LegacyStageRecord ended = make_record(Rehearsal, {{1s, Live}, {1s + 1us, Ended}});
    if (has_later_change) record_state_change(ended, Rehearsal, ClusterTime(60s));
    make_history(ended).correct_off_air_times(segment);
    EXPECT_TRUE(segment.off_air_times.empty());

    segment.off_air_times = {ClusterTime(5s)};
    LegacyStageRecord live = make_record(Rehearsal, {{1us, Live}});
    if (has_later_change) record_state_change(live, Ended, ClusterTime(60s));
    make_history(live).correct_off_air_times(segment);
    EXPECT_TRUE(segment.is_off_air(ClusterTime(5s)));
  }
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
