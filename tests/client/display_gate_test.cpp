#include "client/display_gate.h"

#include <gtest/gtest.h>

#include "client/test_frames.h"
#include "core/random.h"

namespace voxcast {
namespace {

constexpr TimePoint now(100ms);

TEST(DisplayGateTest, HoldsAFrameUntilItsPlayoutTimeAndShowsItOnce) {
  DisplayGate gate;
  ASSERT_TRUE(gate.add_frame(now, make_key_frame(50ms)));
  EXPECT_EQ(gate.get_next_playout_time(), TimePoint(150ms));
  EXPECT_FALSE(gate.select_frame(TimePoint(149ms)));
  EXPECT_TRUE(gate.select_frame(TimePoint(150ms)));
  EXPECT_FALSE(gate.select_frame(TimePoint(151ms)));
}

TEST(DisplayGateTest, SkipsToTheNewestDueFrame) {
  DisplayGate gate;
  for (const Duration time : {0ms, 33ms, 66ms}) gate.add_frame(now, make_key_frame(time));
  EXPECT_EQ(gate.select_frame(TimePoint(140ms)).value().frame_id.capture_time, ClusterTime(33ms));
  EXPECT_FALSE(gate.is_pending(ClusterTime(0ms)));
  EXPECT_TRUE(gate.is_pending(ClusterTime(66ms)));
}

TEST(DisplayGateTest, KeepsAHiddenFrameOnlyAsAReference) {
  DisplayGate gate;
  ScheduledFrame hidden = make_key_frame(0ms);
  hidden.playout_time = TimePoint(2 * max_frame_age);
  EXPECT_FALSE(gate.add_frame(now, hidden));
  EXPECT_TRUE(gate.add_frame(now, make_delta_frame(33ms, 0ms)));
}

FrameUnits make_tiled_frame(Duration time, std::vector<std::pair<StreamId, Form>> tiles) {
  FrameUnits frame{.frame_id = {1, ClusterTime(time)}, .units = {{}}};
  for (const auto& [stream_id, form] : tiles) {
    frame.tiles.push_back(
        {{stream_id, ClusterTime(time)},
         ClusterTime(time - 33ms),
         {{}, {.layer_index = 1, .form = form, .reference_slices = form == Form::Delta}}});
  }
  return frame;
}

TEST(DisplayGateTest, RejectsAFrameWithATileWhoseChainIsBroken) {
  TileReferenceChain chain;
  EXPECT_TRUE(chain.extend_chains(make_tiled_frame(0ms, {{5, Form::Key}, {6, Form::Key}})));
  EXPECT_TRUE(chain.extend_chains(make_tiled_frame(33ms, {{6, Form::Delta}})));
  EXPECT_FALSE(chain.extend_chains(make_tiled_frame(66ms, {{5, Form::Delta}, {6, Form::Delta}})));
  EXPECT_FALSE(chain.extend_chains(make_tiled_frame(99ms, {{5, Form::Delta}, {6, Form::Delta}})));
  EXPECT_TRUE(chain.extend_chains(make_tiled_frame(132ms, {{5, Form::Key}, {6, Form::Delta}})));
  ScheduledFrame frame = make_key_frame(50ms);
  frame.has_tile_references = false;
  EXPECT_FALSE(DisplayGate().add_frame(now, frame));
}

TEST(DisplayGateTest, AFrameHasItsTopLayerCompletelyOnlyIfEveryTileHasIt) {
  FrameUnits frame = make_tiled_frame(0ms, {{5, Form::Key}, {6, Form::Key}});
  EXPECT_EQ(describe_frame(frame).complete_layer_count, 2);
  frame.tiles[1].units.push_back({.layer_index = 2});
  EXPECT_EQ(describe_frame(frame).layer_count, 3);
  EXPECT_EQ(describe_frame(frame).complete_layer_count, 2);
}

TEST(DisplayGateTest, RejectsAWholeChainAfterAMissingReference) {
  DisplayGate gate;
  EXPECT_TRUE(gate.add_frame(now, make_key_frame(0ms)));
  EXPECT_TRUE(gate.add_frame(now, make_delta_frame(10ms, 0ms)));
  EXPECT_FALSE(gate.add_frame(now, make_delta_frame(30ms, 20ms)));
  EXPECT_FALSE(gate.add_frame(now, make_delta_frame(40ms, 30ms)));
  EXPECT_TRUE(gate.add_frame(now, make_key_frame(50ms)));
}

TEST(DisplayGateTest, RejectsAReferenceToAnotherStreamOrToAMissingSlice) {
  ScheduledFrame other_stream = make_delta_frame(33ms, 0ms);
  other_stream.frame_id.stream_id = 2;
  ScheduledFrame missing_slice = make_delta_frame(10ms, 0ms);
  missing_slice.reference_slices[1] = 0b100;
  for (const ScheduledFrame& frame : {other_stream, missing_slice}) {
    DisplayGate gate;
    gate.add_frame(now, make_key_frame(0ms));
    EXPECT_FALSE(gate.add_frame(now, frame));
  }
}

TEST(DisplayGateTest, RejectsAnotherEncodersCopyOfTheSameCapture) {
  DisplayGate gate;
  gate.add_frame(now, make_key_frame(0ms));
  for (const Duration capture_time : {3ms, 33ms}) {
    ScheduledFrame frame = make_key_frame(capture_time);
    frame.frame_id.stream_id = 2;
    EXPECT_EQ(gate.add_frame(now, frame), capture_time == 33ms);
  }
}

TEST(DisplayGateTest, LateFrameStillServesAsAReference) {
  DisplayGate gate;
  EXPECT_FALSE(gate.add_frame(TimePoint(401ms), make_key_frame(0ms)));
  EXPECT_TRUE(gate.add_frame(TimePoint(402ms), make_delta_frame(33ms, 0ms)));
}

TEST(DisplayGateTest, DropsFramesThatExpiredDuringSleep) {
  DisplayGate gate;
  for (Duration time = 0ms; time < 20ms; time += 1ms) gate.add_frame(now, make_key_frame(time));
  EXPECT_FALSE(DisplayGate(gate).select_frame(TimePoint(1h)));
  EXPECT_TRUE(gate.add_frame(TimePoint(1h), make_key_frame(1h - 50ms)));
}

TEST(DisplayGateTest, FutureTimestampDoesNotBlockLaterFrames) {
  DisplayGate gate;
  EXPECT_FALSE(gate.add_frame(now, make_key_frame(1h)));
  EXPECT_TRUE(gate.add_frame(now, make_key_frame(0ms)));
}

TEST(DisplayGateTest, KeepsOrderAndDeadlineForAnyInputWithinTheClockError) {
  Random random(7);
  DisplayGate gate;
  ClusterTime displayed_time = ClusterTime::min();
  int displayed_count = 0;
  for (Duration time = 0s; time < 200s; time += from_milliseconds(random.draw_exponential(20))) {
    ScheduledFrame frame = make_key_frame(time - from_milliseconds(random.draw_uniform(250, 500)));
    frame.clock_error = 60ms;
    frame.local_capture_time += from_milliseconds(random.draw_uniform(-60, 60));
    frame.playout_time = TimePoint(time + from_milliseconds(random.draw_uniform(-50, 200)));
    gate.add_frame(TimePoint(time), frame);
    if (const auto selected = gate.select_frame(TimePoint(time))) {
      ASSERT_GT(selected->frame_id.capture_time, displayed_time);
      displayed_time = selected->frame_id.capture_time;
      ASSERT_LE(ClusterTime(time) - displayed_time, max_frame_age);
      ++displayed_count;
    }
  }
  EXPECT_GT(displayed_count, 500);
}

TEST(DisplayGateTest, ShowsTheLatestReadyFrameToADriverThatSelectsOneRefreshAhead) {
  const TimePoint ready_time(get_max_ready_age(0us));
  DisplayGate gate;
  ASSERT_TRUE(gate.add_frame(ready_time, make_key_frame(0ms)));
  EXPECT_FALSE(
      DisplayGate(gate).select_frame(TimePoint(399ms) - max_refresh_wait, max_refresh_wait));
  EXPECT_TRUE(gate.select_frame(ready_time + max_refresh_wait, max_refresh_wait));
}

TEST(DisplayGateTest, CountsTheDisplayLeadOnceAgainstTheDeadline) {
  DisplayGate gate;
  ASSERT_TRUE(gate.add_frame(now, make_key_frame(0ms)));
  for (const auto& [display_lead, deadline] :
       {std::pair(0ms, 384ms), {11ms, 384ms}, {17ms, 381ms}, {45ms, 353ms}}) {
    EXPECT_TRUE(DisplayGate(gate).select_frame(TimePoint(deadline), display_lead));
    EXPECT_FALSE(DisplayGate(gate).select_frame(TimePoint(deadline + 1us), display_lead));
  }
}

}  // namespace
}  // namespace voxcast
