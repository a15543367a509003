#pragma once

#include "config/cluster_config.h"

namespace voxcast {

struct EnrolledRelayOptions {
  std::vector<Address> control_addresses;
  std::filesystem::path token_path;
  std::filesystem::path directory = "voxcast-relay";  // For the credentials and the node's data.
  // Enrollment sets name, region, thread_count and max_sessions_per_ticket.
  NodeConfig node{.listen = {"0.0.0.0", 7400}};
};

// Enrolls, and runs the relay and renews its certificate until a termination signal.
Status run_enrolled_relay(const EnrolledRelayOptions& options);

}  // namespace voxcast
