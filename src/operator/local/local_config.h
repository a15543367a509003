#pragma once

#include "config/cluster_config.h"
#include "runtime/port_allocator.h"

namespace voxcast {

struct LocalClusterLayout {
  std::string host = "127.0.0.1";
  std::vector<StageName> stages = {"main"};
  StageState initial_state = StageState::Live;
  bool allows_rewind = true;
  int rigs_per_stage = 12;
  int encoder_count = 2;
  int relay_count = 3;
  int archive_count = 3;
  RigConfig rig = {.audio = "generated"};  // The sources of every stage.
  RelayConfig relay;
};

// Describes a cluster on this machine with three control nodes, named like "relay-1" and "rig-12".
Result<ClusterConfig> make_local_config(const std::filesystem::path& directory,
                                        const LocalClusterLayout& layout);

// Moves each listener whose port is taken to a free port.
Status reassign_taken_ports(ClusterConfig& config);

}  // namespace voxcast
