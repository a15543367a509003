#pragma once

#include <string>

#include <nlohmann/json_fwd.hpp>

namespace voxcast {

// Summaries of one node's status document, for the terminal and the dashboard.
std::string_view describe_node_state(const nlohmann::json& node);
std::string describe_node_activity(const nlohmann::json& node);

// Formats the result of collect_cluster_status() for a terminal.
std::string format_status_text(const nlohmann::json& status);

}  // namespace voxcast
