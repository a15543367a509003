// Checks that detail returns after a link was too slow for the base layers, although a download or
// a longer route then adds about 100 ms of delay.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "harness/simulator/small_simulation.h"

namespace voxcast {
namespace {

constexpr std::string_view download_event = "kind = 'cross_traffic', flow_count = 2";
constexpr std::string_view route_event = "kind = 'link_change', rtt_ms = 140";

// delay_event starts 1.5 s after the rate drop ends, and 16.5 s before the run does. Returns the
// approximate number of good seconds of the worst viewer.
double count_good_seconds(int drop_duration_s, std::string_view delay_event) {
  const int duration_s = drop_duration_s + 20;
  const std::string text = fmt::format(R"(
      cohorts = [{{name = 'all', link = {{downlink_mbps = 20, buffer_kib = 488, rtt_ms = [20, 40]}}}}]
      events = [{{at_s = 2, kind = 'link_change', downlink_mbps = 0.25, duration_s = {}}},
                {{at_s = {}, {}}}])",
                                       drop_duration_s, drop_duration_s + 3.5, delay_event);
  const SmallSimulation simulation(text, duration_s);
  return simulation.get_metrics()[Metric::GoodSecondFractionP5].value() * duration_s;
}

TEST(RateDropRecovery, DetailReturnsBehindDownloadsAfterABriefDrop) {
  EXPECT_GT(count_good_seconds(3, download_event), 10);
}

TEST(RateDropRecovery, DetailReturnsOnALongerRouteAfterABriefDrop) {
  EXPECT_GT(count_good_seconds(3, route_event), 10);
}

TEST(RateDropRecovery, DetailReturnsBehindDownloadsAfterALongDrop) {
  EXPECT_GT(count_good_seconds(30, download_event), 10);
}

TEST(RateDropRecovery, DetailReturnsOnALongerRouteAfterALongDrop) {
  EXPECT_GT(count_good_seconds(30, route_event), 10);
}

}  // namespace
}  // namespace voxcast
