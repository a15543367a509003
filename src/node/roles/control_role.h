#pragma once

#include "node/node_process.h"

namespace voxcast {

// Runs an etcd member and the ControlService in front of it, until EventLoop::stop(). See
// EtcdSupervisor for forces_new_cluster.
Status run_control_role(NodeProcess& process, bool forces_new_cluster);

}  // namespace voxcast
