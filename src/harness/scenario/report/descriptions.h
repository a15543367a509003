#pragma once

#include <string>

#include "harness/scenario/metrics/evaluation.h"

// The plain-text phrases that the summary and the HTML report share.
namespace voxcast {

std::string format_metric_value(std::optional<double> value);
// Such as "freeze_max_ms <= 100 [broadband] 19-25 s".
std::string describe_criterion(const Scenario& scenario, const Criterion& criterion);
// Such as "pause relay-2" or "link_change mobile".
std::string describe_event(const RunContext& context, int event_index);
// Such as "concert, scale cores_8, seed 1, simulate".
std::string describe_run(const RunContext& context);
// Returns "invalid", "failed" or "passed".
std::string_view describe_outcome(const RunRecord& record, const Evaluation& evaluation);

}  // namespace voxcast
