#pragma once

#include "node/operator/operator_client.h"

namespace voxcast {

// Returns once every reachable encoder and relay of the stage applies the new state.
Task<Status> set_stage_state(OperatorClient& client, StageName name, StageState state);

// Ends the show first. If a node does not confirm that, it removes the stage and returns the error.
Task<Status> remove_stage(OperatorClient& client, StageName name);

// Adds a stage, or changes the settings of an existing one and keeps its state.
Task<Status> apply_stage_settings(OperatorClient& client, StageRecord stage);

// Makes the running cluster's stages and nodes those of the configuration file.
Task<Status> apply_configured_membership(OperatorClient& client);

}  // namespace voxcast
