#pragma once

#include "harness/loadtest/run_directory.h"
#include "harness/scenario/quality/content_catalog.h"

namespace voxcast {

// Time 0 on the cluster timebase, which identifies the parts of one run.
inline constexpr const char* start_time_diagnostic_name = "start_cluster_time_s";
inline constexpr const char* rig_count_diagnostic_name = "rig_count";

// Keeps the scales among the record's diagnostics, where score_run() finds them.
void store_decode_time_scales(const DecodeTimeScales& scales, RunRecord& record);

// Merges the parts of one run of plan, scores it and writes its reports as report_run() does.
// parts starts with part 0. Returns the exit status.
Result<int> score_run(const Plan& plan, std::span<const RunDirectory> parts,
                      const std::string& report_path, const std::string& seconds_csv_path);

}  // namespace voxcast
