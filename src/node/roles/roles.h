#pragma once

#include "node/role_host.h"
#include "rig/image_source.h"

// Each function connects one role's state machine to its configuration and to real I/O, and runs
// it until it has drained.
namespace voxcast {

// On an encoder, for operators. Body: a stage name. Returns a PNG of a recent frame.
inline constexpr const char* preview_route = "/preview";
// On an encoder, for operators. Body: a stage name. Restarts the estimation of its rigs' errors.
inline constexpr const char* calibration_route = "/calibrate";
// On a rig, for operators. Body: any. Starts a capture of the empty stage.
inline constexpr const char* background_route = "/capture-background";
inline constexpr const char* set_objects_route = "/set-objects";

// The file's settings count only until the stage is added to the cluster.
StageRecord get_stage_settings(RoleHost& host, const StageName& name);
// Returns null for a rig without images.
Result<std::unique_ptr<ImageSource>> open_image_source(const RigConfig& rig,
                                                       const StageRecord& stage);

Status run_rig_role(RoleHost& host);
Status run_encoder_role(RoleHost& host);
Status run_relay_role(RoleHost& host);
Status run_archive_role(RoleHost& host);

}  // namespace voxcast
