#pragma once

#include <nlohmann/json.hpp>

#include "node/operator/operator_client.h"

namespace voxcast {

// Asks nodes for their status, concurrently, and returns an array with one document for each.
Task<nlohmann::json> collect_node_statuses(OperatorClient& client, std::vector<NodeRecord> nodes,
                                           Quorum quorum = {});

// Asks every node for its status, concurrently, and returns the document of `voxcast status
// --json`. If no control node has a quorum, it asks the nodes of the configuration instead.
Task<nlohmann::json> collect_cluster_status(OperatorClient& client);

// nodes holds each node's status document. docs/monitoring.md describes the result.
nlohmann::json summarize_stage(const StageRecord& stage, const nlohmann::json& nodes);

}  // namespace voxcast
