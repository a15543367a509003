#pragma once

#include "protocol/viewer_messages.h"
#include "relay/shard_messages.h"
#include "security/access_verifier.h"

// A stage's command in force, in a form that relays can exchange through an untrusted viewer.
namespace voxcast {

StageProof issue_stage_proof(const AccessVerifier& verifier, ClusterTime cluster_now,
                             const ShardStage& stage);
// Returns the command in proof if a relay has just signed it for stage, and stage lacks it. The
// caller must verify the control node's signature in the result.
std::optional<CommandBatch> read_unknown_command(const AccessVerifier& verifier,
                                                 ClusterTime cluster_now, const ShardStage& stage,
                                                 const StageProof& proof);

}  // namespace voxcast
