#pragma once

#include <functional>

#include "config/cluster_config.h"

namespace voxcast {

struct LocalShowEndpoints {
  std::size_t node_count = 0;
  std::string viewer_url;     // With the demo ticket; empty if no relay serves browsers.
  std::string dashboard_url;  // With its access token; empty if the web assets are missing.
};

// Runs every node of config on this machine, restarts those that exit, and serves the dashboard,
// until SIGTERM or SIGINT. Calls handle_ready once the show can be watched.
Status run_local_show(ClusterConfig config,
                      const std::function<void(const LocalShowEndpoints&)>& handle_ready);

}  // namespace voxcast
