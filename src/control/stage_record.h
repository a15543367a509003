#pragma once

#include "cluster/membership.h"

// The settings of a stage are the fields that a configuration file sets, except its name and state.
namespace voxcast {

void copy_stage_settings(const StageRecord& source, StageRecord& target);
bool has_same_settings(const StageRecord& stage, const StageRecord& other);

}  // namespace voxcast
