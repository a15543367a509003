#pragma once

#include <string>

#include <nlohmann/json_fwd.hpp>

namespace voxcast {

inline constexpr const char* metrics_content_type = "text/plain; version=0.0.4";

// Converts a node's status document to Prometheus text. Each number or Boolean becomes a metric
// named voxcast_ plus its path: a counter if the name ends in _total, otherwise a gauge;
// "viewer_count" becomes "viewers". Each element of an array "KEYs" gets the label KEY, set to its
// member "name" or else to its index.
std::string format_metrics(const nlohmann::json& status);

}  // namespace voxcast
