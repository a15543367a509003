#pragma once

#include "config/cluster_config.h"

namespace voxcast {

// Fails unless host is a loopback address.
Status check_plain_http_dashboard(const std::string& host);

// Fails if a relay would receive tickets in clear text from outside a private network.
Status check_web_exposure(const NodeConfig& node);

}  // namespace voxcast
