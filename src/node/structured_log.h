#pragma once

#include "core/identity.h"

namespace voxcast {

// Makes spdlog write one JSON object per line to standard error: time, level, node and message.
// Another thread writes, so that a stalled reader of the log cannot stop the node.
void start_structured_log(const NodeName& node_name);

}  // namespace voxcast
