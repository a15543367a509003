#pragma once

#include <stdexcept>

#include "harness/scenario/file/scenario_file.h"
#include "harness/scenario/plan/plan.h"

namespace voxcast {

// text must have a scale named "test".
inline Plan make_plan_from_text(const std::string& text) {
  const Result<Scenario> scenario = parse_scenario(text, "test.toml");
  if (!scenario) throw std::invalid_argument(scenario.error().message);
  return *make_plan(*scenario, "test");
}

}  // namespace voxcast
