#include "audio/audio_delay_line.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(AudioDelayLineTest, MovesAClickByTheDelayInEitherDirection) {
  for (const Duration delay : {-40ms, -7ms, 0ms, 33ms}) {
    AudioDelayLine line(delay);
    std::vector<ClusterTime> click_times;
    for (ClusterTime time(1s); time < ClusterTime(1100ms); time += audio_packet_duration) {
      AudioBlock block{time == ClusterTime(1s) ? 1.0F : 0.0F};
      const std::optional<ClusterTime> shifted_time = line.shift_block(time, block);
      if (!shifted_time) continue;
      const ClusterTime timestamp = *shifted_time;
      EXPECT_LE(timestamp, time);
      EXPECT_EQ(timestamp.time_since_epoch() % audio_packet_duration, 0us);
      const auto index = std::ranges::find(block, 1.0F) - block.begin();
      if (index < std::ssize(block))
        click_times.push_back(timestamp +
                              index * 1'000'000us / (audio_channel_count * audio_sample_rate_hz));
    }
    EXPECT_EQ(click_times, std::vector{ClusterTime(1s + delay)});
  }
}

}  // namespace
}  // namespace voxcast
