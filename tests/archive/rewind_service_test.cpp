#include "archive/rewind/rewind_service.h"

#include "archive/archive_routes.h"
#include "archive/rewind/playable_show.h"
#include "archive/stage_history_fixture.h"
#include "protocol/field_serialization.h"

namespace voxcast::testing_services {
namespace {

class RewindServiceTest : public StageHistoryTest {
 protected:
  RewindServiceTest() {
    membership.stages[0].allows_rewind = true;
    broadcast_membership();
  }

  Result<std::string> call_as_relay(const char* target, const std::string& body) {
    VirtualHttpClient relay(clock, servers, Role::Relay, "relay");
    const auto response = clock.wait_for_callback<Result<HttpResponse>>([&](auto callback) {
      relay.send_request({"a"}, Role::Archive, {.target = target, .body = body}, 1s, callback);
    });
    if (response->status == 200) return response->body;
    return make_error(ErrorCode::Unavailable, response->body);
  }

  ShowTimeline fetch_timeline() {
    clock.advance_by(max_timeline_age + 100ms);
    return *parse_timeline(
        as_byte_span(*call_as_relay(rewind_routes::read_timeline, serialize_fields(stage))));
  }

  Result<SegmentHead> fetch_head(SegmentIndex index, const std::vector<TimeRange>& ranges) {
    const auto list = call_as_relay(rewind_routes::read_parts,
                                    serialize_fields(PartsQuery{{stage, {index}, ranges}, {0}}));
    VOXCAST_RETURN_IF_ERROR(list);
    return parse_head(as_byte_span(parse_part_list(*list, 1).value().front()), index);
  }

  Result<std::string> fetch_parts(const ShowTimeline& timeline, SegmentIndex index,
                                  std::vector<std::uint32_t> part_indexes) {
    return call_as_relay(
        rewind_routes::read_parts,
        serialize_fields(PartsQuery{{stage, {index}, timeline.list_segment_ranges(index)},
                                    std::move(part_indexes)}));
  }

  SharedContents& get_segment_file(SegmentIndex index) {
    const SegmentId id = list_segments(index)->at(0);
    return nodes[0].disk.files.at(get_segment_path(id.key, id.hash));
  }
};

TEST_F(RewindServiceTest, OmitsAHoldFromTheTimelineAndFromItsSegments) {
  record_for(5450ms);
  const ClusterTime hold_time = get_cluster_time();
  set_state(StageState::Hold);
  record_for(3s);
  set_state(StageState::Live);
  record_for(4s);
  const ShowTimeline timeline = fetch_timeline();
  ASSERT_EQ(timeline.ranges.size(), 2);
  EXPECT_TRUE(timeline.is_growing);
  EXPECT_EQ(timeline.ranges[0].end_time, hold_time);
  EXPECT_GE(timeline.ranges[1].start_time, hold_time + 3s);

  const SegmentIndex index = get_segment_index(hold_time);
  const Result<SegmentHead> head = fetch_head(index, timeline.list_segment_ranges(index));
  ASSERT_TRUE(head) << head.error().message;
  EXPECT_GT(head->runs.at(0).frames.back().capture_time, hold_time - 2 * test_frame_interval);
  EXPECT_LT(head->runs.at(0).frames.back().capture_time, hold_time);
  EXPECT_LT(head->audio_packets.back().capture_time, hold_time);
  // A relay cannot widen the ranges.
  for (const SegmentIndex held_index : {index, index + 1})
    EXPECT_FALSE(fetch_head(held_index,
                            {{get_segment_start(held_index), get_segment_start(held_index + 1)}}));
}

TEST_F(RewindServiceTest, ServesOnlyTheLatestShowAlsoAfterItsEndOrDeletion) {
  record_for(5s);
  set_state(StageState::Ended);
  record_for(2s);
  const ShowTimeline first = fetch_timeline();
  ASSERT_EQ(first.ranges.size(), 1);
  EXPECT_FALSE(first.is_growing);

  set_state(StageState::Rehearsal);
  record_for(3s);
  EXPECT_TRUE(fetch_timeline().ranges.empty());
  const ClusterTime live_time = get_cluster_time();
  set_state(StageState::Live);
  record_for(5s);
  set_state(StageState::Ended);
  record_for(2s);
  const ShowTimeline second = fetch_timeline();
  ASSERT_EQ(second.ranges.size(), 1);
  EXPECT_GE(second.get_start_time(), live_time);
  const SegmentIndex index = get_segment_index(live_time) + 2;
  ASSERT_TRUE(fetch_head(index, second.list_segment_ranges(index)));

  const Show show =
      make_range(get_segment_index(live_time), get_segment_index(second.get_end_time()));
  ASSERT_EQ(request_status(Role::Operator, archive_routes::delete_show, serialize_fields(show)),
            200);
  EXPECT_TRUE(fetch_timeline().ranges.empty());
  EXPECT_FALSE(fetch_head(index, second.list_segment_ranges(index)));
}

TEST_F(RewindServiceTest, AHoldAfterTheEndStartsTheNextShow) {
  record_for(5s);
  for (const StageState state : {StageState::Hold, StageState::Ended}) {
    set_state(state);
    record_for(2s);
    EXPECT_EQ(fetch_timeline().ranges.size(), 1);
  }
  for (const StageState state : {StageState::Hold, StageState::Ended}) {
    set_state(state);
    record_for(2s);
    EXPECT_TRUE(fetch_timeline().ranges.empty());
  }
}

TEST_F(RewindServiceTest, OmitsThePreviousShowFromASecondThatBothShare) {
  record_for(5450ms);
  set_state(StageState::Ended);
  record_for(200ms);
  const ClusterTime live_time = get_cluster_time();
  set_state(StageState::Live);
  record_for(4s);
  const ShowTimeline timeline = fetch_timeline();
  ASSERT_FALSE(timeline.ranges.empty());
  const SegmentIndex index = get_segment_index(live_time);
  EXPECT_EQ(get_segment_index(timeline.get_start_time()), index);
  EXPECT_GE(timeline.get_start_time(), live_time);
  const Result<SegmentHead> head = fetch_head(index, timeline.list_segment_ranges(index));
  ASSERT_TRUE(head) << head.error().message;
  EXPECT_GE(head->runs.at(0).frames.front().capture_time, live_time);
  EXPECT_GE(head->audio_packets.front().capture_time, live_time);
}

TEST_F(RewindServiceTest, ReadsASegmentOnceForAllItsParts) {
  record_for(5s);
  const ShowTimeline timeline = fetch_timeline();
  const SegmentIndex index = get_segment_index(timeline.get_start_time()) + 1;
  for (const std::uint32_t part_index : {0U, get_part_index(0, 1), get_part_index(0, 2), 0U}) {
    const Result<std::string> list = fetch_parts(timeline, index, {part_index});
    ASSERT_TRUE(list);
    EXPECT_FALSE(parse_part_list(*list, 1).value().front().empty());
  }
  EXPECT_EQ(nodes[0].service->get_status().rewind_read_count, 1);
}

TEST_F(RewindServiceTest, AnswersWithThePartsThatAStaticExportHas) {
  record_for(5s);
  const ShowTimeline timeline = fetch_timeline();
  const SegmentIndex index = get_segment_index(timeline.get_start_time()) + 1;
  std::vector<std::uint32_t> part_indexes;
  std::vector<std::string_view> expected_parts;
  const PackedSegment exported =
      pack_on_air_media(*parse_segment(*get_segment_file(index)), timeline.ranges);
  ASSERT_GE(exported.size(), 3);
  for (const auto& [part_index, part] : exported) {
    part_indexes.push_back(part_index);
    expected_parts.emplace_back(part);
  }
  part_indexes.push_back(get_part_index(7, 1));
  expected_parts.emplace_back();
  EXPECT_EQ(*fetch_parts(timeline, index, part_indexes), serialize_part_list(expected_parts));
  EXPECT_FALSE(fetch_parts(timeline, index, {2, 2}));
}

TEST_F(RewindServiceTest, ServesNothingFromAFileThatHoldsAnotherSegment) {
  record_for(5s);
  const ShowTimeline timeline = fetch_timeline();
  const SegmentIndex index = get_segment_index(timeline.get_start_time()) + 1;
  const SharedContents other_contents = get_segment_file(index + 1);
  get_segment_file(index) = other_contents;
  EXPECT_FALSE(fetch_parts(timeline, index, {0}));
  EXPECT_TRUE(fetch_parts(timeline, index + 1, {0}));
}

TEST_F(RewindServiceTest, QueuedReadsStartWithHeadsAndFailAfterTheQueueTimeout) {
  constexpr std::size_t running_count = RewindService::max_concurrent_read_count;
  record_for(4 * running_count * 1s);
  const ShowTimeline timeline = fetch_timeline();
  SegmentIndex index = get_segment_index(timeline.get_start_time());
  VirtualHttpClient relay(clock, servers, Role::Relay, "relay");
  std::map<FetchPriority, std::vector<int>> statuses;
  const auto request_segments = [&](FetchPriority priority) {
    for (std::size_t count = 0; count < running_count; ++count) {
      ++index;
      const PartsQuery query{{stage, {index}, timeline.list_segment_ranges(index)}, {0}, priority};
      relay.send_request({"a"}, Role::Archive,
                         {.target = rewind_routes::read_parts, .body = serialize_fields(query)}, 5s,
                         [&statuses, priority](TimePoint, const Result<HttpResponse>& response) {
                           statuses[priority].push_back(response ? response->status : 0);
                         });
    }
    clock.advance_by(10ms);
  };
  jobs.duration = RewindService::queue_timeout * 2 / 3;
  for (const FetchPriority priority :
       {FetchPriority::MissedDetail, FetchPriority::DetailAhead, FetchPriority::HeadAhead})
    request_segments(priority);
  clock.advance_by(2s);
  EXPECT_EQ(statuses[FetchPriority::MissedDetail], std::vector(running_count, 200));
  EXPECT_EQ(statuses[FetchPriority::HeadAhead], std::vector(running_count, 200));
  EXPECT_EQ(statuses[FetchPriority::DetailAhead], std::vector(running_count, 503));
}

TEST_F(RewindServiceTest, ServesPartsWithoutEtcdOnlyForTheDurationOfALease) {
  record_for(5s);
  const ShowTimeline timeline = fetch_timeline();
  const SegmentIndex index = get_segment_index(timeline.get_start_time()) + 1;
  ASSERT_TRUE(fetch_parts(timeline, index, {0}));
  store.is_available = false;
  clock.advance_by(timeline_lease_duration / 2);
  EXPECT_TRUE(fetch_parts(timeline, index + 1, {0}));
  EXPECT_FALSE(call_as_relay(rewind_routes::read_timeline, serialize_fields(stage)));
  clock.advance_by(timeline_lease_duration / 2 + 100ms);
  EXPECT_FALSE(fetch_parts(timeline, index, {0}));
}

TEST_F(RewindServiceTest, GivesARelayNothingElse) {
  record_for(3s);
  EXPECT_EQ(request_status(Role::Relay, archive_routes::read_segment,
                           serialize_fields(list_segments()->at(0))),
            403);
  membership.stages[0].allows_rewind = false;
  broadcast_membership();
  EXPECT_EQ(request_status(Role::Relay, rewind_routes::read_timeline, serialize_fields(stage)),
            403);
}

}  // namespace
}  // namespace voxcast::testing_services
