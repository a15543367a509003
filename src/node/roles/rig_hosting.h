#pragma once

#include "node/role_host.h"
#include "rig/rig_server.h"

// Hosts a rig with any sources: the configured ones, a camera's driver or a recorded show.
namespace voxcast {

// options needs only the sources.
std::unique_ptr<RigServer> make_rig_server(RoleHost& host, RigServerOptions options);
// Restores the calibration from the data directory, and saves each change there.
// make_rig_server() does this itself.
void persist_calibration(RoleHost& host, ImageCorrector& corrector);
// Returns null for audio = "none" or "driver".
Result<std::unique_ptr<AudioSource>> open_audio_source(const RigConfig& rig);
// Returns the rig's members of the node's status.
nlohmann::json describe_rig(RigServer& server);
// Returns when server has drained.
void run_rig_server(RoleHost& host, RigServer& server);

}  // namespace voxcast
