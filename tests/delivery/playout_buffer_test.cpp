#include "delivery/playout_buffer.h"

#include <map>

#include <gtest/gtest.h>

#include "core/display_timing.h"
#include "delivery/test_media.h"

namespace voxcast {
namespace {

class PlayoutBufferTest : public testing::Test {
 protected:
  // Plays frames 0 to 59, with two layers each.
  PlayoutBufferTest() {
    playout.set_timing(test_start_time.time_since_epoch(), 5ms, 30ms);
    for (int frame_index = 0; frame_index < 60; ++frame_index) {
      add_layers(frame_index, {0, 1});
      decode_next_frame();
    }
  }

  void add_layers(int frame_index, std::initializer_list<std::uint8_t> layer_indexes,
                  StreamId stream_id = 1, Duration age = 60ms) {
    for (const std::uint8_t layer_index : layer_indexes) {
      const FrameUnit unit{.layer_index = layer_index,
                           .form = layer_index > 0 && frame_index > 0 ? Form::Delta : Form::Key,
                           .reference_slices = 1,
                           .point_count = 1000};
      playout.add_layer(TimePoint(frame_index * test_frame_interval + age),
                        {.frame_id = {stream_id, get_test_capture_time(frame_index)},
                         .reference_time = get_test_capture_time(frame_index - 1),
                         .layer_index = layer_index,
                         .is_last = layer_index == 1,
                         .units = {&unit, 1}});
    }
  }

  // Returns the count of units in the job.
  std::size_t decode_next_frame(bool has_succeeded = true) {
    const TimePoint now = playout.get_next_decode_time();
    const DecodeJob* job = now == no_timeout ? nullptr : playout.start_decode(now);
    if (job == nullptr) return 0;
    const std::size_t unit_count = job->frame.units.size();
    playout.finish_decode(now + 1ms, has_succeeded, 1ms);
    return unit_count;
  }

  PlayoutBuffer playout;
};

TEST_F(PlayoutBufferTest, WaitsLongerForAnIncompleteFrameThanForACompleteOne) {
  add_layers(60, {0});
  const TimePoint incomplete_time = playout.get_next_decode_time();
  add_layers(60, {1});
  EXPECT_LT(playout.get_next_decode_time(), incomplete_time - 30ms);
  EXPECT_EQ(decode_next_frame(), 2u);
  EXPECT_FALSE(playout.get_report().reduced_frame);
}

TEST_F(PlayoutBufferTest, WaitsForARepairOnlyWhileTheDisplayedFrameIsYoungEnough) {
  for (int frame_index = 60; frame_index < 400; ++frame_index) {
    add_layers(frame_index, {0, 1}, 1, 300ms);
    decode_next_frame();
  }
  add_layers(400, {0}, 1, 300ms);
  EXPECT_LE(playout.get_next_decode_time() + max_refresh_wait,
            TimePoint(399 * test_frame_interval + max_frame_age));
}

TEST_F(PlayoutBufferTest, TheLastBufferedFrameWaitsForAnOverdueSuccessor) {
  playout.set_min_playout_delay(160ms);
  for (int frame_index = 60; frame_index < 200; ++frame_index) {
    add_layers(frame_index, {0, 1});
    if (frame_index > 60) decode_next_frame();
  }
  const TimePoint playout_time(199 * test_frame_interval + *playout.get_playout_delay());
  EXPECT_GT(playout.get_next_decode_time(), playout_time + 35ms);
  EXPECT_LT(playout.get_next_decode_time(), playout_time + 49ms);
  add_layers(200, {0});
  EXPECT_LT(playout.get_next_decode_time(), playout_time - 10ms);
}

TEST_F(PlayoutBufferTest, AFrameWithAShortMarginDoesNotWaitForItsSuccessor) {
  add_layers(60, {0, 1});
  EXPECT_LT(playout.get_next_decode_time(),
            TimePoint(60 * test_frame_interval + *playout.get_playout_delay()));
}

TEST_F(PlayoutBufferTest, DecodesOneDisplayLeadBeforeTheFrameAppears) {
  constexpr Duration display_lead = 45ms;
  const Duration deadline_age = playout.get_report().deadline_age;
  playout.set_display_lead(display_lead);
  EXPECT_EQ(playout.get_report().deadline_age, deadline_age - display_lead);
  for (int frame_index = 60; frame_index < 300; ++frame_index) {
    add_layers(frame_index, {0, 1});
    decode_next_frame();
  }
  // The playout delay has grown, so repairs have as much time as before.
  EXPECT_LT(abs(playout.get_report().deadline_age - deadline_age), 2ms);
  add_layers(300, {0, 1});
  const TimePoint decode_time = playout.get_next_decode_time();
  EXPECT_GT(playout.start_decode(decode_time)->playout_time, decode_time + display_lead);
}

TEST_F(PlayoutBufferTest, DisplaysTheFirstFrameAfterAnInterruptionOnArrival) {
  add_layers(70, {0, 1}, 1, 5ms);
  const TimePoint arrival_time(70 * test_frame_interval + 5ms);
  ASSERT_GT(playout.get_playout_delay(), 75ms);
  const DecodeJob* job = playout.start_decode(arrival_time);
  ASSERT_NE(job, nullptr);
  EXPECT_EQ(job->playout_time, arrival_time);
}

TEST_F(PlayoutBufferTest, RaisesTheDelayWithinFourFramesOnALongerPath) {
  for (int frame_index = 60; frame_index < 64; ++frame_index) {
    EXPECT_LT(playout.get_playout_delay(), 150ms);
    add_layers(frame_index, {0, 1}, 1, 250ms);
  }
  EXPECT_EQ(playout.get_playout_delay(), 250ms);
}

TEST_F(PlayoutBufferTest, RaisesTheDelayForASkippedFrameThatArrivesLateButNotForADuplicate) {
  const Duration initial_delay = *playout.get_playout_delay();
  const auto play_frames = [&](int first_index) {
    for (int frame_index = first_index; frame_index < first_index + 40; ++frame_index) {
      add_layers(frame_index, {0, 1});
      decode_next_frame();
      if (frame_index == first_index + 1) add_layers(first_index - 1, {0}, 1, 170ms);
    }
  };
  play_frames(60);
  EXPECT_EQ(playout.get_playout_delay(), initial_delay);
  play_frames(101);
  EXPECT_GT(playout.get_playout_delay(), initial_delay + 30ms);
}

TEST_F(PlayoutBufferTest, OmitsAndReportsDeltasWhoseReferenceIsMissing) {
  add_layers(61, {0, 1});
  EXPECT_EQ(decode_next_frame(), 1u);
  EXPECT_EQ(playout.get_report().reduced_frame, (ReducedFrame{get_test_capture_time(61), 1}));
}

TEST_F(PlayoutBufferTest, DoesNotUseAFailedDecodeAsAReference) {
  add_layers(60, {0, 1});
  EXPECT_EQ(decode_next_frame(false), 2u);
  add_layers(61, {0, 1});
  EXPECT_EQ(decode_next_frame(), 1u);
}

TEST_F(PlayoutBufferTest, NeverCombinesLayersOfTwoStreams) {
  add_layers(60, {0});
  add_layers(60, {1}, 2);
  EXPECT_EQ(decode_next_frame(), 1u);
}

class PlayoutBufferFlashTest : public PlayoutBufferTest {
 protected:
  // Each digit is the number of layers that arrive of one frame, of four in key form. Returns the
  // same digits for the frames that are displayed.
  std::string play_frames(std::string_view layer_counts) {
    std::map<TimePoint, char> displayed_counts;
    TimePoint now;
    for (int index = 0; index <= std::ssize(layer_counts); ++index) {
      const bool is_end = index == std::ssize(layer_counts);
      const TimePoint arrival_time((60 + index) * test_frame_interval + (is_end ? 1s : 10ms));
      while (playout.get_next_decode_time() < arrival_time) {
        now = std::max(now, playout.get_next_decode_time());
        const DecodeJob* job = playout.start_decode(now);
        if (job->playout_time < now + max_frame_age)
          displayed_counts[job->playout_time] = static_cast<char>('0' + job->frame.units.size());
        playout.finish_decode(now += 1ms, true, 1ms);
      }
      now = arrival_time;
      for (std::uint8_t layer = 0; !is_end && layer < layer_counts[index] - '0'; ++layer) {
        const FrameUnit unit{.layer_index = layer, .point_count = 1000};
        playout.add_layer(now, {.frame_id = {1, get_test_capture_time(60 + index)},
                                .layer_index = layer,
                                .is_last = layer == 3,
                                .units = {&unit, 1}});
      }
    }
    std::string counts;
    TimePoint previous_time = displayed_counts.begin()->first;
    for (const auto& [time, count] : displayed_counts) {
      EXPECT_LT(time - std::exchange(previous_time, time), 83ms);
      counts += count;
    }
    return counts;
  }
};

TEST_F(PlayoutBufferFlashTest, HidesALoneCoarseFrame) {
  EXPECT_EQ(play_frames("4414344"), "444344");
}

TEST_F(PlayoutBufferFlashTest, HidesTwoCoarseFramesInARow) {
  EXPECT_EQ(play_frames("441244"), "4444");
}

TEST_F(PlayoutBufferFlashTest, DisplaysALongerRunOfCoarseFrames) {
  EXPECT_EQ(play_frames("4411144"), "4411144");
}

TEST_F(PlayoutBufferFlashTest, HidesAtMostTwoFramesASecond) {
  EXPECT_EQ(play_frames("44144144144"), "444444144");
}

// Each frame takes 5 ms a layer to decode. The detail of frame 90 never arrives.
TEST(PlayoutBuffer, HidingAFrameThatWaitedForARepairCausesNoFreeze) {
  constexpr std::uint8_t layer_count = 5;
  PlayoutBuffer playout;
  playout.set_timing(test_start_time.time_since_epoch(), 5ms, 30ms);
  TimePoint now, display_time;
  for (int index = 0; index < 100; ++index) {
    const TimePoint arrival_time(index * test_frame_interval + 60ms);
    for (std::uint8_t layer = 0; layer < (index == 90 ? 1 : layer_count); ++layer) {
      const FrameUnit unit{.layer_index = layer, .point_count = 1000};
      playout.add_layer(arrival_time, {.frame_id = {1, get_test_capture_time(index)},
                                       .layer_index = layer,
                                       .is_last = layer == layer_count - 1,
                                       .units = {&unit, 1}});
    }
    while (std::max(now, playout.get_next_decode_time()) < arrival_time + test_frame_interval) {
      now = std::max({now, arrival_time, playout.get_next_decode_time()});
      const DecodeJob* job = playout.start_decode(now);
      if (job == nullptr) break;
      const Duration duration = job->frame.units.size() * 5ms;
      const TimePoint next_display_time = std::max(now += duration, job->playout_time);
      playout.finish_decode(now, true, duration);
      if (next_display_time > arrival_time + max_frame_age) continue;  // Hidden.
      if (index > 80) EXPECT_LE(to_milliseconds(next_display_time - display_time), 86) << index;
      if (index > 80) EXPECT_EQ(job->frame.units.size(), layer_count) << index;
      display_time = next_display_time;
    }
  }
}

// Each frame takes 5 ms a layer to decode. The relay cuts frame 90 to its base layer.
TEST(PlayoutBuffer, AFrameThatTheRelayCutWaitsForItsSuccessorAndIsHidden) {
  constexpr std::uint8_t layer_count = 5;
  PlayoutBuffer playout;
  playout.set_timing(test_start_time.time_since_epoch(), 5ms, 30ms);
  TimePoint now;
  int displayed_count = 0;
  for (int index = 0; index < 100; ++index) {
    const TimePoint arrival_time(index * test_frame_interval + 60ms);
    const std::uint8_t sent_count = index == 90 ? 1 : layer_count;
    for (std::uint8_t layer = 0; layer < sent_count; ++layer) {
      const FrameUnit unit{.layer_index = layer, .point_count = 1000};
      playout.add_layer(arrival_time, {.frame_id = {1, get_test_capture_time(index)},
                                       .layer_index = layer,
                                       .is_last = layer == sent_count - 1,
                                       .units = {&unit, 1}});
    }
    while (std::max(now, playout.get_next_decode_time()) < arrival_time + test_frame_interval) {
      now = std::max({now, arrival_time, playout.get_next_decode_time()});
      const DecodeJob* job = playout.start_decode(now);
      ASSERT_NE(job, nullptr);
      const Duration duration = job->frame.units.size() * 5ms;
      if (index > 80 && job->playout_time < arrival_time + max_frame_age) {
        EXPECT_EQ(job->frame.units.size(), layer_count) << index;
        ++displayed_count;
      }
      playout.finish_decode(now += duration, true, duration);
    }
  }
  EXPECT_EQ(displayed_count, 18);
}

// A whole frame takes 40 ms to decode, so the decoder falls behind until frames reach the deadline.
TEST(PlayoutBuffer, ASlowDecoderNearTheDeadlineFinishesMostFramesInTime) {
  constexpr Duration clock_error = 40ms;
  constexpr Duration arrival_age = 280ms;
  constexpr int frame_count = 96;
  constexpr std::uint8_t layer_count = 8;
  constexpr Duration max_finish_age =
      max_frame_age - clock_error - display_margin - max_refresh_wait;
  PlayoutBuffer playout;
  playout.set_timing(test_start_time.time_since_epoch(), clock_error, 30ms);
  TimePoint now;
  std::string results;  // One character for each decoded frame: 'L' if it may miss its refresh.
  for (int index = 0; index < frame_count; ++index) {
    const TimePoint arrival_time(index * test_frame_interval + arrival_age);
    for (std::uint8_t layer = 0; layer < layer_count; ++layer) {
      const FrameUnit unit{.layer_index = layer, .point_count = 1000};
      playout.add_layer(arrival_time, {.frame_id = {1, get_test_capture_time(index)},
                                       .layer_index = layer,
                                       .is_last = layer == layer_count - 1,
                                       .units = {&unit, 1}});
    }
    now = std::max({now, arrival_time, playout.get_next_decode_time()});
    const DecodeJob* job = playout.start_decode(now);
    ASSERT_NE(job, nullptr);
    const Duration duration = 5ms * std::ssize(job->frame.units);
    playout.finish_decode(now += duration, true, duration);
    results += now > TimePoint(index * test_frame_interval + max_finish_age) ? 'L' : '.';
  }
  EXPECT_EQ(results.find("LLL"), std::string::npos) << results;
  EXPECT_LE(std::ranges::count(results, 'L'), 9) << results;
}

TEST_F(PlayoutBufferTest, WaitsForTheRestOfABurstThatEndsAStall) {
  const Duration age = *playout.get_playout_delay() + max_playout_lateness + 5ms;
  add_layers(60, {0}, 1, age);
  EXPECT_EQ(playout.start_decode(TimePoint(60 * test_frame_interval + age)), nullptr);
  add_layers(60, {1}, 1, age + 1ms);
  const DecodeJob* job = playout.start_decode(TimePoint(60 * test_frame_interval + age + 1ms));
  ASSERT_NE(job, nullptr);
  EXPECT_EQ(job->frame.units.size(), 2u);
}

TEST_F(PlayoutBufferTest, IgnoresDecodedExpiredAndFutureFrames) {
  add_layers(59, {0, 1});
  add_layers(60, {0, 1}, 1, 401ms);
  add_layers(61, {0, 1}, 1, -1s);
  EXPECT_EQ(playout.get_next_decode_time(), no_timeout);
}

TEST_F(PlayoutBufferTest, DecodesNoBacklogAfterAPause) {
  for (const int frame_index : {60, 61, 62}) add_layers(frame_index, {0, 1});
  EXPECT_EQ(playout.start_decode(TimePoint(10s)), nullptr);
  EXPECT_EQ(playout.get_next_decode_time(), no_timeout);
}

}  // namespace
}  // namespace voxcast
