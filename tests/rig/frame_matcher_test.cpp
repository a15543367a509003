#include "rig/frame_matcher.h"

#include <algorithm>
#include <functional>
#include <span>

#include <gtest/gtest.h>

namespace voxcast {
namespace {

constexpr std::size_t rig_count = 12;
constexpr Duration max_wait = 50ms;
constexpr Duration slowest_latency = 47ms;

struct Delivery {
  Duration timestamp_error{}, extra_delay{};
  bool is_lost = false;
};

struct MatchedFrame {
  std::size_t image_count;
  Duration latency;
};

// Rig i has a sensor latency of 25 + 2 * i ms.
std::vector<MatchedFrame> match_frames(
    int frame_count, const std::function<Delivery(int rig, int frame)>& get_delivery) {
  std::multimap<TimePoint, std::pair<int, ClusterTime>> arrivals;
  for (int frame = 0; frame < frame_count; ++frame) {
    for (int rig = 0; rig < static_cast<int>(rig_count); ++rig) {
      const Delivery delivery = get_delivery(rig, frame);
      const Duration time = from_seconds(frame / 30.0);
      if (delivery.is_lost) continue;
      arrivals.emplace(time + 25ms + rig * 2ms + delivery.extra_delay,
                       std::pair(rig, ClusterTime(time + delivery.timestamp_error)));
    }
  }
  FrameMatcher matcher(30, max_wait);
  std::vector<MatchedFrame> frames;
  ClusterTime last_time = ClusterTime::min();
  const auto poll_frames = [&](TimePoint now) {
    while (const auto frame = matcher.poll_frame(now)) {
      EXPECT_GT(frame->capture_time, last_time);
      last_time = frame->capture_time;
      frames.push_back(
          {frame->images.size(), now.time_since_epoch() - last_time.time_since_epoch()});
    }
  };
  for (const auto& [now, image] : arrivals) {
    while (matcher.get_next_timeout() < now) poll_frames(matcher.get_next_timeout());
    matcher.add_image(now, std::to_string(image.first), image.second, {});
    poll_frames(now);
  }
  while (matcher.get_next_timeout() != no_timeout) poll_frames(matcher.get_next_timeout());
  return frames;
}

void expect_frames(std::span<const MatchedFrame> frames, std::size_t min_image_count,
                   Duration max_latency) {
  for (const MatchedFrame& frame : frames) {
    ASSERT_GE(frame.image_count, min_image_count) << "frame " << &frame - frames.data();
    ASSERT_LE(frame.latency.count(), max_latency.count()) << "frame " << &frame - frames.data();
  }
}

TEST(FrameMatcherTest, CompletesAFrameWithItsLastImage) {
  const auto frames = match_frames(30, [](int, int) { return Delivery(); });
  ASSERT_EQ(frames.size(), 30U);
  EXPECT_EQ(frames[0].image_count, rig_count);
  expect_frames(std::span(frames).subspan(1), rig_count, slowest_latency);
}

TEST(FrameMatcherTest, StopsWaitingForDeadOrLateRigsAndReadmitsThem) {
  for (const Delivery fault : {Delivery{.is_lost = true}, {.extra_delay = 150ms}}) {
    const auto frames = match_frames(60, [&](int rig, int frame) {
      return rig >= 9 && frame >= 10 && frame < 40 ? fault : Delivery();
    });
    ASSERT_EQ(frames.size(), 60U);
    expect_frames(frames, 9, 29ms + max_wait);
    expect_frames(std::span(frames).subspan(14, 25), 9, slowest_latency);
    expect_frames(std::span(frames).subspan(48), rig_count, slowest_latency);
  }
}

TEST(FrameMatcherTest, OneRigWithADriftingClockDoesNotDisturbTheOthers) {
  for (const Duration drift_per_frame : {150us, -150us}) {
    const auto frames = match_frames(300, [&](int rig, int frame) {
      return Delivery{.timestamp_error = rig == 0 ? frame * drift_per_frame : 0us};
    });
    ASSERT_NEAR(frames.size(), 300, 1);
    expect_frames(std::span(frames).first(298), rig_count - 1, 100ms);
  }
}

TEST(FrameMatcherTest, GroupsRigsWithoutGenlock) {
  const auto frames = match_frames(300, [](int rig, int frame) {
    const Duration phase = rig * 7 % 12 * 2700us + frame * 33us;  // 29.97 frames per second.
    return Delivery{phase, phase};
  });
  ASSERT_NEAR(frames.size(), 300, 1);
  expect_frames(std::span(frames).subspan(10, 280), rig_count, 85ms);
}

struct GenlockedFrameCounts {
  int frame_count = 0, late_count = 0, mixed_count = 0;
};

// Counts the 10 s that follow the first second. Camera i takes every divisors[i]-th exposure of
// base_rate_hz, and so starts later than a faster one.
GenlockedFrameCounts match_genlocked_cameras(double stage_rate_hz, int base_rate_hz,
                                             const std::vector<int>& divisors) {
  FrameMatcher matcher(stage_rate_hz, max_wait);
  GenlockedFrameCounts counts;
  for (int index = 0; index < 11 * base_rate_hz; ++index) {
    const Duration time = from_seconds(1.0 * index / base_rate_hz);
    const bool is_counted = index >= base_rate_hz;
    for (int camera = 0; camera < std::ssize(divisors); ++camera) {
      if ((index + 1) % divisors[camera] != 0) continue;
      RigImage image{{.width = static_cast<std::uint16_t>(index)}};
      const ClusterTime capture_time(time + (index * 7 + camera * 3) % 11 * 20us);
      counts.late_count +=
          !matcher.add_image(TimePoint(time), std::to_string(camera), capture_time, image) &&
          is_counted;
      while (const std::optional<CapturedFrame> frame = matcher.poll_frame(TimePoint(time))) {
        counts.frame_count += is_counted;
        counts.mixed_count += is_counted && std::ranges::count(frame->images, frame->images[0]) !=
                                                std::ssize(divisors);
      }
    }
  }
  return counts;
}

TEST(FrameMatcherTest, FasterCamerasGiveTheStagesRateAndSimultaneousImages) {
  for (const int camera_rate_hz : {60, 90, 120}) {
    for (const int camera_count : {1, 3}) {
      const auto counts = match_genlocked_cameras(30, camera_rate_hz, std::vector(camera_count, 1));
      SCOPED_TRACE(testing::Message() << camera_count << " at " << camera_rate_hz);
      EXPECT_NEAR(counts.frame_count, 300, 1);
      EXPECT_EQ(counts.late_count, 0);
      EXPECT_EQ(counts.mixed_count, 0);
    }
  }
}

TEST(FrameMatcherTest, GenlockedCamerasGiveSimultaneousImagesAtAnyRate) {
  for (const int stage_rate_hz : {20, 21, 24, 25, 30, 35, 60}) {
    for (int camera_rate_hz = stage_rate_hz; camera_rate_hz <= 120; ++camera_rate_hz) {
      const auto counts = match_genlocked_cameras(stage_rate_hz, camera_rate_hz, {1, 1, 1});
      SCOPED_TRACE(testing::Message() << camera_rate_hz << " on " << stage_rate_hz);
      EXPECT_GE(counts.frame_count, 7 * stage_rate_hz);
      EXPECT_EQ(counts.late_count, 0);
      EXPECT_EQ(counts.mixed_count, 0);
    }
  }
}

TEST(FrameMatcherTest, FasterCamerasUseTheExposuresOfASlowerOne) {
  for (const int divisor : {2, 3, 4}) {
    for (const std::vector<int>& divisors : {std::vector{1, 1, 1, divisor}, {divisor, 1, 1, 1}}) {
      const auto counts = match_genlocked_cameras(30, 30 * divisor, divisors);
      SCOPED_TRACE(testing::PrintToString(divisors));
      EXPECT_NEAR(counts.frame_count, 300, 1);
      EXPECT_EQ(counts.late_count, 0);
      EXPECT_EQ(counts.mixed_count, 0);
    }
  }
}

TEST(FrameMatcherTest, AFastCameraThatDropsImagesDoesNotDisturbTheOthers) {
  FrameMatcher matcher(30, max_wait);
  int frame_count = 0;
  for (int index = 0; index < 660; ++index) {
    const Duration time = from_seconds(index / 60.0);
    for (int camera = index % 13 == 12 ? 1 : 0; camera < 4; ++camera) {
      matcher.add_image(TimePoint(time), std::to_string(camera),
                        ClusterTime(time + (index * 7 + camera * 3) % 11 * 20us),
                        {{.width = static_cast<std::uint16_t>(index)}});
      while (const std::optional<CapturedFrame> frame = matcher.poll_frame(TimePoint(time))) {
        if (index < 60) continue;
        ++frame_count;
        ASSERT_GE(frame->images.size(), 3U) << index;
        ASSERT_EQ(std::ranges::count(frame->images, frame->images[0]), std::ssize(frame->images))
            << index;
      }
    }
  }
  EXPECT_NEAR(frame_count, 300, 1);
}

TEST(FrameMatcherTest, FollowsACameraThatFallsToTheStagesRate) {
  for (const int phase : {0, 1}) {
    FrameMatcher matcher(30, max_wait);
    Duration last_time{}, max_gap{};
    for (int index = 0; index < 240; ++index) {
      if (index >= 120 && index % 2 != phase) continue;
      const Duration time = from_seconds(index / 60.0);
      matcher.add_image(TimePoint(time), "rig", ClusterTime(time), {});
      while (matcher.poll_frame(TimePoint(time)))
        max_gap = std::max(max_gap, time - std::exchange(last_time, time));
    }
    EXPECT_LT(to_milliseconds(max_gap), 200) << phase;
  }
}

TEST(FrameMatcherTest, ACameraThatIsSlowerThanTheStageDoesNotSlowFasterOnes) {
  EXPECT_NEAR(match_genlocked_cameras(30, 120, {2, 2, 2, 5}).frame_count, 300, 1);
}

}  // namespace
}  // namespace voxcast
