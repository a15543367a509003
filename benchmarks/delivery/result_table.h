#pragma once

#include <span>

#include "harness/scenario/metrics/evaluation.h"

namespace voxcast {

struct SeedResult {
  std::optional<Evaluation> evaluation;
  std::map<std::string, double> diagnostics;
};

// Prints one row per cohort, pooled over the seeds, then each criterion that failed with any seed.
void print_results(const Scenario& scenario, std::span<const SeedResult> results);

}  // namespace voxcast
