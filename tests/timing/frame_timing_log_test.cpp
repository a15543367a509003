#include "timing/frame_timing_log.h"

#include <gmock/gmock.h>

#include "timing/frame_sampling.h"
#include "timing/layer_age_log.h"

namespace voxcast {
namespace {

ClusterTime find_next_time(ClusterTime time, bool is_timed = true) {
  while (is_frame_timed(time) != is_timed) time += 1us;
  return time;
}

EncodedLayer make_layer(ClusterTime capture_time, std::uint8_t layer_index = 0) {
  return {.frame_id = {7, capture_time},
          .layer_index = layer_index,
          .slices = {{.key_payload = Bytes(100)}}};
}

std::vector<FrameTiming> list_all_frames(const FrameTimingLog& log) {
  return log.list_frames(ClusterTime::min(), ClusterTime::max());
}

TEST(FrameTimingLog, RecordsTheFirstArrivalOfEachLayerOfTimedFrames) {
  const ClusterTime time = find_next_time(ClusterTime(100s));
  FrameTimingLog log;
  log.record_layer(time + 5ms, "main", make_layer(find_next_time(time, /*is_timed=*/false)));
  log.record_layer(time + 10ms, "main", make_layer(time));
  log.record_layer(time + 30ms, "main", make_layer(time, 2));
  log.record_layer(time + 40ms, "main", make_layer(time));
  log.record_layer(time + 50ms, "side", make_layer(time));
  const std::vector<FrameTiming> frames = list_all_frames(log);
  ASSERT_EQ(frames.size(), 2U);
  EXPECT_THAT(frames[0].layer_ages, testing::ElementsAre(10ms, 0ms, 30ms));
  EXPECT_EQ(frames[0].size, 200U);
  EXPECT_EQ(log.list_frames(time, time + 1us).size(), 2U);
  EXPECT_EQ(log.list_frames(time - 1s, time).size(), 0U);
}

TEST(FrameTimingLog, SamplesAnyAudienceUniformly) {
  constexpr int frame_count = 20, viewer_count = 1000;
  FrameTimingLog log;
  for (int index = 0; index < frame_count; ++index) {
    const ClusterTime time = find_next_time(ClusterTime(100s + index * 100ms));
    log.record_layer(time + 10ms, "main", make_layer(time));
    for (std::uint32_t tag = 0; tag < viewer_count; ++tag)
      log.record_viewer("main", {.playback = {.viewer_tag = tag, .capture_time = time}});
  }
  double tag_sum = 0;
  for (const FrameTiming& frame : list_all_frames(log)) {
    EXPECT_EQ(frame.report_count, viewer_count);
    ASSERT_EQ(frame.viewers.size(), FrameTimingLog::max_viewer_count);
    for (const ViewerTiming& viewer : frame.viewers) tag_sum += viewer.playback.viewer_tag;
  }
  EXPECT_NEAR(tag_sum / frame_count / FrameTimingLog::max_viewer_count, viewer_count / 2.0, 60);
}

TEST(FrameTimingLog, ClampsTheAgesThatAViewerReports) {
  const ClusterTime time = find_next_time(ClusterTime(100s));
  FrameTimingLog log;
  log.record_layer(time + 10ms, "main", make_layer(time));
  log.record_viewer("main",
                    {.playback = {.capture_time = time, .arrival_age = -1h, .display_age = 1h}});
  const PlaybackTiming playback = list_all_frames(log).at(0).viewers.at(0).playback;
  EXPECT_EQ(playback.arrival_age, 1us);
  EXPECT_EQ(playback.display_age, max_timed_age);
}

TEST(FrameTimingLog, BoundsItsFramesByCountAndAge) {
  FrameTimingLog log;
  ClusterTime time(100s);
  for (int index = 0; index < 2000; ++index) {
    time = find_next_time(time + 1ms);
    log.record_layer(time, "main", make_layer(time));
  }
  EXPECT_EQ(list_all_frames(log).size(), FrameTimingLog::max_frame_count);
  time = find_next_time(time + FrameTimingLog::retention_duration + 1ms);
  log.record_layer(time, "main", make_layer(time));
  EXPECT_EQ(list_all_frames(log).size(), 1U);
}

}  // namespace
}  // namespace voxcast
