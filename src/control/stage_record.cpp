#include "control/stage_record.h"

#include <tuple>

namespace voxcast {
namespace {

auto get_settings(auto& stage) {
  return std::tie(stage.frame_rate_hz, stage.volume_m, stage.voxel_size_m,
                  stage.base_layer_cap_mbps, stage.color_quality, stage.priority_boxes,
                  stage.allows_rewind, stage.max_viewer_mbps);
}

}  // namespace

void copy_stage_settings(const StageRecord& source, StageRecord& target) {
  get_settings(target) = get_settings(source);
}

bool has_same_settings(const StageRecord& stage, const StageRecord& other) {
  return get_settings(stage) == get_settings(other);
}

}  // namespace voxcast
