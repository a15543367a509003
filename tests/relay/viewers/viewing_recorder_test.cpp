#include "relay/viewers/viewing_recorder.h"

#include "relay/access_fixture.h"

namespace voxcast {
namespace {

class ViewingRecorderTest : public AccessFixture {
 protected:
  void SetUp() override {
    membership.stages.push_back({.name = "side"});
    handle_viewing_snapshot = [this](const ViewingSnapshot& snapshot) {
      const std::string bytes = snapshot.ended_records + snapshot.open_records;
      for (ByteReader reader(as_byte_span(bytes)); reader.get_remaining_size() > 0;) {
        ViewingRecord record;
        FieldCodec<ViewingRecord>::read_field(reader, record);
        ASSERT_FALSE(reader.has_failed());
        ASSERT_GT(record.version, records[record.sequence_number].version);
        records[record.sequence_number] = record;
      }
    };
    start_cluster(1, 1);
  }

  void send_totals(TestViewer& viewer, std::uint32_t epoch, std::uint64_t second_count) {
    viewer.send_message(PlaybackReport{
        .summary = {epoch,
                    {.watched_second_count = second_count, .good_second_count = second_count}}});
    network.run_for(10ms);
  }
  void wait_for_snapshot() { network.run_for(ViewingSnapshot::interval + 200ms); }
  std::uint64_t sum_sent_size() const {
    std::uint64_t size = 0;
    for (const auto& [number, record] : records) size += record.sent_size;
    return size;
  }

  std::map<std::uint64_t, ViewingRecord> records;  // By sequence_number, which starts at 1.
};

TEST_F(ViewingRecorderTest, ARecordHasTheTicketTheTimesAndEveryByte) {
  const std::string ticket = issue_ticket();
  join_viewer("relay-0", {.is_standby = true, .ticket = issue_ticket()});
  TestViewer& viewer = join_viewer("relay-0", {.stage = "main", .ticket = ticket});
  const ClusterTime start_time = get_cluster_time();
  network.run_for(5s);
  EXPECT_EQ(records.at(1).end, ViewingEnd::None);
  EXPECT_GT(records.at(1).end_time, get_cluster_time() - ViewingSnapshot::interval - 300ms);
  viewer.close_connection();
  wait_for_snapshot();
  ASSERT_EQ(records.size(), 1U);
  const ViewingRecord& record = records.at(1);
  EXPECT_EQ(record.ticket_id, ticket);
  EXPECT_EQ(record.show.stage, "main");
  EXPECT_EQ(record.end, ViewingEnd::Left);
  EXPECT_NEAR(to_seconds(record.start_time - start_time), 0, 0.01);
  EXPECT_NEAR(to_seconds(record.end_time - start_time), 5, 0.2);
  // The relay's counter lacks the last 100 ms.
  const std::uint64_t counted_size = relays["relay-0"]->get_status().sessions.sent_size;
  EXPECT_GE(record.sent_size, counted_size);
  EXPECT_LT(record.sent_size, counted_size + counted_size / 20);
}

TEST_F(ViewingRecorderTest, LostRepeatedAndReorderedSummariesCountOnce) {
  TestViewer& viewer = add_viewer("relay-0");
  network.run_for(9s);
  for (const auto [epoch, count] : {std::pair{1, 1}, {1, 4}, {1, 4}, {1, 3}, {2, 2}, {1, 5}})
    send_totals(viewer, epoch, count);
  wait_for_snapshot();
  EXPECT_EQ(records.at(1).playback.good_second_count, 6U);
}

TEST_F(ViewingRecorderTest, AViewerCannotReportMoreSecondsThanHavePassed) {
  TestViewer& viewer = add_viewer("relay-0");
  network.run_for(3s);
  for (std::uint32_t epoch = 1; epoch < 20; ++epoch) send_totals(viewer, epoch, UINT64_MAX);
  wait_for_snapshot();
  EXPECT_EQ(records.at(1).playback.watched_second_count, 5U);
}

TEST_F(ViewingRecorderTest, AHoldContinuesTheRecordAndANewShowStartsAnother) {
  add_viewer("relay-0");
  for (const StageState state : {StageState::Hold, StageState::Live, StageState::Ended}) {
    network.run_for(1s);
    set_stage_state(state, "relay-0");
  }
  wait_for_snapshot();
  ASSERT_EQ(records.size(), 1U);
  EXPECT_EQ(records.at(1).end, ViewingEnd::ShowEnded);
  const ClusterTime show_time = set_stage_state(StageState::Live, "relay-0");
  wait_for_snapshot();
  ASSERT_EQ(records.size(), 2U);
  EXPECT_EQ(records.at(2).show.boundary_time, show_time);
  EXPECT_GT(records.at(2).sent_size, 0U);
}

TEST_F(ViewingRecorderTest, ATimeShiftedViewerOfAnEndedStageCountsForItsLastShow) {
  membership.stages[0].allows_rewind = true;
  const ClusterTime show_time = set_stage_state(StageState::Rehearsal, "relay-0");
  for (const StageState state : {StageState::Live, StageState::Ended}) {
    network.run_for(1s);
    set_stage_state(state, "relay-0");
  }
  network.run_for(1s);
  JoinRequest request{.stage = "main", .ticket = issue_ticket()};
  request.is_time_shifted = true;
  join_viewer("relay-0", request);
  wait_for_snapshot();
  ASSERT_EQ(records.size(), 1U);
  EXPECT_TRUE(records.at(1).is_time_shifted);
  EXPECT_EQ(records.at(1).show.boundary_time, show_time);
}

TEST_F(ViewingRecorderTest, OnlyTheFirstRefusalOfAViewerIsRecorded) {
  admission.max_viewer_count = 2;
  start_node("relay-0");
  network.run_for(3s);
  add_viewer("relay-0");
  const std::string ticket = issue_ticket();
  TestViewer& viewer = connect_peer("relay-0");
  for (int index = 0; index < 2; ++index)
    EXPECT_EQ(request_join(viewer, {.allows_redirect = true, .ticket = ticket}), JoinResult::Full);
  EXPECT_EQ(request_join(connect_peer("relay-0"), {.ticket = ticket}), JoinResult::Full);
  request_join(connect_peer("relay-0"), {.allows_redirect = true, .ticket = "forged"});
  wait_for_snapshot();
  ASSERT_EQ(records.size(), 2U);
  EXPECT_EQ(records.at(2).ticket_id, ticket);
  EXPECT_EQ(records.at(2).end, ViewingEnd::RefusedAsFull);
}

TEST_F(ViewingRecorderTest, RapidSwitchesMakeFewRecordsAndLoseNoByte) {
  TestViewer& viewer = add_viewer("relay-0");
  for (int index = 0; index < 60; ++index) {
    request_join(viewer, {.stage = index % 2 == 0 ? "side" : "main", .is_standby = index == 30});
    network.run_for(30ms);
  }
  wait_for_snapshot();
  viewer.close_connection();
  wait_for_snapshot();
  // One for each stage and snapshot, of which the switches overlap up to three.
  EXPECT_LE(records.size(), 6U);
  EXPECT_GE(sum_sent_size(), relays["relay-0"]->get_status().sessions.sent_size);
}

TEST_F(ViewingRecorderTest, ADisplacedViewersRecordNamesTheCause) {
  const std::string ticket = issue_ticket();
  join_viewer("relay-0", {.ticket = ticket});
  join_viewer("relay-0", {.ticket = ticket});
  network.run_for(12s);
  EXPECT_EQ(records.at(1).end, ViewingEnd::TicketInUse);
  EXPECT_EQ(records.at(2).end, ViewingEnd::None);
  EXPECT_NE(records.at(1).viewer_id, records.at(2).viewer_id);
}

}  // namespace
}  // namespace voxcast
