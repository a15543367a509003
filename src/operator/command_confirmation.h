#pragma once

#include "cluster/http_call.h"
#include "control/log/command.h"

namespace voxcast {

struct Confirmation {
  std::vector<NodeRecord> unreachable_nodes;
  std::vector<NodeRecord> pending_nodes;  // They have answered, but lack the command.
};

// Returns those of nodes that have not confirmed that they have the command id. Each relay answers
// for the relays below it, so only the roots are asked, and then the relays that no answer lists.
// membership gives the order of the relays.
Task<Confirmation> confirm_command(HttpClient& client, TaskTimer& timer,
                                   const Membership& membership, std::vector<NodeRecord> nodes,
                                   CommandId id);

}  // namespace voxcast
