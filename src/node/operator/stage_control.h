#pragma once

#include "node/operator/operator_client.h"

namespace voxcast {

// Returns once every reachable encoder and relay of the stage applies the new state.
Task<Status> set_stage_state(OperatorClient& client, StageName name, StageState state);

struct StageRemoval {
  Status confirmation;  // Fails if a node may not have ended the show.
};

// Ends the show first. Succeeds if the stage is removed.
Task<Result<StageRemoval>> remove_stage(OperatorClient& client, StageName name);

// Adds a stage, or changes the settings of an existing one and keeps its state. Waits for the
// nodes, as set_stage_state() does.
Task<Status> apply_stage_settings(OperatorClient& client, StageRecord stage);

// Makes the running cluster's stages and nodes those of the configuration file.
Task<Status> apply_configured_membership(OperatorClient& client);

}  // namespace voxcast
