#include "delivery/sender/capacity_forecast.h"

#include <gtest/gtest.h>

#include "delivery/sender/wire_rate.h"

namespace voxcast {
namespace {

constexpr Duration frame_interval = 33ms;

// A stream that uses half of the link. Each frame also waits for jitter.
class CapacityForecastTest : public testing::Test {
 protected:
  void run_for(Duration duration, double capacity_mbps, double train_mbps, Duration jitter = {}) {
    for (const Duration end_time = now + duration; now < end_time; now += frame_interval) {
      forecast.add_delivery(to_bytes_per_second(capacity_mbps) * to_seconds(frame_interval / 2),
                            frame_interval, frame_interval / 2 + jitter);
      forecast.set_train_capacity(now, to_bytes_per_second(train_mbps));
    }
  }

  // Alternates between half of capacity_mbps and all of it, and ends with two seconds of the
  // latter.
  void vary_capacity(double capacity_mbps) {
    for (int index = 0; index < 10; ++index) {
      run_for(500ms, capacity_mbps / 2, capacity_mbps / 2);
      run_for(500ms, capacity_mbps, capacity_mbps);
    }
    run_for(1500ms, capacity_mbps, capacity_mbps);
  }

  double get_sustainable_mbps() const {
    return to_megabits_per_second(forecast.get_sustainable_rate());
  }
  double get_low_mbps() const { return to_megabits_per_second(forecast.get_low_rate()); }

  CapacityForecast forecast;
  Duration now{};
};

TEST_F(CapacityForecastTest, KeepsNoHeadroomForJitterOrASingleStepOfASteadyLink) {
  run_for(10s, 40, 40, 10ms);
  EXPECT_EQ(get_sustainable_mbps(), 40);
  run_for(2s, 8, 8, 10ms);
  EXPECT_EQ(get_sustainable_mbps(), 8);
  EXPECT_EQ(get_low_mbps(), 8);
}

TEST_F(CapacityForecastTest, KeepsHeadroomUntilTheCapacityStopsVarying) {
  vary_capacity(4);
  EXPECT_LT(get_sustainable_mbps(), 0.95 * 4);
  EXPECT_LT(get_low_mbps(), 0.75 * 4);
  EXPECT_GT(get_low_mbps(), 0.5 * 4);
  run_for(20s, 4, 4);
  EXPECT_EQ(get_low_mbps(), 4);
}

TEST_F(CapacityForecastTest, KeepsMoreHeadroomIfAVaryingLinkAlsoHasJitter) {
  vary_capacity(40);
  run_for(1s, 40, 40, 15ms);
  EXPECT_LT(get_sustainable_mbps(), 0.6 * 40);
}

TEST_F(CapacityForecastTest, FollowsAFadeDuringWhichShortTrainsArriveAtOnce) {
  vary_capacity(4);
  run_for(1s, 1, 2000);
  EXPECT_LT(get_sustainable_mbps(), 1.1);
}

TEST_F(CapacityForecastTest, OneLongWaitIsNoFade) {
  vary_capacity(20);
  const double previous_mbps = get_low_mbps();
  forecast.add_delivery(1500, 150ms, 150ms);
  EXPECT_GT(get_low_mbps(), 0.75 * previous_mbps);
}

}  // namespace
}  // namespace voxcast
