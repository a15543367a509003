#pragma once

#include "config/cluster_config.h"

namespace voxcast {

// Fails if a relay would receive tickets in clear text from outside a private network.
Status check_web_exposure(const NodeConfig& node);

}  // namespace voxcast
