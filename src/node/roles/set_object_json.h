#pragma once

#include <nlohmann/json.hpp>

#include "calibration/set_finder.h"

namespace voxcast {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SetObject, area, height_m, is_kept)

}  // namespace voxcast
