#pragma once

#include "operator/operator_client.h"

// Operator requests that outlast an election in etcd, and whose result says what was stored.
namespace voxcast {

Task<Result<Membership>> fetch_membership_with_retries(OperatorClient& client);

// Sends body to target, one of control_routes, until it succeeds. A request can take effect
// although its answer is lost, so after each failure is_applied decides from the stored membership.
Task<Status> commit_change(OperatorClient& client, std::string target, std::string body,
                           std::function<bool(const Membership&)> is_applied);

Task<Status> remove_node(OperatorClient& client, NodeName name);
// Stores the records of a running node with the operator's authority, whatever their signatures.
Task<Status> import_node_records(OperatorClient& client, NodeName name);

}  // namespace voxcast
