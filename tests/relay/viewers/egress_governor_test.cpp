#include "relay/viewers/egress_governor.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(FairRateLimit, LowersOnlyTheLargestDemands) {
  EXPECT_DOUBLE_EQ(compute_fair_rate_limit({30, 2, 20, 4}, 26), 10);
  EXPECT_DOUBLE_EQ(compute_fair_rate_limit({30, 2, 20, 4}, 96), 40);
}

// 100 viewers that each want 20 Mbit/s.
class EgressGovernorTest : public testing::Test {
 protected:
  void run_interval() {
    now += 100ms;
    governor.update_rate_limit(now,
                               {.demands_mbps = std::vector<double>(100, 20),
                                .loss_fractions = loss_fractions,
                                .sent_size = static_cast<std::uint64_t>(get_total_mbps() * 1e5 / 8),
                                .egress_share_mbps = 10000});
  }
  double get_total_mbps() const { return 100 * std::min(20.0, governor.get_rate_limit_mbps()); }

  std::vector<double> loss_fractions = std::vector<double>(100);
  TimePoint now;
  EgressGovernor governor;
};

TEST_F(EgressGovernorTest, IgnoresLossInASingleInterval) {
  for (const double loss_fraction : {0.0, 0.9, 0.0}) {
    std::ranges::fill(loss_fractions, loss_fraction);
    run_interval();
    EXPECT_FALSE(governor.is_overloaded());
  }
}

TEST_F(EgressGovernorTest, ReactsToLossOnlyIfMostViewersShareIt) {
  for (const int lossy_viewer_count : {50, 90}) {
    std::fill_n(loss_fractions.begin(), lossy_viewer_count, 0.3);
    for (int index = 0; index < 5; ++index) run_interval();
    EXPECT_EQ(governor.is_overloaded(), lossy_viewer_count == 90);
  }
}

TEST_F(EgressGovernorTest, StopsDecreasingIfTheLossDoesNotDependOnTheRate) {
  std::ranges::fill(loss_fractions, 0.2);
  for (int index = 0; index < 100; ++index) run_interval();
  EXPECT_NEAR(get_total_mbps(), 800, 1);
}

TEST_F(EgressGovernorTest, FindsAHiddenEgressLimitAndRecovers) {
  double total_mbps = 0;
  for (int index = 0; index < 110; ++index) {
    std::ranges::fill(loss_fractions, std::max(1 - 500 / get_total_mbps(), 0.0));
    run_interval();
    if (index >= 10) total_mbps += get_total_mbps();
  }
  EXPECT_NEAR(total_mbps / 100, 500, 25);
  for (int index = 0; index < 50; ++index) run_interval();
  EXPECT_FALSE(governor.is_overloaded());
}

}  // namespace
}  // namespace voxcast
