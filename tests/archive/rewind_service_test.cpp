#include "archive/rewind/rewind_service.h"

#include "archive/archive_routes.h"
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
    const auto bytes =
        call_as_relay(rewind_routes::read_part, serialize_fields(PartKey{stage, {index}, ranges}));
    VOXCAST_RETURN_IF_ERROR(bytes);
    return parse_head(as_byte_span(*bytes), index);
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
    EXPECT_TRUE(
        call_as_relay(rewind_routes::read_part,
                      serialize_fields(PartKey{
                          stage, {index, part_index}, timeline.list_segment_ranges(index)})));
  }
  EXPECT_EQ(nodes[0].service->get_status().rewind_read_count, 1);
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
