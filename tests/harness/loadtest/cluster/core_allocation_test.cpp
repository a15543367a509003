#include "harness/loadtest/cluster/core_allocation.h"

#include <numeric>

#include <gmock/gmock.h>

#include "harness/scenario/plan/upstream_nodes.h"
#include "harness/scenario/plan_from_text.h"

namespace voxcast {
namespace {

using testing::ElementsAre;

CoreList make_cores(int count) {
  CoreList cores(count);
  std::iota(cores.begin(), cores.end(), 10);
  return cores;
}

TEST(CoreAllocation, GivesNodesTheirOwnCoresAndTheRestToTheHarness) {
  const Plan plan = make_plan_from_text("scale.test = {relay_count = 2, relay_core_count = 2}");
  const CoreAllocation allocation = allocate_cores(plan, make_cores(7));
  EXPECT_THAT(allocation.node_cores[*plan.find_node_index("relay-1")], ElementsAre(10, 11));
  EXPECT_THAT(allocation.node_cores[*plan.find_node_index("relay-2")], ElementsAre(12, 13));
  EXPECT_THAT(allocation.shared_cores, ElementsAre(14, 15, 16));
  EXPECT_EQ(allocation.node_cores[*plan.find_node_index("encoder-1")], allocation.shared_cores);
}

TEST(CoreAllocation, KeepsThePrimaryAndTheStandbyApartOnASmallMachine) {
  const Plan plan = make_plan_from_text(
      "scale.test = {relay_count = 1, encoder_count = 9, encoder_core_count = 2}");
  const CoreAllocation allocation = allocate_cores(plan, make_cores(4));
  const std::vector<int> encoders = list_upstream_nodes(plan, 0, *plan.find_node_index("relay-1"));
  EXPECT_THAT(allocation.node_cores[encoders[0]], ElementsAre(10, 11));
  EXPECT_THAT(allocation.node_cores[encoders[1]], ElementsAre(12, 13));
  EXPECT_EQ(allocation.shared_cores, make_cores(4));
}

TEST(CoreAllocation, LimitsANodeToTheAvailableCores) {
  const Plan plan = make_plan_from_text("scale.test.relay_core_count = 8");
  EXPECT_EQ(allocate_cores(plan, make_cores(3)).node_cores[*plan.find_node_index("relay-2")],
            make_cores(3));
}

}  // namespace
}  // namespace voxcast
