#pragma once

#include <functional>

#include "core/identity.h"

namespace voxcast {

// Makes spdlog write one JSON object per line to standard error: time, level, node and message.
// Another thread writes, so that a stalled reader of the log cannot stop the node.
void start_structured_log(const NodeName& node_name);

// Calls write_output, but ends the process with exit_status if a stalled reader of the log blocks
// it.
void write_final_output(int exit_status, const std::function<void()>& write_output);

}  // namespace voxcast
