#pragma once

#include <span>
#include <vector>

#include "cluster/membership.h"

// Which node takes the cluster time from which, as pure functions of a membership.
namespace voxcast {

// Encoders come first, since they start the timebase and are close to the rigs. The pointers refer
// to membership.
std::vector<const NodeRecord*> rank_timebase_nodes(const Membership& membership);

// Returns the indices of the other nodes: the parent, the rest of those above, then those below.
// A rig is the last choice of nodes outside the venue, which it may not accept.
std::vector<std::size_t> order_timebase_sources(std::span<const NodeRecord* const> nodes,
                                                std::size_t own_index);

// Returns the relays and archive nodes whose parent is the encoder.
std::vector<NodeName> list_timebase_children(const Membership& membership,
                                             const NodeName& encoder_name);

}  // namespace voxcast
