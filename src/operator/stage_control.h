#pragma once

#include "operator/operator_client.h"

namespace voxcast {

// The state that the author of a command has seen.
struct StageCondition {
  ClusterTime expected_change_time;
  bool allows_same_show = false;    // Later changes count only if they follow a later end.
  TimePoint deadline = no_timeout;  // For going live.
};

// Returns once every reachable encoder and relay has the command. Fails with Conflict if another
// command overtakes it, or if the stage is in another state and does not meet condition. A live
// stage can always be held.
Task<Status> set_stage_state(OperatorClient& client, StageName name, StageState state,
                             std::optional<StageCondition> condition = std::nullopt);

// Ends the show first, and keeps the stage if set_stage_state() fails.
Task<Status> remove_stage(OperatorClient& client, StageName name);

// Adds a stage and waits for the nodes, as set_stage_state() does. Of an existing stage, it changes
// only the settings.
Task<Status> apply_stage_settings(OperatorClient& client, StageRecord stage);

// Makes the running cluster's stages and nodes those of the configuration file.
Task<Status> apply_configured_membership(OperatorClient& client);

}  // namespace voxcast
