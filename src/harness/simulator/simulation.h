#pragma once

#include <functional>

#include "harness/scenario/quality/content_catalog.h"

namespace voxcast {

struct SimulationOptions {
  int thread_count = 1;  // Does not affect the result.
  // Records the heap of this whole process in each cycle, so it suits only one simulation at a
  // time.
  bool measures_memory = false;
  std::function<void(RunTime time)> report_progress;  // Called after each simulated second.
};

// Runs the production node and client logic through plan in virtual time.
RunRecord run_simulation(const Plan& plan, const ContentCatalog& catalog,
                         const SimulationOptions& options = {});

}  // namespace voxcast
