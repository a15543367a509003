#include <gtest/gtest.h>

#include "harness/scenario/ideal_run.h"

namespace voxcast {
namespace {

TEST(CpuStallMetrics, AStallOpensNoExclusionWindow) {
  for (const auto& [role, name] : {std::pair("relay", "relay-1"), {"rig", "rig-1"}}) {
    IdealRun run("[[events]]\nkind = 'cpu_stall'\nstall_fraction = 0.5\nat_s = 5\nrole = '" +
                 std::string(role) + "'");
    run.add_fault(0, {name});
    run.freeze_between(5s, 7100ms);
    EXPECT_EQ(run.get_metric(Metric::BaseLayerFpsMin), 0) << role;
  }
}

TEST(CpuStallMetrics, AStallDoesNotEndTheRecoveryFromAFault) {
  IdealRun run(R"(events = [{kind = 'crash', role = 'relay', at_s = 5},
                            {kind = 'cpu_stall', role = 'relay', at_s = 6, stall_fraction = 0.1}])");
  run.add_fault(0, {"relay-1"});
  run.add_fault(1, {"relay-2"});
  run.freeze_between(6500ms, 7500ms);
  EXPECT_EQ(run.get_metric(Metric::RecoveryMaxMs), 2500);
}

}  // namespace
}  // namespace voxcast
