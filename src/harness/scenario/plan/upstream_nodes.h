#pragma once

#include "harness/scenario/plan/plan.h"

namespace voxcast {

// Returns the indices of the nodes from which a relay may take a stage, in its order of preference.
std::vector<int> list_upstream_nodes(const Plan& plan, int stage_index, int relay_node_index);

}  // namespace voxcast
