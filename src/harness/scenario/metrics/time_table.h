#pragma once

#include "harness/scenario/metrics/relay_arrivals.h"
#include "timing/frame_phases.h"

namespace voxcast {

struct RoleUse {
  int process_count = 0;
  ResourceUse use;  // The sum over those processes and over the run.
};

// Where the time of a run went. A part is empty if the record has no timings for it.
struct TimeTable {
  PhaseHistograms phases;
  std::vector<PhaseHistograms> cohort_phases;
  std::size_t sample_count = 0;  // Pairs of a viewer and a frame in phases.
  // Omitted from phases, since their encoder's record is missing, as after its crash.
  std::size_t unmatched_sample_count = 0;
  std::vector<FrameArrival> arrivals;
  std::map<std::string, RoleUse> roles;
};

TimeTable compute_time_table(const RunContext& context);

}  // namespace voxcast
