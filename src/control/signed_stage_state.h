#pragma once

#include "cluster/membership.h"
#include "protocol/node_messages.h"

// Lets rigs, relays and viewers carry a stage's state to nodes that cannot reach etcd. Only a
// control node can sign one.
namespace voxcast {

// With a longer signature, a StageProof would not fit a datagram.
inline constexpr std::size_t max_state_signature_size = 850;

StageStateVersion get_state_version(const StageRecord& stage);
void set_state_version(StageRecord& stage, const StageStateVersion& state);
// Returns the bytes that a StateSignature covers.
std::string format_signed_state(const StageName& name, const StageStateVersion& state);

// Sends nothing unless state is signed and later than peer_change_time.
void send_later_state(Transport& transport, ConnectionId connection, const StageName& name,
                      const StageStateVersion& state, ClusterTime peer_change_time = {});
// Returns true if update is a state of stage name, is later than current, and has a valid
// signature.
bool is_authentic_update(const Transport& transport, const SignedStageState& update,
                         const StageName& name, const StageStateVersion& current);

}  // namespace voxcast
