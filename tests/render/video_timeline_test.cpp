#include "render/video_timeline.h"

#include <gtest/gtest.h>

#include "core/random.h"

namespace voxcast {
namespace {

const ClusterTime show_start(1'800'000'000s);

// A cloud's voxel size, and each sample, is its capture time in seconds after show_start.
struct VideoTimelineTest : testing::Test, VideoWriter {
  Result<CameraView> add_frame(std::shared_ptr<const StageCloud> cloud,
                               std::vector<float> samples) override {
    picture_times_s.push_back(cloud->voxel_size_m);
    sounds.push_back(std::move(samples));
    return CameraView();
  }
  Result<RenderSummary> finish_video() override { return RenderSummary(); }

  void add_seconds(VideoTimeline& timeline, int first_s, int end_s, int capture_rate_hz) {
    for (int second = first_s; second < end_s; ++second) {
      for (int slot = 0; slot < 50; ++slot) {
        AudioBlock block;
        for (int index = 0; index < std::ssize(block); ++index) {
          const int sample_index = second * 48000 + slot * 960 + index / 2;
          block[index] = static_cast<float>(sample_index) / 48000;
        }
        timeline.add_sound(show_start + second * 1s + slot * 20ms, block);
      }
      for (int index = 0; index < capture_rate_hz; ++index) {
        const double time_s =
            second + (index + 0.3) / capture_rate_hz + random.draw_uniform(-0.002, 0.002);
        ASSERT_TRUE(timeline.add_frame(
            show_start + from_seconds(time_s),
            std::make_shared<StageCloud>(StageCloud{{}, static_cast<float>(time_s)}),
            show_start + (second + 1) * 1s));
      }
    }
  }

  Random random{1};
  std::vector<float> picture_times_s;
  std::vector<std::vector<float>> sounds;
};

TEST_F(VideoTimelineTest, ShowsEachFrameOnceDespiteJitterWithContinuousSound) {
  VideoTimeline timeline(*this, 30);
  add_seconds(timeline, 0, 4, 30);
  ASSERT_TRUE(timeline.end_scene());
  ASSERT_EQ(picture_times_s.size(), 120U);
  for (int index = 1; index < 120; ++index) {
    EXPECT_NEAR(picture_times_s[index] - picture_times_s[index - 1], 1 / 30.0, 0.005);
    ASSERT_EQ(sounds[index].size(), 3200U);
    EXPECT_NEAR(sounds[index].front() - sounds[index - 1].back(), 1 / 48000.0, 2e-6);
    EXPECT_NEAR(sounds[index].front(), picture_times_s[index], 0.005);
  }
}

TEST_F(VideoTimelineTest, ConvertsFrameRatesAndKeepsSoundInStepAcrossCuts) {
  for (const auto& [capture_rate_hz, video_rate_hz] :
       {std::pair(30, 25), {25, 30}, {60, 30}, {10, 29}}) {
    picture_times_s.clear();
    sounds.clear();
    VideoTimeline timeline(*this, video_rate_hz);
    add_seconds(timeline, 0, 2, capture_rate_hz);
    ASSERT_TRUE(timeline.end_scene());
    add_seconds(timeline, 3, 5, capture_rate_hz);
    add_seconds(timeline, 9, 11, capture_rate_hz);  // After a gap.
    ASSERT_TRUE(timeline.end_scene());
    EXPECT_NEAR(static_cast<double>(sounds.size()), 6 * video_rate_hz, 2);
    std::int64_t sample_count = 0;
    for (std::size_t index = 0; index < sounds.size(); ++index) {
      sample_count += std::ssize(sounds[index]) / 2;
      // The last frame of a scene outlasts its sound.
      if (sounds[index].front() != 0)
        EXPECT_NEAR(sounds[index].front(), picture_times_s[index], 0.8 / capture_rate_hz);
    }
    EXPECT_EQ(sample_count, std::ssize(sounds) * 48000 / video_rate_hz);
  }
}

}  // namespace
}  // namespace voxcast
