#pragma once

#include "harness/loadtest/browser/page_probe.h"
#include "harness/loadtest/rig/capture_source.h"
#include "harness/loadtest/run_directory.h"
#include "harness/scenario/plan/plan.h"

namespace voxcast {

struct LoadTestOptions {
  // Of a running cluster. If empty, the test starts its own cluster on this machine.
  std::filesystem::path cluster_config_path;
  // The viewers are divided among part_count processes. Part 0 also runs the first share of the
  // rigs.
  int part_index = 0;
  int part_count = 1;
  RigShare rig_share;                     // A process with an index above 0 runs only rigs.
  std::optional<ClusterTime> start_time;  // Of the timeline. Default: as soon as possible.
  int viewer_thread_count = 0;            // 0: chosen from the number of viewers and cores.
  BrowserTransport browser_transport = BrowserTransport::Srtp;
};

// Executes the plan on real processes and writes what score_run() needs to directory, which must be
// empty or absent. With browser viewers, the calling thread enters a new network namespace.
Status run_load_test(const Plan& plan, const LoadTestOptions& options,
                     const RunDirectory& directory);

}  // namespace voxcast
