#pragma once

#include "operator/local/local_config.h"

namespace voxcast {

// Loads directory's configuration, or creates it from layout, and issues the missing credentials.
// With is_layout_required, an existing configuration must have been created from the same layout.
Result<ClusterConfig> prepare_cluster_directory(const std::filesystem::path& directory,
                                                const LocalClusterLayout& layout,
                                                bool is_layout_required);

}  // namespace voxcast
