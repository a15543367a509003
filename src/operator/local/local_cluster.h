#pragma once

#include <map>
#include <set>

#include "config/cluster_config.h"
#include "node/child_process.h"

namespace voxcast {

// Runs nodes of a saved configuration as child processes, `voxcast ROLE --config FILE --name NAME`,
// each in its own process group. Call it from one thread that outlives it.
class LocalCluster {
 public:
  explicit LocalCluster(ClusterConfig config);

  // Kills the node first if it is running. environment holds NAME=VALUE entries; subcommand, if
  // given, replaces ROLE.
  Status start_node(const NodeName& name, std::vector<std::string> environment = {},
                    const std::vector<std::string>& subcommand = {});
  // Signals the node's process group, which for a control node includes etcd.
  void signal_node(const NodeName& name, int signal_number);
  // Sends SIGKILL and waits for the node to exit.
  void kill_node(const NodeName& name);

  std::optional<pid_t> get_process_id(const NodeName& name) const;
  // Returns the started nodes that have exited other than through kill_node().
  std::vector<NodeName> list_exited_nodes();
  std::filesystem::path get_log_path(const NodeName& name) const;

  // Blocks until every started node reports that it is ready. Fails if one exits.
  Status wait_until_ready(Duration timeout);

 private:
  ClusterConfig config_;
  std::filesystem::path executable_path_;
  std::map<NodeName, std::unique_ptr<ChildProcess>> processes_;
  std::set<NodeName> ready_nodes_;  // wait_until_ready() does not check these again.
};

}  // namespace voxcast
