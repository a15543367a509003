#pragma once

#include <vector>

#include "harness/scenario/plan/plan.h"

namespace voxcast {

using CoreList = std::vector<int>;  // Numbers of logical CPUs.

struct CoreAllocation {
  std::vector<CoreList> node_cores;  // By node index.
  CoreList shared_cores;             // Of the harness, and of the nodes without a core count.
};

// Gives each node with a core count that many of available_cores. Two such nodes share a core only
// if there are too few, and other processes use their cores only if too few others remain.
CoreAllocation allocate_cores(const Plan& plan, const CoreList& available_cores);

CoreList get_thread_affinity();
// A process that the calling thread starts inherits its affinity.
Status set_thread_affinity(const CoreList& cores);
// Applies to every thread of this process.
Status set_process_affinity(const CoreList& cores);

}  // namespace voxcast
