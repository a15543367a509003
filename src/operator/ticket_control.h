#pragma once

#include "operator/operator_client.h"

namespace voxcast {

// Stores the revocations in etcd, and also sends them to each configured relay and encoder, so that
// they take effect without etcd. Returns the relays that did not answer.
Task<Result<std::vector<NodeName>>> revoke_tickets(OperatorClient& client,
                                                   std::vector<std::string> ids);

}  // namespace voxcast
