#pragma once

#include <vector>

#include "harness/simulator/gate/run_outcome.h"

namespace voxcast {

// The mean and spread of one measure over the seeds of a scenario.
struct SampleStatistics {
  void add_value(double value);

  double count = 0;
  double mean = 0;
  double variance = 0;  // With Bessel's correction; 0 for one value.
};

// By row name ("SCENARIO" or "SCENARIO:COHORT"), then by GateMeasure::name.
using GateSummary = std::map<std::string, std::map<std::string, SampleStatistics>>;

void add_outcome(GateSummary& summary, const std::string& scenario_name, const RunOutcome& outcome);

std::string serialize_gate_summary(const GateSummary& summary);
Result<GateSummary> load_gate_summary(const std::string& path);

// Returns the half-width of Welch's confidence interval for the difference of the two means, or
// infinity if either sample has under two values.
double compute_difference_margin(const SampleStatistics& left, const SampleStatistics& right,
                                 double confidence);

// Prints each row's means. Under a row that baseline also has, prints the differences with their
// 99% confidence intervals, and marks those that are worse beyond the interval with "!".
std::string format_gate_table(const GateSummary& summary, const GateSummary& baseline,
                              bool includes_cohorts);

// Describes each scenario that has more failed runs or bad seconds than in baseline. The confidence
// of 99% applies to all these comparisons together (Bonferroni's correction).
std::vector<std::string> find_regressions(const GateSummary& summary, const GateSummary& baseline);

}  // namespace voxcast
