#pragma once

#include "harness/scenario/metrics/run_context.h"

namespace voxcast {

// Returns the metrics that are the same for every cohort: archive, encoders, particles and memory.
MetricValues compute_cluster_metrics(const RunContext& context, const IntervalSet& windows);

}  // namespace voxcast
