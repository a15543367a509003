#pragma once

#include <filesystem>

#include "core/identity.h"
#include "core/result.h"
#include "harness/loadtest/rig/rig_feed.h"

namespace voxcast {

// The hidden subcommand that calls run_rig_player().
inline constexpr const char* rig_player_command_name = "loadtest-rig";

// Runs a rig node whose camera is a RigFeed, until the process is killed.
Status run_rig_player(const std::filesystem::path& config_path, const NodeName& name,
                      const std::string& feed_path);

// Returns by how many frame intervals a camera follows the nominal instant of frame_index. Cameras
// run freely on their rigs' clocks up to a limit, and then drift back together.
double get_camera_phase(const RigFeedSettings& settings, std::int64_t frame_index);

}  // namespace voxcast
