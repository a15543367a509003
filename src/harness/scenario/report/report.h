#pragma once

#include <string>

#include "harness/scenario/metrics/quality_model.h"
#include "harness/scenario/plan/plan.h"
#include "harness/scenario/record/run_record.h"

namespace voxcast {

// Exit statuses of `voxcast loadtest` and `voxcast simulate`.
inline constexpr int exit_criteria_passed = 0;
inline constexpr int exit_criterion_failed = 1;
inline constexpr int exit_invalid_scenario = 2;
inline constexpr int exit_invalid_run = 3;

// Evaluates the run and prints a summary. Unless report_path is empty, writes the JSON report there
// and the HTML report beside it. Unless seconds_csv_path is empty, writes every viewer-second
// there, and the samples of freezes beside it. Returns the exit status.
int report_run(const Plan& plan, const RunRecord& record, const QualityModel& quality,
               const std::string& report_path, const std::string& seconds_csv_path = {});

}  // namespace voxcast
