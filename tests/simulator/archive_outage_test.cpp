#include <gtest/gtest.h>

#include "simulator/small_simulation.h"

namespace voxcast {
namespace {

TEST(ArchiveOutage, SlowFaultsOfEveryArchiveNodeLoseNoFrameOrLayer) {
  for (const std::string fault :
       {"'crash'", "'pause'", "'power_loss'", "'partition', peer_role = 'encoder'"}) {
    const SmallSimulation simulation(
        "events = [{at_s = 2.3, duration_s = 5, role = 'archive', select = 'all', kind = " + fault +
            "}]",
        14);
    const MetricValues metrics = simulation.get_metrics();
    EXPECT_EQ(metrics[Metric::ArchivedFrameFraction], 1) << fault;
    EXPECT_EQ(metrics[Metric::ArchivedCompleteFraction], 1) << fault;
    EXPECT_EQ(metrics[Metric::ArchiveMismatchCount], 0) << fault;
  }
}

}  // namespace
}  // namespace voxcast
