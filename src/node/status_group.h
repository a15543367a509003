#pragma once

#include "cluster/http_call.h"

// Collects the statuses of many relays through a few: each of those asks its group, and returns all
// answers at once.
namespace voxcast {

// On relays, for operators. The body lists the group.
inline constexpr const char* group_status_route = "/group/status";
// On relays, for relays. The same as status_route.
inline constexpr const char* member_status_route = "/group/member-status";
inline constexpr std::size_t max_status_group_size = 32;

// Answers group_status_route.
Task<Result<std::string>> serve_group_status(HttpClient& client, TaskTimer& timer,
                                             std::string body);

// Returns the body of status_route from each of nodes. A node that no group answers for is asked
// directly, so a dead relay costs time, but no other relay's status.
Task<std::vector<Result<std::string>>> fetch_statuses(HttpClient& client, TaskTimer& timer,
                                                      std::vector<NodeRecord> nodes,
                                                      Duration timeout);

}  // namespace voxcast
