#include "archive/spool/spool.h"
#include "archive/stage_history_fixture.h"
#include "codec/cues/cue_trailer.h"

namespace voxcast::testing_services {
namespace {

using enum StageState;
using enum TimeSource;

StageRecord make_record(StageState initial_state,
                        const std::vector<std::pair<Duration, StageState>>& changes) {
  StageRecord record{.name = get_stage(), .state = initial_state};
  for (const auto& [time, state] : changes) append_stage_command(record, state, ClusterTime(time));
  return record;
}

ShowEvent make_stamp(StageCommandId id, Duration time) {
  return {{get_stage()},
          ShowEvent::Kind::Stamp,
          {},
          serialize_fields(StageStamp{id, ClusterTime(time)})};
}

ShowEvent make_idle_event(const IntervalRange& range) { return {range, ShowEvent::Kind::Idle}; }

StageHistory make_history(const StageRecord& record, const std::set<ShowEvent>& events = {}) {
  return StageHistory(make_stage_timeline(record.name, events, &record));
}

// For a capture at the start of interval index, whose recorder had the state and command of known.
bool is_exported(const StageHistory& history, IntervalIndex index, const StageRecord& known) {
  const ClusterTime time = get_interval_start(index);
  Segment segment{.key = {get_stage(), index}, .audio_packets = {{.capture_time = time}}};
  if (known.state != Live) segment.off_air_times = {time};
  if (const StageEntry* entry = get_stage_log(known.log).find_command_in_force())
    segment.stamps = {{entry->id, time}};
  history.correct_off_air_times(segment);
  return !segment.is_off_air(time);
}

TEST(StageHistoryCueTest, AnOnAirFrameLosesTheCuesOfAHoldThatItsEncoderMissed) {
  const StageHistory history = make_history(make_record(Live, {{10s, Hold}, {20s, Live}}));
  const std::vector<Cue> cues = {{1, ClusterTime(15s), 1h, "a"}, {2, ClusterTime(21s), 1h, "b"}};
  const EncodedLayer layer{.frame_id = {1, ClusterTime(30s)}, .slices = {{.key_payload = {0}}}};
  Segment segment{.key = {get_stage(), 30}, .frames = {{replace_cues(layer, cues)}}};
  history.correct_off_air_times(segment);
  EXPECT_TRUE(read_cues(*segment.frames[0][0]) == std::vector{cues[1]});
}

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

TEST(StageHistory, ALongGapWithDroppedSecondsNeverBecomesIdle) {
  const StageRecord record = make_record(Ended, {{10s, Live}, {420s, Ended}});
  const Ranges recorded_ranges = {make_range(10, 19), make_range(410, 419)};
  const Ranges dropped_ranges = {make_range(15, 99)};
  const Ranges losses = make_history(record).list_hidden_losses(recorded_ranges, dropped_ranges);
  ASSERT_TRUE(losses == Ranges{make_range(20, 99)});
  const StageHistory history = make_history(record, {{losses[0], ShowEvent::Kind::Dropped}});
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

TEST(StageHistory, AHoldThatTheRecorderMissedLastsThroughEveryCommandWithoutAnExactTime) {
  const StageRecord known = make_record(Rehearsal, {{1s, Live}});
  for (int sequence = 0; sequence < 4 * 4 * 4 * 2; ++sequence) {
    StageRecord record = known;
    append_stage_command(record, Hold, ClusterTime(3s));
    // Each estimate is too early.
    for (const int shift : {1, 3, 5})
      append_stage_command(record, static_cast<StageState>(sequence >> shift & 3), ClusterTime(1s),
                           sequence % 2 == 0 ? Report : WallClock);
    const StageHistory history =
        make_history(record, {make_stamp(get_stage_log(record.log).get_heads()[0], 20s)});
    EXPECT_TRUE(is_exported(history, 2, known)) << sequence;
    EXPECT_FALSE(is_exported(history, 5, known)) << sequence;
    EXPECT_EQ(is_exported(history, 20, record), record.state == Live) << sequence;
  }
}

TEST(StageHistory, AStampPutsItsSegmentOnAirBeforeItIsAnEvent) {
  StageRecord record = make_record(Rehearsal, {{1s, Live}, {3s, Hold}});
  append_stage_command(record, Live, ClusterTime(60s), Report);
  EXPECT_TRUE(is_exported(make_history(record), 20, record));
}

TEST(StageHistory, AnEstimatedHoldCutsOffAnEncoderThatMissedIt) {
  const StageRecord known = make_record(Rehearsal, {{1s, Live}});
  StageRecord record = known;
  append_stage_command(record, Hold, ClusterTime(15s), Report);
  const StageHistory history = make_history(record);
  EXPECT_TRUE(is_exported(history, 14, known));
  EXPECT_FALSE(is_exported(history, 15, known));
  EXPECT_TRUE(history.is_unconfirmed(ClusterTime(15s)));
}

TEST(StageHistory, TheHoldOfARebuiltStoreCutsOffAnEncoderThatMissedIt) {
  const StageRecord known = make_record(Rehearsal, {{10s, Live}});
  StageRecord rebuilt = make_record(Rehearsal, {});
  const StageCommandId id = append_stage_command(rebuilt, Hold, ClusterTime(15s), WallClock);
  const StageHistory history =
      make_history(unite_stage_logs(rebuilt, known), {make_stamp(id, 40s)});
  EXPECT_TRUE(is_exported(history, 14, known));
  EXPECT_FALSE(is_exported(history, 15, known));
  EXPECT_TRUE(history.is_unconfirmed(ClusterTime(39s)));
  EXPECT_TRUE(history.derive_shows({make_range(10, 49)}) == Ranges{make_range(10, 49)});
}

TEST(StageHistory, TheWallClockOfARebuiltStoreCutsOffNoShow) {
  const StageRecord known = make_record(Rehearsal, {{10s, Live}});
  StageRecord rebuilt = make_record(Rehearsal, {});
  const StageCommandId id = append_stage_command(rebuilt, Ended, ClusterTime(15s), WallClock);
  const StageHistory history =
      make_history(unite_stage_logs(rebuilt, known), {make_stamp(id, 40s)});
  EXPECT_TRUE(is_exported(history, 29, known));
  EXPECT_FALSE(is_exported(history, 40, known));
  EXPECT_TRUE(history.derive_shows({make_range(10, 29)}) ==
              Ranges{make_range(10, 29 + open_end_interval_count)});
}

TEST(StageHistory, AMissingEndHasItsFullLengthUntilItIsDenied) {
  for (const TimeSource source : {Report, WallClock}) {
    StageRecord record = make_record(Ended, {{10s, Live}});
    const ShowEvent stamp =
        make_stamp(append_stage_command(record, Ended, ClusterTime(50s), source), 90s);
    const Ranges recorded_ranges = {make_range(10, 19)};
    EXPECT_TRUE(make_history(record, {stamp}).derive_shows(recorded_ranges) ==
                Ranges{make_range(10, 49)});
    ASSERT_TRUE(make_history(record, {stamp}).list_idle_candidates(recorded_ranges) ==
                Ranges{make_range(20, 49)});
    EXPECT_TRUE(make_history(record, {stamp, make_idle_event(make_range(20, 49))})
                    .derive_shows(recorded_ranges) == recorded_ranges);
  }
}

TEST(StageHistory, ASecondThatIsRecordedAfterAnEstimatedEndAddsNoGap) {
  for (const TimeSource source : {Report, WallClock}) {
    StageRecord record = make_record(Ended, {{10s, Live}});
    std::set events = {
        make_stamp(append_stage_command(record, Ended, ClusterTime(30s), source), 41s)};
    const Ranges recorded_ranges = {make_range(10, 19), make_range(40, 40)};
    EXPECT_FALSE(make_history(record, events).remove_ended_intervals({make_range(20, 29)}).empty());
    for (const IntervalRange& range :
         make_history(record, events).list_idle_candidates(recorded_ranges))
      events.insert(make_idle_event(range));
    const StageHistory history = make_history(record, events);
    ASSERT_EQ(history.derive_shows(recorded_ranges).size(), 1U);
    EXPECT_TRUE(history.remove_ended_intervals({make_range(20, 39)}).empty());
  }
}

TEST(StageHistory, AGapBeforeAnEstimatedEndStaysIfTheShowResumed) {
  StageRecord record = make_record(Ended, {{10s, Live}});
  const StageCommandId id = append_stage_command(record, Ended, ClusterTime(41s), Report);
  EXPECT_TRUE(make_history(record, {make_stamp(id, 60s)})
                  .list_idle_candidates({make_range(10, 19), make_range(40, 40)})
                  .empty());
}

TEST(StageHistory, AShowStartsAtItsFirstStampIfTheEstimateIsUnreliableOrTooLate) {
  for (const auto& [source, time] :
       {std::pair(WallClock, 15s), {WallClock, 900s}, {Report, 900s}}) {
    StageRecord record = make_record(Ended, {{10s, Live}});
    const StageCommandId id = append_stage_command(record, Rehearsal, ClusterTime(time), source);
    // Interval 20 was lost, and the nodes were stopped from interval 30 to 39.
    const std::vector<Show> shows =
        make_history(record, {make_stamp(id, 40s), make_idle_event(make_range(30, 39))})
            .derive_shows({make_range(10, 19), make_range(21, 29), make_range(40, 49)});
    EXPECT_TRUE(shows == (Ranges{make_range(10, 29), make_range(40, 49)}));
  }
}

TEST(StageHistory, AnEstimatedLiveDirectlyAfterTheEndTakesNoSecondOfTheEndedShow) {
  StageRecord record = make_record(Ended, {{10s, Live}, {19500ms, Ended}});
  const StageCommandId id = append_stage_command(record, Live, ClusterTime(5s), WallClock);
  const std::vector<Show> shows = make_history(record, {make_stamp(id, 40s)})
                                      .derive_shows({make_range(10, 20), make_range(40, 49)});
  ASSERT_EQ(shows.size(), 2U);
  EXPECT_LT(shows[0].last_interval_index, 22U);
  EXPECT_GE(shows[0].last_interval_index, 20U);
}

TEST(StageHistory, AnUnrecordedStartAfterAnEstimatedLiveIsAGapUntilItIsIdle) {
  for (const TimeSource source : {Report, WallClock}) {
    StageRecord record = make_record(Ended, {});
    const StageCommandId id = append_stage_command(record, Live, ClusterTime(20s), source);
    append_stage_command(record, Ended, ClusterTime(49500ms));
    const StageHistory history = make_history(record, {make_stamp(id, 40s)});
    EXPECT_TRUE(history.derive_shows({make_range(40, 49)}) == Ranges{make_range(20, 49)});
    EXPECT_TRUE(history.list_idle_candidates({make_range(40, 49)}) == Ranges{make_range(20, 39)});
  }
}

TEST(StageHistory, ADroppedEndBeforeAnEstimatedCommandNeverBecomesIdle) {
  StageRecord record = make_record(Ended, {{10s, Live}});
  std::set events = {
      make_stamp(append_stage_command(record, Rehearsal, ClusterTime(35s), Report), 40s)};
  const Ranges recorded_ranges = {make_range(10, 19), make_range(40, 49)};
  const Ranges losses =
      make_history(record, events).list_hidden_losses(recorded_ranges, {make_range(20, 29)});
  ASSERT_TRUE(losses == Ranges{make_range(20, 29)});
  events.insert({losses[0], ShowEvent::Kind::Dropped});
  EXPECT_TRUE(make_history(record, events).list_idle_candidates(recorded_ranges) ==
              Ranges{make_range(30, 34)});
}

TEST(StageHistory, ADeletionCrossesNoCommandWithoutAnExactTime) {
  StageRecord record = make_record(Ended, {{10s, Live}});
  append_stage_command(record, Rehearsal, ClusterTime(900s), WallClock);
  EXPECT_TRUE(make_history(record).extend_to_boundaries(make_range(10, 29), 90) ==
              make_range(10, 29));
}

TEST(StageHistory, ALiveCommandThatOnlyABackupHasPutsNoLaterRehearsalOnAir) {
  StageRecord restored = make_record(Ended, {{1s, Rehearsal}});
  StageRecord backup = restored;
  append_stage_command(backup, Live, ClusterTime(10s));
  const std::vector<ShowEvent> events = list_command_events(backup);
  const StageRecord known = restored;
  for (const StageState state : {Live, Ended}) {
    const StageHistory history = make_history(restored, {events.begin(), events.end()});
    EXPECT_TRUE(is_exported(history, 15, backup));
    EXPECT_FALSE(is_exported(history, 50, known));
    append_stage_command(restored, state, restored.state_change_time + 100s);
  }
}

TEST(StageHistory, AnOldCommandThatReturnsLateHidesOnlyWhatItKeptOffAir) {
  const StageRecord ended = make_record(Live, {{10s, Ended}});
  const StageRecord live = make_record(Rehearsal, {{20s, Live}});
  const StageRecord blocked = unite_stage_logs(live, ended);
  EXPECT_TRUE(is_exported(make_history(blocked), 30, live));
  EXPECT_FALSE(is_exported(make_history(blocked), 40, blocked));
}

TEST(StageHistory, AStampOverridesTheExactTimeOfAnotherTimebase) {
  const StageRecord known = make_record(Rehearsal, {{1s, Live}});
  StageRecord record = known;
  const StageCommandId id = append_stage_command(record, Hold, ClusterTime(28h));
  EXPECT_FALSE(is_exported(make_history(record), 20, record));
  EXPECT_FALSE(is_exported(make_history(record, {make_stamp(id, 10s)}), 20, known));
}

TEST_F(StageHistoryTest, TheStampsOfCommittedSegmentsDateACommandAndSurviveALossOfEtcd) {
  add_silent_encoder();
  record_for(4s);
  const StageCommandId id =
      append_stage_command(membership.stages[0], Rehearsal, ClusterTime(1s), WallClock);
  broadcast_membership();
  record_for(2s);
  Segment segment = cut_test_segments({stage, 6})[0];
  segment.stamps = {{id, ClusterTime(6s)}};
  clock.advance_by(1s);
  for (Node& node : nodes) node.service->add_segment(segment);
  clock.advance_by(5s);
  const Ranges expected_shows = {make_range(0, 5), make_range(6, 6)};
  EXPECT_TRUE(*list_shows() == expected_shows);

  stop_archive();
  store.entries.clear();
  membership.stages[0] = {.name = stage};
  start_archive();
  clock.advance_by(3s);
  EXPECT_TRUE(*list_shows() == expected_shows);
}

}  // namespace
}  // namespace voxcast::testing_services
