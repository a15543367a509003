#pragma once

#include "control/log/command.h"
#include "operator/operator_client.h"

namespace voxcast {

// Each argument is a ticket or an id. Only a genuine ticket tells when its revocation may expire.
std::vector<Revocation> make_revocations(const ClusterConfig& config,
                                         const std::vector<std::string>& arguments);

// Stores the revocations in etcd, and sends them to each relay and encoder that does not confirm
// them, so that they take effect without etcd. Returns the relays that did not answer. Fails if
// those are more than half, or if etcd has not stored the revocations.
Task<Result<std::vector<NodeName>>> revoke_tickets(OperatorClient& client,
                                                   std::vector<Revocation> revocations);

}  // namespace voxcast
