#pragma once

#include <string>
#include <string_view>

#include "cluster/membership.h"
#include "core/result.h"

// A stage's settings as a JSON object, with the keys and the limits of voxcast.toml.
namespace voxcast {

std::string format_stage_settings_json(const StageRecord& stage);
// Keeps the settings that text omits. After a failure, some others may have changed.
Status apply_stage_settings_json(std::string_view text, StageRecord& stage);

}  // namespace voxcast
