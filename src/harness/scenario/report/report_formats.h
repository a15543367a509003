#pragma once

#include <string>

#include "harness/scenario/metrics/evaluation.h"

namespace voxcast {

std::string format_json_report(const RunContext& context, const Evaluation& evaluation);
// One self-contained page without scripts.
std::string format_html_report(const RunContext& context, const Evaluation& evaluation);
// For a terminal.
std::string format_summary(const RunContext& context, const Evaluation& evaluation);
// One row for each viewer-second.
std::string format_seconds_csv(const RunContext& context);
// One row for each FreezeSample.
std::string format_freezes_csv(const RunContext& context);

}  // namespace voxcast
