#include "relay/viewers/egress_governor.h"

#include <gtest/gtest.h>

#include "protocol/viewer_messages.h"

namespace voxcast {
namespace {

TEST(FairRateLimit, LowersOnlyTheLargestDemands) {
  const std::vector<StreamSample> streams{{30}, {2}, {20}, {4}};
  EXPECT_DOUBLE_EQ(compute_fair_rate_limit(streams, 26), 10);
  EXPECT_DOUBLE_EQ(compute_fair_rate_limit(streams, 96), 40);
}

TEST(EgressGovernor, LargeBaseLayerFitsBeforeAnyDetailOfOtherViewers) {
  std::vector<StreamSample> streams(16, {.demand_mbps = 20, .base_layer_mbps = 1});
  streams.push_back({.demand_mbps = 8, .base_layer_mbps = 8});
  EgressGovernor governor;
  governor.update_rate_limit({}, streams, 58);
  EXPECT_GE(governor.get_rate_limit_mbps(8), 8);
  EXPECT_NEAR(governor.get_rate_limit_mbps(8) + 16 * governor.get_rate_limit_mbps(1), 0.92 * 58,
              0.01);
}

// 100 viewers that each demand 20 Mbit/s, of which the base layer takes 1.
class EgressGovernorTest : public testing::Test {
 protected:
  // Returns the mean rate that was sent.
  double run_for(Duration duration) {
    double sum_mbps = 0;
    for (const TimePoint end_time = now + duration; now < end_time;) {
      sum_mbps += get_total_mbps();
      const double packet_count = get_total_mbps() / 8;  // Of 1,000 bytes, for each viewer.
      const double passed_fraction = std::min(egress_mbps / get_total_mbps(), 1.0);
      std::vector<StreamSample> streams(100, {20, 1, 1000 * packet_count, 0, packet_count});
      for (int index = 0; index < 100; ++index) {
        const double loss = index < lossy_viewer_count ? link_loss : 0;
        streams[index].lost_packet_count = packet_count * (1 - passed_fraction * (1 - loss));
        streams[index].delivered_size = 1000 * (packet_count - streams[index].lost_packet_count);
      }
      governor.update_rate_limit(now += 100ms, streams, 10000);
    }
    return sum_mbps / static_cast<double>(duration / 100ms);
  }
  double get_total_mbps() const {
    return 100 * std::clamp(governor.get_rate_limit_mbps(), min_sender_mbps, 20.0);
  }
  void SetUp() override { run_for(1s); }

  double egress_mbps = 10000;
  double link_loss = 0;
  double min_sender_mbps = 0;
  int lossy_viewer_count = 100;
  TimePoint now;
  EgressGovernor governor;
};

TEST_F(EgressGovernorTest, IgnoresLossInASingleInterval) {
  for (const double loss : {0.0, 0.9, 0.0}) {
    link_loss = loss;
    run_for(100ms);
    EXPECT_LT(governor.get_load(), 1);
  }
}

TEST_F(EgressGovernorTest, ReactsToLossOnlyIfMostViewersShareIt) {
  link_loss = 0.3;
  for (const int viewer_count : {50, 90}) {
    lossy_viewer_count = viewer_count;
    run_for(500ms);
    EXPECT_EQ(governor.get_load() >= 1, viewer_count == 90);
  }
}

TEST_F(EgressGovernorTest, KeepsHalfOfTheDeliveredRateAndRecoversIfTheLossIsRandom) {
  link_loss = 0.2;
  for (int index = 0; index < 60; ++index) EXPECT_GE(run_for(100ms), 800);
  EXPECT_LT(governor.get_load(), 1);
}

TEST_F(EgressGovernorTest, RestoresTheBaseLayersSoonAfterHeavyRandomLoss) {
  min_sender_mbps = 1.0 / 3;
  for (const double loss : {0.5, 0.8}) {
    link_loss = loss;
    run_for(3s);
    link_loss = 0;
    run_for(700ms);
    EXPECT_GE(governor.get_rate_limit_mbps(), 0.5) << loss;
    run_for(2s);
    EXPECT_LT(governor.get_load(), 1) << loss;
  }
}

TEST_F(EgressGovernorTest, RestoresTheBaseLayersSoonAfterLossWithManyRepairs) {
  for (const double loss : {0.35, 0.6, 0.85}) {
    min_sender_mbps = 1.0 / 3 / (1 - loss);
    link_loss = loss;
    run_for(3s);
    min_sender_mbps = 1.0 / 3;
    link_loss = 0;
    run_for(700ms);
    EXPECT_GE(governor.get_rate_limit_mbps(), 0.5) << loss;
    run_for(20s);
  }
}

TEST_F(EgressGovernorTest, RestoresTheBaseLayersSoonAfterAShortDipOfTheRate) {
  min_sender_mbps = 1.0 / 3;
  egress_mbps = 33;
  run_for(1s);
  egress_mbps = 10000;
  run_for(2s);
  EXPECT_GE(governor.get_rate_limit_mbps(), 0.5);
}

TEST_F(EgressGovernorTest, OnlyTheConfiguredEgressHoldsALosslessStreamUnderFifteenFramesASecond) {
  egress_mbps = 33;
  run_for(2s);
  EXPECT_LT(governor.get_rate_limit_mbps(1), 0.4);
  EXPECT_GT(governor.get_lossless_rate_limit_mbps(1), 0.65);
  governor.update_rate_limit(now + 100ms, std::vector<StreamSample>(100, {20, 1}), 40);
  EXPECT_LT(governor.get_lossless_rate_limit_mbps(1), 0.4);
}

TEST(PathLossTracker, NeedsFeedbackWithoutHeavyLoss) {
  PathLossTracker tracker;
  for (int index = 0; index < 10; ++index) tracker.add_sample({});
  EXPECT_FALSE(tracker.is_lossless());
  for (int index = 0; index < 10; ++index) tracker.add_sample({.reported_packet_count = 5});
  EXPECT_TRUE(tracker.is_lossless());
  tracker.add_sample({.reported_packet_count = 5, .lost_packet_count = 1});
  tracker.add_sample({.reported_packet_count = 5});
  EXPECT_FALSE(tracker.is_lossless());
}

TEST_F(EgressGovernorTest, FindsAHiddenEgressLimitAndRecovers) {
  egress_mbps = 500;
  run_for(1s);
  EXPECT_NEAR(run_for(10s), 475, 25);
  egress_mbps = 10000;
  run_for(2500ms);
  EXPECT_LT(governor.get_load(), 1);
}

TEST_F(EgressGovernorTest, StaysNearAnEgressThatIsBelowTheBaseLayers) {
  EXPECT_DOUBLE_EQ(governor.get_load(), 2000.0 / 9200);
  egress_mbps = 65;
  run_for(2s);
  for (int index = 0; index < 100; ++index) {
    EXPECT_NEAR(run_for(100ms), 65, 7);
    EXPECT_NEAR(governor.get_load() / RelayLoad::base_only_ratio, 100.0 / 65, 0.05);
  }
}

TEST_F(EgressGovernorTest, HeadroomCostsNoPromisedFramesThatTheEgressCarries) {
  constexpr double promised_mbps = 70;  // Audio, headers and 60% of the base layers.
  egress_mbps = 72;
  run_for(2s);
  for (int index = 0; index < 100; ++index) EXPECT_GE(run_for(100ms), promised_mbps - 0.01);
}

TEST_F(EgressGovernorTest, KeepsTheCapacityAfterLongLightLossAtIt) {
  egress_mbps = 72;
  min_sender_mbps = 0.77;
  run_for(4s);
  min_sender_mbps = 0;
  for (int index = 0; index < 20; ++index) EXPECT_LT(run_for(100ms), 1.08 * egress_mbps);
}

}  // namespace
}  // namespace voxcast
