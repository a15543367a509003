#include "operator/local/cluster_directory.h"

#include <algorithm>

#include "config/config_file.h"
#include "node/provisioning.h"

namespace voxcast {
namespace {

std::string format_layout(ClusterConfig config) {
  std::ranges::sort(config.stages, {}, &StageRecord::name);
  std::ranges::sort(config.nodes, {}, &NodeConfig::name);
  for (NodeConfig& node : config.nodes) {
    for (Address* listener : node.get_listeners()) listener->port = 0;
    // No option sets it, and an earlier release wrote another default.
    node.encoder.spool_duration_s = 0;
  }
  return format_config(config);
}

}  // namespace

Result<ClusterConfig> prepare_cluster_directory(const std::filesystem::path& directory,
                                                const LocalClusterLayout& layout,
                                                bool is_layout_required) {
  const Result<ClusterConfig> generated = make_local_config(directory, layout);
  VOXCAST_RETURN_IF_ERROR(generated);
  Result<ClusterConfig> config = load_config(generated->path);
  if (!config && config.error().code == ErrorCode::NotFound) {
    VOXCAST_RETURN_IF_ERROR(save_config(*generated));
    config = load_config(generated->path);
  }
  VOXCAST_RETURN_IF_ERROR(config);
  if (is_layout_required && format_layout(*config) != format_layout(*generated)) {
    return make_error(ErrorCode::Conflict, config->path.string() +
                                               " describes another cluster than these options do; "
                                               "edit that file, or choose another --directory");
  }
  VOXCAST_RETURN_IF_ERROR(issue_missing_credentials(*config));
  return config;
}

}  // namespace voxcast
