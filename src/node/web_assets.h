#pragma once

#include <filesystem>

#include "transport/http.h"

namespace voxcast {

// For a response that may change. A CDN answers a crowd from its copy, also while no relay answers
// it.
inline constexpr const char* short_cache_control = "max-age=10, stale-if-error=86400";

// Returns share/voxcast/web beside the executable's directory, in a build tree or an installation.
std::filesystem::path get_web_asset_directory();

// Reads every file under directory into memory, so that no request touches the disk, and returns a
// handler that serves them. The path "/" serves index_path.
Result<HttpHandler> load_web_assets(const std::filesystem::path& directory,
                                    const std::string& index_path);

}  // namespace voxcast
