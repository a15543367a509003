#pragma once

#include <list>

#include "harness/loadtest/browser/page_probe.h"
#include "harness/loadtest/cluster/cluster_layout.h"
#include "harness/loadtest/network/network_state.h"
#include "harness/loadtest/scheduling_delay.h"
#include "harness/scenario/record/run_record.h"

namespace voxcast {

// Runs a plan's browser viewers, each with one thread for its Chromium and one for its link.
class BrowserAudience {
 public:
  BrowserAudience();
  ~BrowserAudience();

  // Call in the cluster's network namespace. Returns when every browser is ready. All references
  // must outlive the audience.
  Status start_browsers(const ClusterConfig& config, const NodeDirectory& nodes,
                        NetworkState& network, BrowserTransport transport,
                        const std::filesystem::path& directory);
  // Returns at once; the threads run until the end of the timeline.
  void start_viewers(TimePoint time_zero);
  // Waits for the threads and adds their viewers to record. Returns the links' scheduling delays.
  DelayHistogram finish_run(RunRecord& record);

 private:
  struct Browser;
  std::list<Browser> browsers_;
};

}  // namespace voxcast
