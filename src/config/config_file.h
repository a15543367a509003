#pragma once

#include <filesystem>

#include "config/cluster_config.h"

namespace voxcast {

// The directory that `voxcast up` and `voxcast init` use unless they are given another.
inline constexpr std::string_view default_cluster_directory = "voxcast-data";

// Returns $VOXCAST_CONFIG if it is set, else the file in default_cluster_directory.
std::filesystem::path get_default_config_path();

// An error names the file, the key, its value and what is allowed.
Result<ClusterConfig> load_config(const std::filesystem::path& path);

// text holds keys of a table [stages.NAME]. The settings that it omits stay.
Status apply_stage_settings_toml(std::string_view text, StageRecord& stage);

std::string format_config(const ClusterConfig& config);
// Writes config to config.path, atomically.
Status save_config(const ClusterConfig& config);

}  // namespace voxcast
