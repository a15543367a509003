#pragma once

#include <memory>

#include "harness/scenario/metrics/audience_metrics.h"
#include "harness/scenario/metrics/time_series.h"
#include "harness/scenario/metrics/time_table.h"

namespace voxcast {

// The results of all viewers or of one cohort, over the whole run.
struct GroupEvaluation {
  MetricValues metrics;
  VerdictCounts verdict_counts{};
  Histogram freezes_ms;
  TimeSeries time_series;
};

enum class CriterionStatus : std::uint8_t { Pass, Fail, Skipped };
inline constexpr std::string_view criterion_status_names[] = {"pass", "fail", "skipped"};

struct CriterionResult {
  Criterion criterion;
  std::optional<double> value;  // With several cohorts, the worst.
  CriterionStatus status = CriterionStatus::Skipped;

  bool fails_run() const {
    return criterion.level == CriterionLevel::Required && status != CriterionStatus::Pass;
  }
};

struct Evaluation {
  GroupEvaluation audience;
  std::vector<GroupEvaluation> cohorts;
  std::vector<CriterionResult> criteria;
  bool has_exited_node = false;
  TimeTable time_table;
  // The same for the viewers of the valid parts alone, if some parts are invalid and others not.
  std::shared_ptr<const Evaluation> valid_parts;
  std::size_t viewer_count = 0;

  bool has_passed() const {
    return !has_exited_node && std::ranges::none_of(criteria, &CriterionResult::fails_run);
  }
};

// Computes every metric and checks the criteria, on all cores.
Evaluation evaluate_run(const RunContext& context);

}  // namespace voxcast
