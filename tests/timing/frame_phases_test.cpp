#include "timing/frame_phases.h"

#include <numeric>

#include <gmock/gmock.h>

#include "core/random.h"

namespace voxcast {
namespace {

struct FramePhasesTest : testing::Test {
  FrameTiming encoder{
      .layer_ages = {47ms, 55ms, 90ms}, .sensor_age = 40ms, .match_age = 41ms, .fusion_age = 44ms};
  FrameTiming relay{.layer_ages = {67ms, 76ms, 120ms}};
  ViewerTiming viewer{.send_age = 78ms,
                      .playback = {.layer_count = 2,
                                   .arrival_age = 93ms,
                                   .decode_start_age = 100ms,
                                   .decode_end_age = 112ms,
                                   .playout_age = 130ms,
                                   .display_age = 136ms}};
};

TEST_F(FramePhasesTest, FollowTheLayersThatTheViewerDecoded) {
  EXPECT_THAT(compute_phases(encoder, relay, viewer),
              testing::ElementsAre(40ms, 1ms, 3ms, 3ms, 8ms, 21ms, 2ms, 15ms, 7ms + 18ms, 12ms, 6ms,
                                   136ms));
}

TEST_F(FramePhasesTest, SumToTheDisplayedAgeUnderAnyClockError) {
  Random random(1);
  for (int index = 0; index < 1000; ++index) {
    for (Duration* age : {&encoder.sensor_age, &encoder.layer_ages[1], &relay.layer_ages[1],
                          &viewer.send_age, &viewer.playback.arrival_age,
                          &viewer.playback.playout_age, &viewer.playback.display_age}) {
      *age = from_milliseconds(random.draw_uniform(0, 200));
    }
    const PhaseDurations durations = compute_phases(encoder, relay, viewer);
    ASSERT_GE(std::ranges::min(durations), 0us);
    ASSERT_EQ(std::accumulate(durations.begin(), durations.end() - 1, 0us),
              viewer.playback.display_age);
  }
}

TEST_F(FramePhasesTest, WeighASampleByTheViewersOfItsRelay) {
  PhaseHistograms histograms;
  relay.viewers = {viewer};
  relay.report_count = 99;
  add_viewer_phases(encoder, relay, viewer, histograms);
  relay.report_count = 1;
  viewer.playback.display_age += 100ms;
  add_viewer_phases(encoder, relay, viewer, histograms);
  const DurationHistogram& total = histograms.get_phase(Phase::Total);
  EXPECT_EQ(total.get_mean(), 137ms);
  EXPECT_EQ(total.get_percentile(99), 136ms);
  EXPECT_EQ(total.get_percentile(99.5), 236ms);
}

}  // namespace
}  // namespace voxcast
