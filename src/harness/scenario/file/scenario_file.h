#pragma once

#include <string>
#include <string_view>

#include "core/result.h"
#include "harness/scenario/scenario.h"

namespace voxcast {

// An error names the file, the line, the key and its value.
Result<Scenario> load_scenario(const std::string& path);
// path appears in error messages and locates relative downlink_trace paths.
Result<Scenario> parse_scenario(std::string_view text, const std::string& path);

}  // namespace voxcast
