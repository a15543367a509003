#include "archive/spool/spool.h"

#include "archive/archive_routes.h"
#include "archive/segment_merger.h"
#include "archive/supplement.h"
#include "archive/virtual_archive.h"
#include "cluster/topology.h"
#include "control/log/test_stage_log.h"
#include "protocol/field_serialization.h"
#include "support/expected_failure.h"

namespace voxcast::testing_services {
namespace {

// A VirtualArchive whose stage has a primary encoder, and a standby that encodes the base layer.
class SpoolTest : public testing::Test, protected VirtualArchive {
 protected:
  struct Encoder {
    NodeName name;
    StreamId stream_id;
    int layer_count;
    MemoryDisk disk;
    std::optional<Spool> spool;
  };

  void SetUp() override {
    for (Encoder* encoder : {&primary, &standby}) {
      membership.nodes.push_back(
          {.name = encoder->name, .role = Role::Encoder, .address = {encoder->name}});
      start_encoder(*encoder);
    }
    broadcast_membership();
    follow_reports();
    capture_frames();
  }

  void start_encoder(Encoder& encoder, const SpoolOptions& options = {}) {
    stop_encoder(encoder);
    clock.machines.push_back(&encoder.spool.emplace(encoder.disk, options));
    servers[encoder.name] = std::bind_front(&Spool::handle_request, &*encoder.spool);
  }

  void stop_encoder(Encoder& encoder) {
    if (!encoder.spool) return;
    servers.erase(encoder.name);
    std::erase(clock.machines, &*encoder.spool);
    encoder.spool.reset();
    ++encoder.disk.power_loss_count;
  }

  void capture_frames() {
    if (!is_capturing_) return;
    const ClusterTime time = get_cluster_time();
    for (Encoder* encoder : {&primary, &standby}) {
      if (!encoder->spool) continue;
      for (int index = 0; index < encoder->layer_count; ++index) {
        encoder->spool->record_media(
            clock.now,
            {stage, time, true, make_archive_test_layer(time, index, encoder->stream_id)});
      }
      for (const AudioPacket& packet : make_test_audio(time))
        encoder->spool->record_media(clock.now, {stage, time, true, packet});
    }
    clock.run_after(test_frame_interval, [this] { capture_frames(); });
  }

  // Records to the end of the current interval.
  void end_capture() {
    record_for(segment_duration - clock.now.time_since_epoch() % segment_duration - 1ms);
    is_capturing_ = false;
    record_for(1ms);
  }

  void stop_archive() {
    for (Node& node : nodes) stop_node(node);
  }
  void start_archive() {
    for (Node& node : nodes) start_node(node);
  }

  // Counts the reports that are bit-identical to an uninterrupted recording.
  std::size_t count_complete_reports() const {
    return std::ranges::count_if(reports, [](const SegmentRecord& report) {
      return report == serialize_segment(cut_test_segments(report.key)[0]).record;
    });
  }

  static std::size_t count_spool_files(const Encoder& encoder) {
    return encoder.disk.files.size() - encoder.disk.files.count("dropped-seconds") -
           encoder.disk.files.count("released-seconds");
  }

  void expect_empty_spools() {
    for (const Encoder* encoder : {&primary, &standby}) {
      EXPECT_EQ(encoder->spool->get_status().segment_count, 0U) << encoder->name;
      EXPECT_EQ(count_spool_files(*encoder), 0U) << encoder->name;
    }
  }

  Encoder primary{"primary", 1, 3, MemoryDisk(clock)};
  Encoder standby{"standby", 2, 1, MemoryDisk(clock)};

 private:
  bool is_capturing_ = true;
};

TEST_F(SpoolTest, AForgedTombstoneReleasesNoSecond) {
  Manifest manifest(store);
  TaskGroup tasks;
  tasks.start_task(manifest.add_event({{stage, 0, 99}, ShowEvent::Kind::Deletion}));
  record_for(2s);
  end_capture();
  clock.advance_by(8s);
  EXPECT_TRUE(reports.empty());
  EXPECT_EQ(primary.spool->get_status().segment_count, recorded_count);
}

TEST_F(SpoolTest, AForgedReportReleasesNoSecond) {
  Manifest manifest(store);
  TaskGroup tasks;
  const SegmentId id = serialize_segment(cut_test_segments({stage, 0})[0]).record.get_id();
  tasks.start_task(manifest.swap_entry({id, /*is_reported=*/true}));
  for (Node& node : nodes) node.disk.is_full = true;
  end_capture();
  clock.advance_by(8s);
  EXPECT_EQ(primary.spool->get_status().segment_count, 1U);
}

TEST_F(SpoolTest, AReportWithoutACommitRecordReleasesNoSecond) {
  servers.erase(primary.name);
  end_capture();
  clock.advance_by(3s);
  ASSERT_EQ(count_complete_reports(), 1U);
  for (Node& node : nodes) {
    std::erase_if(node.disk.files,
                  [](const auto& file) { return file.first.ends_with(".commit"); });
    node.disk.is_full = true;
  }
  start_encoder(primary);
  clock.advance_by(8s);
  EXPECT_EQ(primary.spool->get_status().segment_count, 1U);
  for (Node& node : nodes) node.disk.is_full = false;
  clock.advance_by(8s);
  expect_empty_spools();
}

TEST_F(SpoolTest, WritesOnlyLogsWhileTheArchiveReports) {
  record_for(10s);
  EXPECT_LE(primary.disk.files.size(), 2U);  // The logs of the unreported intervals.
  end_capture();
  clock.advance_by(1s);
  EXPECT_EQ(count_complete_reports(), recorded_count);
  EXPECT_TRUE(primary.disk.written_paths.empty());
  expect_empty_spools();
}

TEST_F(SpoolTest, SlowTenMinutesWithoutArchiveNodesAreBackfilled) {
  record_for(2300ms);
  stop_archive();
  record_for(10min);
  start_archive();
  record_for(90s);
  end_capture();
  clock.advance_by(2s);
  EXPECT_EQ(count_complete_reports(), recorded_count);
  expect_empty_spools();
}

TEST_F(SpoolTest, SlowReleasedSecondsThatARestoredBackupLacksStayAGap) {
  record_for(5s);
  const auto backup_files = nodes[0].disk.files;
  record_for(310s);
  end_capture();
  append_stage_command(membership.stages[0], StageState::Ended, get_cluster_time());
  clock.advance_by(3s);
  stop_archive();
  store.entries.clear();
  for (Node& node : nodes) node.disk.files = backup_files;
  for (Encoder* encoder : {&primary, &standby}) start_encoder(*encoder);
  start_archive();
  clock.advance_by(10s);
  EXPECT_GE(nodes[0].service->count_missing_intervals(stage), 310U);
}

TEST_F(SpoolTest, BackfillsAfterEveryArchiveDiskWasFull) {
  for (Node& node : nodes) node.disk.is_full = true;
  record_for(80s);
  for (Node& node : nodes) node.disk.is_full = false;
  end_capture();
  clock.advance_by(20s);
  EXPECT_EQ(count_complete_reports(), recorded_count);
  expect_empty_spools();
}

TEST_F(SpoolTest, WaitsForARebootingPrimaryInsteadOfCommittingTheStandbysBaseLayer) {
  stop_archive();
  record_for(5s);
  end_capture();
  clock.advance_by(1s);
  stop_encoder(primary);
  start_archive();
  clock.advance_by(20s);
  EXPECT_TRUE(reports.empty());
  start_encoder(primary);
  clock.advance_by(6s);
  EXPECT_EQ(count_complete_reports(), recorded_count);
  expect_empty_spools();
}

// The parameter is the time from the archive's failure to the crash of both encoders.
class SpoolCrashTest : public SpoolTest, public testing::WithParamInterface<Duration> {};

TEST_P(SpoolCrashTest, LosesNoPublishedFrame) {
  record_for(4950ms - GetParam());
  stop_archive();
  record_for(GetParam());
  for (Encoder* encoder : {&primary, &standby}) stop_encoder(*encoder);
  end_capture();
  for (Encoder* encoder : {&primary, &standby}) start_encoder(*encoder);
  start_archive();
  clock.advance_by(12s);
  EXPECT_EQ(count_complete_reports(), 5U);
  expect_empty_spools();
}

INSTANTIATE_TEST_SUITE_P(Delays, SpoolCrashTest, testing::Values(0ms, 1s, 2400ms, 4s));

TEST_F(SpoolTest, RestartsWithinAnIntervalKeepTheFramesOfEveryRun) {
  stop_encoder(standby);
  stop_archive();
  record_for(250ms);
  SharedContents& log = primary.disk.files.begin()->second;
  log = std::make_shared<std::string>(*log + log->substr(0, 30));  // A torn record.
  start_encoder(primary);
  record_for(270ms);
  primary.spool->start_flush(clock.now);
  record_for(30ms);
  ASSERT_FALSE(primary.spool->is_writing());
  start_encoder(primary);
  end_capture();
  start_encoder(standby);
  start_archive();
  clock.advance_by(10s);
  EXPECT_EQ(count_complete_reports(), 1U);
  expect_empty_spools();
}

TEST_F(SpoolTest, ADamagedByteOfALogCostsOneRecordAndKeepsOffAirTimes) {
  record_for(450ms);
  const ClusterTime time = get_cluster_time();
  primary.spool->record_media(clock.now, {stage, time, false, make_archive_test_layer(time, 0)});
  record_for(100ms);
  const std::string log = *primary.disk.files.begin()->second;
  ASSERT_EQ(parse_spool_log({stage, 0}, log).frames.size(), 7U);
  for (std::size_t index = 0; index < log.size(); ++index) {
    std::string damaged_log = log;
    damaged_log[index] ^= 0x10;
    const Segment segment = parse_spool_log({stage, 0}, damaged_log);
    // The record of the partial frame also holds the next frame.
    ASSERT_GE(segment.frames.size(), segment.is_off_air(time) ? 6U : 5U) << index;
    for (const ArchivedFrame& frame : segment.frames)
      ASSERT_EQ(segment.is_off_air(get_capture_time(frame)), get_capture_time(frame) == time);
  }
}

TEST_F(SpoolTest, RemovalOfALostPrimaryCommitsTheStandbysFrames) {
  stop_archive();
  end_capture();
  stop_encoder(primary);
  start_archive();
  clock.advance_by(20s);
  std::erase_if(membership.nodes,
                [&](const NodeRecord& node) { return node.name == primary.name; });
  broadcast_membership();
  clock.advance_by(6s);
  ASSERT_EQ(reports.size(), 1U);
  EXPECT_EQ(reports[0].frames.size(), 10U);
}

TEST_F(SpoolTest, DropsTheOldestSegmentsOverItsDuration) {
  for (Encoder* encoder : {&primary, &standby}) start_encoder(*encoder, {.max_duration = 10s});
  stop_archive();
  record_for(14s);
  end_capture();
  clock.advance_by(1s);
  EXPECT_EQ(count_spool_files(primary), 10U);
  EXPECT_EQ(primary.spool->get_status().dropped_segment_count, 5U);
  start_archive();
  clock.advance_by(6s);
  EXPECT_EQ(count_complete_reports(), 10U);
  EXPECT_EQ(list_segments()->at(0).key.interval_index, 5U);
}

TEST_F(SpoolTest, DroppedSecondsStayAGapAfterARestart) {
  for (Encoder* encoder : {&primary, &standby}) start_encoder(*encoder, {.max_duration = 10s});
  membership.stages[0].state = StageState::Ended;
  append_stage_command(membership.stages[0], StageState::Live, ClusterTime(1ms));
  stop_archive();
  record_for(14s);
  end_capture();
  clock.advance_by(1s);
  for (Encoder* encoder : {&primary, &standby}) start_encoder(*encoder);
  start_archive();
  clock.advance_by(15s);
  EXPECT_TRUE(*list_shows() == (std::vector<Show>{{stage, 0, 14}}));
}

TEST_F(SpoolTest, ADroppedStartOfAnInitialLiveStateIsAGap) {
  for (Encoder* encoder : {&primary, &standby}) start_encoder(*encoder, {.max_duration = 10s});
  stop_archive();
  record_for(14s);
  end_capture();
  clock.advance_by(1s);
  for (Encoder* encoder : {&primary, &standby}) start_encoder(*encoder);
  start_archive();
  clock.advance_by(15s);
  EXPECT_TRUE(*list_shows() == (std::vector<Show>{{stage, 0, 14}}));
  EXPECT_EQ(nodes[0].service->count_missing_intervals(stage), 5U);
}

TEST_F(SpoolTest, ADroppedStartStaysAGapAfterTheEncodersAreRemoved) {
  for (Encoder* encoder : {&primary, &standby}) start_encoder(*encoder, {.max_duration = 10s});
  stop_archive();
  record_for(14s);
  end_capture();
  clock.advance_by(1s);
  start_archive();
  clock.advance_by(15s);
  ASSERT_EQ(nodes[0].service->count_missing_intervals(stage), 5U);

  for (Encoder* encoder : {&primary, &standby}) stop_encoder(*encoder);
  std::erase_if(membership.nodes,
                [](const NodeRecord& node) { return node.role == Role::Encoder; });
  broadcast_membership();
  clock.advance_by(5s);
  EXPECT_EQ(nodes[0].service->count_missing_intervals(stage), 5U);
}

// One encoder's denial suffices for such a start, whose time is exact.
TEST_F(SpoolTest, AShortDroppedStartStaysAGapAfterTheEncodersLoseTheirDisks) {
  for (Encoder* encoder : {&primary, &standby}) start_encoder(*encoder, {.max_duration = 10s});
  membership.stages[0].state = StageState::Ended;
  append_stage_command(membership.stages[0], StageState::Live, ClusterTime(1ms));
  stop_archive();
  record_for(11s);
  end_capture();
  clock.advance_by(1s);
  start_archive();
  clock.advance_by(15s);
  ASSERT_EQ(nodes[0].service->count_missing_intervals(stage), 2U);

  for (Encoder* encoder : {&primary, &standby}) {
    stop_encoder(*encoder);
    encoder->disk.files.clear();
    start_encoder(*encoder);
  }
  clock.advance_by(10s);
  EXPECT_EQ(nodes[0].service->count_missing_intervals(stage), 2U);
}

TEST_F(SpoolTest, AnEstimatedEndIsAGapUntilTheEncodersReturn) {
  record_for(5s);
  stop_archive();
  record_for(9s);
  end_capture();
  clock.advance_by(1s);
  for (Encoder* encoder : {&primary, &standby}) stop_encoder(*encoder);
  append_stage_command(membership.stages[0], StageState::Ended, ClusterTime(1us),
                       TimeSource::WallClock);
  start_archive();
  clock.advance_by(10s);
  EXPECT_GT(nodes[0].service->count_missing_intervals(stage), 0U);

  for (Encoder* encoder : {&primary, &standby}) start_encoder(*encoder);
  for (Node& node : nodes) node.service->record_time({}, get_cluster_time());
  clock.advance_by(15s);
  EXPECT_TRUE(*list_shows() == (std::vector<Show>{{stage, 0, 14}}));
  EXPECT_EQ(nodes[0].service->count_missing_intervals(stage), 0U);
}

TEST_F(SpoolTest, AnEndIsDatedBackToWhenANodeWithoutTheClusterTimeKnewIt) {
  for (const auto& [run_start_time, expected_time] : {std::pair(0s, 70s), {90s, 90s}}) {
    const StageCommandId id = append_stage_command(membership.stages[0], StageState::Ended,
                                                   ClusterTime(1us), TimeSource::WallClock);
    ArchiveService& service = *nodes[0].service;
    service.set_membership(membership);
    service.record_time(TimePoint(10s), std::nullopt);
    service.record_time(TimePoint(20s), std::nullopt);
    service.record_time(TimePoint(40s), ClusterTime(100s), ClusterTime(run_start_time));
    clock.advance_by(2s);
    const auto events = clock.wait_for_callback<Result<std::vector<ShowEvent>>>(
        [&](auto callback) { client.list_events(stage, callback); });
    const std::string stamp = serialize_fields(StageStamp{id, ClusterTime(expected_time)});
    EXPECT_EQ(std::ranges::count(*events, stamp, &ShowEvent::body), 1) << run_start_time.count();
  }
}

TEST_F(SpoolTest, SecondsThatAFullDiskRefusedStayAGapAfterACrash) {
  primary.disk.is_full = standby.disk.is_full = true;
  membership.stages[0].state = StageState::Ended;
  append_stage_command(membership.stages[0], StageState::Live, ClusterTime(1ms));
  stop_archive();
  record_for(10s);
  for (Encoder* encoder : {&primary, &standby}) start_encoder(*encoder);
  record_for(4s);
  end_capture();
  start_archive();
  clock.advance_by(15s);
  EXPECT_TRUE(*list_shows() == (std::vector<Show>{{stage, 0, 14}}));
}

TEST_F(SpoolTest, KeepsSegmentsInBoundedMemoryWhileItsDiskFails) {
  for (Encoder* encoder : {&primary, &standby})
    start_encoder(*encoder, {.max_memory_size = 90'000});
  primary.disk.is_full = standby.disk.is_stalled = true;
  stop_archive();
  record_for(19s);
  end_capture();
  clock.advance_by(1s);
  EXPECT_FALSE(primary.spool->get_status().write_status);
  EXPECT_EQ(primary.spool->get_status().dropped_segment_count, 15U);
  start_archive();
  clock.advance_by(6s);
  EXPECT_EQ(count_complete_reports(), 5U);
  standby.disk.is_stalled = false;
  clock.advance_by(3s);
  expect_empty_spools();
}

TEST_F(SpoolTest, ADamagedFileCostsOnlyTheFineLayersOfItsInterval) {
  stop_archive();
  record_for(5s);
  end_capture();
  SharedContents& contents = primary.disk.files.begin()->second;
  contents = std::make_shared<std::string>(contents->substr(1));
  start_archive();
  clock.advance_by(10s);
  EXPECT_EQ(reports.size(), recorded_count);
  EXPECT_EQ(count_complete_reports(), recorded_count - 1);
  expect_empty_spools();
}

TEST_F(SpoolTest, ReportsTheSizeOfAnEarlierRunsSegments) {
  stop_archive();
  record_for(20800ms);
  std::uint64_t stored_size = 0;
  for (const auto& [path, contents] : primary.disk.files)
    stored_size += path.starts_with("spool/") && !path.ends_with(".log") ? contents->size() : 0;
  ASSERT_GT(stored_size, 0U);
  stop_encoder(primary);
  start_encoder(primary);
  clock.advance_by(1s);
  EXPECT_GE(primary.spool->get_status().stored_size, stored_size);
}

TEST_F(SpoolTest, ReportsItsUsageBeforeItDropsASegment) {
  start_encoder(primary, {.max_duration = 10s});
  stop_archive();
  record_for(5800ms);
  EXPECT_DOUBLE_EQ(primary.spool->get_status().usage_ratio, 0.5);
  SpoolStatus status = standby.spool->get_status();
  status.add_disk_limit(status.stored_size / 3);
  EXPECT_NEAR(status.usage_ratio, 0.75, 0.001);
}

TEST_F(SpoolTest, SlowOutageDropsNothingWhileTheDiskHasRoom) {
  stop_encoder(standby);
  stop_archive();
  record_for(15min + 5s);
  EXPECT_EQ(primary.spool->get_status().dropped_segment_count, 0U);
}

TEST_F(SpoolTest, APowerLossOfEveryMachineCostsOnlyTheNewestFrame) {
  record_for(2950ms);
  stop_archive();
  record_for(1s);
  for (Encoder* encoder : {&primary, &standby}) {
    stop_encoder(*encoder);
    encoder->disk.drop_unsynced_appends();
  }
  end_capture();
  for (Encoder* encoder : {&primary, &standby}) start_encoder(*encoder);
  start_archive();
  clock.advance_by(12s);
  EXPECT_EQ(count_complete_reports(), 3U);
  const auto report = std::ranges::find(reports, SegmentKey{stage, 3}, &SegmentRecord::key);
  ASSERT_NE(report, reports.end());
  EXPECT_EQ(report->count_layers(), 27U);
}

TEST_F(SpoolTest, KeepsTheLogOfAnEarlierRunThroughADiskStall) {
  stop_archive();
  record_for(550ms);
  start_encoder(primary);
  primary.disk.is_stalled = true;
  end_capture();
  clock.advance_by(1s);
  primary.disk.is_stalled = false;
  start_archive();
  clock.advance_by(10s);
  EXPECT_EQ(count_complete_reports(), 1U);
}

TEST_F(SpoolTest, SlowReturnOfThePrimaryLosesNoLayer) {
  stop_archive();
  end_capture();
  stop_encoder(primary);
  start_archive();
  clock.advance_by(10min + 20s);
  start_encoder(primary);
  clock.advance_by(10s);
  EXPECT_EQ(count_complete_reports(), 1U);
}

// The holders have recorded interval 0 from the standby, and only the primary has its fine layers.
class SupplementTest : public SpoolTest {
 protected:
  void report_base_layer() {
    clock.advance_by(950ms);
    SegmentCutter cutter(stage);
    for (ClusterTime time; time < ClusterTime(1s); time += test_frame_interval) {
      cutter.add_layer(make_archive_test_layer(time, 0, standby.stream_id));
      for (const AudioPacket& packet : make_test_audio(time)) cutter.add_audio(packet);
    }
    const Segment segment = cutter.cut_segments(0).at(0);
    reported_record = serialize_segment(segment).record;
    for (Node& node : nodes) node.service->add_segment(segment);
    clock.advance_by(3s);
    ASSERT_EQ(std::ranges::count(reports, reported_record), 1);
  }

  void report_without_primary() {
    servers.erase(primary.name);
    report_base_layer();
  }

  void reconnect_primary() {
    servers[primary.name] = std::bind_front(&Spool::handle_request, &*primary.spool);
    end_capture();
    clock.advance_by(8s);
  }

  std::vector<SegmentId> list_supplements(int number = 1) {
    return *clock.wait_for_callback<Result<std::vector<SegmentId>>>([&](auto callback) {
      client.list_segments({get_supplement_stage(stage, number), 0}, callback);
    });
  }

  Segment read_segment(const SegmentId& id) {
    return *clock.wait_for_callback<Result<Segment>>(
        [&](auto callback) { client.read_segment(id, callback); });
  }

  void expect_every_layer_and_an_unchanged_report() {
    EXPECT_EQ(std::ranges::count(reports, reported_record.key, &SegmentRecord::key), 1);
    EXPECT_TRUE(list_segments()->at(0) == reported_record.get_id());
    const std::vector<SegmentId> ids = list_supplements();
    ASSERT_EQ(ids.size(), 1U);
    const Segment merged =
        merge_supplement(read_segment(reported_record.get_id()), read_segment(ids[0]));
    EXPECT_TRUE(serialize_segment(merged).record ==
                serialize_segment(cut_test_segments({stage, 0})[0]).record);
  }

  SegmentRecord reported_record;
};

// The archive cannot tell this primary from a lost one, which must not stop the reports.
TEST_F(SupplementTest, ACutOffPrimaryLosesNoLayerOfASecondThatTheHoldersRecorded) {
  report_without_primary();
  reconnect_primary();
  expect_every_layer_and_an_unchanged_report();
  EXPECT_TRUE(list_supplements(2).empty());
  EXPECT_EQ(list_shows()->size(), 1U);
  for (const SegmentRecord& report : reports) EXPECT_EQ(report.key.stage, stage);
  expect_empty_spools();
}

TEST_F(SupplementTest, TheReportHasTheLayersOfACutOffPrimary) {
  report_without_primary();
  reconnect_primary();
  const Segment reported = read_segment(list_segments()->at(0));
  EXPECT_GE(std::ssize(reported.frames.at(0)), 1);
  VOXCAST_EXPECT_FAILURE(
      "L5", [&] { EXPECT_EQ(std::ssize(reported.frames.at(0)), primary.layer_count); });
}

TEST_F(SupplementTest, APrimaryThatMissesOnlyTheSurveyIsNotReleased) {
  servers[primary.name] = [this](TimePoint now, const HttpRequest& request,
                                 const HttpResponder& respond) {
    if (request.target != spool_routes::find_segment)
      primary.spool->handle_request(now, request, respond);
  };
  report_base_layer();
  reconnect_primary();
  expect_every_layer_and_an_unchanged_report();
}

TEST_F(SupplementTest, SurvivesALossOfEtcdAndOfEachDiskInTurn) {
  report_without_primary();
  reconnect_primary();
  for (Node& node : nodes) {
    stop_archive();
    store.entries.clear();
    node.disk.files.clear();
    start_archive();
    clock.advance_by(8s);
  }
  expect_every_layer_and_an_unchanged_report();
}

TEST_F(SupplementTest, IsDeletedWithItsShowOnANodeThatMissedTheDeletion) {
  report_without_primary();
  reconnect_primary();
  ASSERT_EQ(list_supplements().size(), 1U);
  stop_node(nodes[2]);
  ASSERT_EQ(request_status(Role::Operator, archive_routes::delete_show,
                           serialize_fields(Show{stage, 0, 9})),
            200);
  start_node(nodes[2]);
  clock.advance_by(8s);
  for (const Node& node : nodes) {
    for (const auto& [path, contents] : node.disk.files)
      EXPECT_FALSE(path.ends_with(".vxs")) << path;
  }
  for (const auto& [key, value] : store.entries)
    EXPECT_EQ(key.find("/segments/"), std::string::npos) << key;
}

TEST(Supplement, AMergeCutsNoReportedFrameOffItsReference) {
  const Segment segment = cut_test_segments({"main", 0}, ClusterTime(300ms))[0];
  Segment supplement{.key = segment.key};
  for (ClusterTime time; time < ClusterTime(500ms); time += test_frame_interval) {
    ArchivedFrame& frame = supplement.frames.emplace_back();
    for (int index = 0; index < 3; ++index)
      frame.push_back(make_archive_test_layer(time, index, 2));
  }
  EXPECT_EQ(summarize_segment(merge_supplement(segment, supplement)).record.count_layers(), 30U);
}

TEST_F(SpoolTest, RestartedArchiveNodesWaitForAnUnassignedEncoder) {
  membership.nodes.push_back({.name = "third", .role = Role::Encoder, .address = {"third"}});
  const auto is_unassigned = [&](const NodeRecord& node) {
    return node.role == Role::Encoder && compute_assigned_stages(membership, node.name).empty();
  };
  const NodeName unassigned_name = std::ranges::find_if(membership.nodes, is_unassigned)->name;
  stop_archive();
  end_capture();
  Spool* const spool = &*primary.spool;
  for (const char* name : {"primary", "standby", "third"})
    servers[name] = std::bind_front(&Spool::handle_request, &*standby.spool);
  servers.erase(unassigned_name);
  start_archive();
  clock.advance_by(10s);
  servers[unassigned_name] = std::bind_front(&Spool::handle_request, spool);
  clock.advance_by(10s);
  EXPECT_EQ(count_complete_reports(), 1U);
}

TEST_F(SpoolTest, AReadThatOutlastsTheFirstTimeoutLosesNoLayer) {
  stop_archive();
  end_capture();
  servers[primary.name] = [this](TimePoint, const HttpRequest& request,
                                 const HttpResponder& respond) {
    clock.run_after(request.target == spool_routes::read_segment ? 25s : 0s,
                    [=, this] { primary.spool->handle_request(clock.now, request, respond); });
  };
  start_archive();
  clock.advance_by(80s);
  EXPECT_EQ(count_complete_reports(), 1U);
}

TEST_F(SpoolTest, SlowUnreadableFileIsDroppedAfterTenMinutes) {
  stop_archive();
  end_capture();
  clock.advance_by(2s);
  primary.disk.unreadable_paths.insert(primary.disk.files.begin()->first);
  start_archive();
  clock.advance_by(9min);
  EXPECT_TRUE(reports.empty());
  clock.advance_by(2min);
  EXPECT_EQ(reports.size(), 1U);
  EXPECT_EQ(primary.spool->get_status().dropped_segment_count, 1U);
}

TEST_F(SpoolTest, DropsTheOldestSegmentOfAnyStageOverItsMemory) {
  stop_archive();
  end_capture();
  primary.disk.is_full = true;
  start_encoder(primary, {.max_memory_size = 200});
  primary.disk.files.clear();
  // Each frame has 20 bytes. Stage "a" fills the memory before stage "b" starts.
  for (int index = 0; index < 15; ++index) {
    const ClusterTime time = get_cluster_time();
    primary.spool->record_media(
        clock.now, {index < 10 ? "a" : "b", time, true, make_archive_test_layer(time, 0)});
    clock.advance_by(1s);
  }
  clock.advance_by(1s);
  EXPECT_EQ(primary.spool->get_status().stage_segment_counts,
            (std::map<StageName, std::size_t>{{"a", 5}, {"b", 5}}));
}

TEST_F(SpoolTest, ABackfillIsNoLiveReport) {
  record_for(3500ms);
  const TimePoint report_time = primary.spool->get_live_report_time(stage);
  EXPECT_GT(report_time, clock.now - 1s);
  stop_archive();
  end_capture();
  start_archive();
  clock.advance_by(10s);
  EXPECT_EQ(count_complete_reports(), 4U);
  EXPECT_EQ(primary.spool->get_live_report_time(stage), report_time);
}

TEST_F(SpoolTest, DoesNotBackfillADeletedShow) {
  record_for(1500ms);
  stop_archive();
  record_for(5s);
  end_capture();
  clock.advance_by(1s);
  for (Encoder* encoder : {&primary, &standby}) stop_encoder(*encoder);
  start_archive();
  ASSERT_EQ(request_status(Role::Operator, archive_routes::delete_show,
                           serialize_fields(Show{stage, 0, 9})),
            200);
  for (Encoder* encoder : {&primary, &standby}) start_encoder(*encoder);
  clock.advance_by(8s);
  EXPECT_EQ(reports.size(), 1U);
  expect_empty_spools();
}

}  // namespace
}  // namespace voxcast::testing_services
