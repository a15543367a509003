#pragma once

#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json_fwd.hpp>

namespace voxcast {

// Returns the member "alarms" of a cluster's status, critical ones first. This is the only
// definition of the alarms that the dashboard, `voxcast status` and Prometheus report.
nlohmann::json derive_alarms(const nlohmann::json& status);

std::vector<std::string_view> list_alarm_names();

// Converts the result of derive_alarms() to Prometheus text.
// Also exports the load of each ready relay, since Prometheus cannot scrape enrolled ones.
std::string format_alarm_metrics(const nlohmann::json& alarms, const nlohmann::json& nodes);

}  // namespace voxcast
