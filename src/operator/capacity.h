#pragma once

#include <vector>

#include <nlohmann/json.hpp>

#include "cluster/membership.h"

namespace voxcast {

// Adds to a status document each stage's viewer_mbps
// and the spare_full_rate_viewer_count of each stage and of the cluster. See docs/monitoring.md.
void add_full_rate_capacity(nlohmann::json& status, const std::vector<StageRecord>& stages);

}  // namespace voxcast
