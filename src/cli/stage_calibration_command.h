#pragma once

#include <functional>

#include "cli/cluster_options.h"
#include "core/identity.h"

namespace voxcast {

// Adds the options of `voxcast stage calibrate` to command, and returns what runs it.
std::function<Status(OperatorClient&, const StageName&)> add_calibration_options(CLI::App& command);

}  // namespace voxcast
