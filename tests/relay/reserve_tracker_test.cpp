#include "relay/reserve_tracker.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(ReserveTracker, WithholdsEverythingUntilTheFirstSumOrATimeout) {
  ReserveTracker connected;
  ReserveTracker isolated;
  for (ReserveTracker* tracker : {&connected, &isolated}) {
    EXPECT_EQ(tracker->compute_withheld_count(TimePoint(0s), {100, 0}, std::nullopt), 100U);
  }
  EXPECT_EQ(connected.compute_withheld_count(TimePoint(1s), {100, 0}, AdmissionLoad{}), 0U);
  EXPECT_EQ(isolated.compute_withheld_count(TimePoint(1s), {100, 0}, std::nullopt), 100U);
  EXPECT_EQ(isolated.compute_withheld_count(TimePoint(2s), {100, 0}, std::nullopt), 0U);
}

TEST(ReserveTracker, WaitsForReturningViewersAfterARestart) {
  ReserveTracker tracker(true);
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(0s), {100, 0}, AdmissionLoad{}), 100U);
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(1s), {30, 0}, AdmissionLoad{}), 30U);
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(2s), {30, 0}, AdmissionLoad{}), 0U);
}

TEST(ReserveTracker, KeepsTheExcessOfASubtreeThatReturnsAsItsStartupEnds) {
  ReserveTracker tracker(true);
  const AdmissionLoad cluster_load{.spare_count = 1000, .excess_count = 400};
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(0s), {100, 0}, std::nullopt), 100U);
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(1s), {100, 0}, cluster_load), 100U);
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(2s), {100, 0}, AdmissionLoad{1000, 0}), 40U);
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(5s), {100, 0}, AdmissionLoad{1000, 0}), 0U);
}

TEST(ReserveTracker, KeepsItsShareOfTheExcessWhileTheSumIsStale) {
  ReserveTracker tracker;
  const AdmissionLoad cluster_load{.spare_count = 1000, .excess_count = 400};
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(0s), {100, 0}, cluster_load), 40U);
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(2s), {40, 0}, cluster_load), 40U);
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(6s), {40, 0}, AdmissionLoad{400, 0}), 0U);
}

TEST(ReserveTracker, WithholdsTheCapacityOfDepartedViewersUntilTheSumsCatchUp) {
  ReserveTracker tracker;
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(0s), {5, 0}, AdmissionLoad{}), 0U);
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(1s), {25, 0}, AdmissionLoad{}), 20U);
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(4s), {25, 0}, AdmissionLoad{}), 0U);
}

TEST(ReserveTracker, ResellsNothingWhileTheSumsAreMissing) {
  ReserveTracker tracker;
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(0s), {5, 0}, AdmissionLoad{}), 0U);
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(1s), {25, 0}, std::nullopt), 20U);
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(60s), {20, 0}, std::nullopt), 20U);
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(61s), {20, 0}, AdmissionLoad{}), 20U);
  EXPECT_EQ(tracker.compute_withheld_count(TimePoint(64s), {20, 0}, AdmissionLoad{}), 0U);
}

}  // namespace
}  // namespace voxcast
