#pragma once

#include <map>
#include <string>

#include "harness/scenario/quality/content_sample.h"
#include "harness/scenario/scenario.h"

namespace voxcast {

// A figure that the gate records for each run.
struct GateMeasure {
  std::string_view name;
  int worse_sign;  // 1 if a higher value is worse, -1 if a lower one is, 0 if neither.
  int decimal_count;
};

// docs/simulator.md defines each.
inline constexpr GateMeasure gate_measures[] = {
    {"failed%", 1, 1},    {"bad%", 1, 2},     {"coarse%", 1, 2},   {"switches", 1, 1},
    {"luma_steps", 1, 1}, {"fps", -1, 2},     {"freeze_ms", 1, 0}, {"audio_ms", 1, 0},
    {"age_ms", 1, 0},     {"error_mm", 1, 2}, {"luma_db", -1, 2},  {"mbps", 0, 2}};

// By GateMeasure::name. A measure is absent if the run gave nothing to evaluate it on.
using MeasureValues = std::map<std::string, double>;

struct RunOutcome {
  // Why the run is invalid, and each required criterion that it fails. Empty if it passes.
  std::string failure;
  std::map<std::string, MeasureValues> groups;  // By cohort name; "" for all viewers.
};

// Returns scale_name, unless the scenario has only one scale.
const std::string& select_scale_name(const Scenario& scenario, const std::string& scale_name);

// Simulates scenario at select_scale_name() on the calling thread, with one content sample for each
// kind of scene segment.
Result<RunOutcome> simulate_outcome(const Scenario& scenario, const std::string& scale_name,
                                    ContentSampleCache& cache);

}  // namespace voxcast
