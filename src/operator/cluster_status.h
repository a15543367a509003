#pragma once

#include <map>

#include <nlohmann/json.hpp>

#include "operator/operator_client.h"

namespace voxcast {

// True if node, an element of the status's "nodes", refuses this program's other requests.
bool has_other_protocol_version(const nlohmann::json& node);

Task<Result<nlohmann::json>> fetch_node_status(HttpClient& client, NodeRecord node);

// Asks nodes for their status, concurrently, and returns an array with one document for each.
Task<nlohmann::json> collect_node_statuses(OperatorClient& client, std::vector<NodeRecord> nodes);

// Asks every node for its status, concurrently, and returns the document of `voxcast status
// --json`. If no control node has a quorum, it uses OperatorClient::fetch_cached_nodes().
Task<nlohmann::json> collect_cluster_status(OperatorClient& client);

// Returns the state that viewers experience, given the nodes' status documents. It differs from the
// stored state after a loss of etcd, or while a node is cut off from it. Live takes precedence.
StageState get_applied_state(const StageRecord& stage, const nlohmann::json& nodes);

// Returns the state of a stage on each node that carries it.
std::map<NodeName, StageState> collect_node_states(const StageName& name,
                                                   const nlohmann::json& nodes);

// Returns the time since the capture of the newest frame that a relay or archive node has received
// of stage, an element of its "stages". Returns nothing if the node does not report that.
std::optional<double> get_silence_seconds(const nlohmann::json& node, const nlohmann::json& stage);

// nodes holds each node's status document. docs/monitoring.md describes the result.
nlohmann::json summarize_stage(const StageRecord& stage, const nlohmann::json& nodes);
nlohmann::json summarize_cluster(std::vector<StageRecord> stages, nlohmann::json nodes,
                                 bool has_control_quorum);

}  // namespace voxcast
