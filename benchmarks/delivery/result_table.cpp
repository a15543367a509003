#include "result_table.h"

#include <fmt/format.h>

#include <numeric>

#include "harness/scenario/report/descriptions.h"

namespace voxcast {
namespace {

void print_group(std::string_view name, const std::vector<const GroupEvaluation*>& groups) {
  TimeSeriesBin total;
  VerdictCounts counts{};
  double min_good_fraction = 1;
  double min_frame_rate = std::numeric_limits<double>::infinity();
  for (const GroupEvaluation* group : groups) {
    total.merge_from(group->time_series.get_total());
    std::ranges::transform(counts, group->verdict_counts, counts.begin(), std::plus());
    min_good_fraction =
        std::min(min_good_fraction, group->metrics[Metric::GoodSecondFraction].value_or(1));
    min_frame_rate =
        std::min(min_frame_rate, group->metrics[Metric::BaseLayerFpsMin].value_or(min_frame_rate));
  }
  if (total.second_count == 0) return;
  const auto get_max = [&](Metric metric) {
    return std::accumulate(groups.begin(), groups.end(), 0.0, [&](double value, const auto* group) {
      return std::max(value, group->metrics[metric].value_or(0));
    });
  };
  fmt::print("{:<18}{:7.4f}{:7.4f}{:5.1f}{:7.0f}{:6.0f}{:9.1f}{:7.1f}{:5.2f}{:7.1f} ", name,
             1.0 * total.good_second_count / total.second_count, min_good_fraction, min_frame_rate,
             get_max(Metric::FreezeMaxMs), get_max(Metric::ExcessAgeP99Ms),
             get_max(Metric::QualitySwitchesPerMinuteP95),
             8e-6 * total.received_size / total.second_count,
             1.0 * total.received_size / total.fair_share_size,
             total.layer_count_sum / std::max<double>(total.frame_count, 1));
  for (std::size_t index = 1; index < counts.size(); ++index) {
    if (counts[index] > 0) fmt::print(" {}={}", second_verdict_names[index], counts[index]);
  }
  fmt::print("\n");
}

void print_failed_criteria(const Scenario& scenario, std::span<const SeedResult> results) {
  for (std::size_t index = 0; index < scenario.criteria.size(); ++index) {
    std::string values;
    for (const SeedResult& result : results) {
      const CriterionResult& criterion = result.evaluation->criteria[index];
      if (criterion.status == CriterionStatus::Fail)
        values += " " + format_metric_value(criterion.value);
    }
    if (!values.empty())
      fmt::print("fail: {}:{}\n", describe_criterion(scenario, scenario.criteria[index]), values);
  }
}

}  // namespace

void print_results(const Scenario& scenario, std::span<const SeedResult> results) {
  fmt::print("\n{:<18}   good  worst  fps freeze   age switches Mbit/s used layers\n",
             "[" + scenario.name + "]");
  for (std::size_t index = 0; index <= scenario.cohorts.size(); ++index) {
    const bool is_cohort = index < scenario.cohorts.size();
    std::vector<const GroupEvaluation*> groups;
    for (const SeedResult& result : results) {
      groups.push_back(is_cohort ? &result.evaluation->cohorts[index]
                                 : &result.evaluation->audience);
    }
    print_group(is_cohort ? scenario.cohorts[index].name : "all", groups);
  }
  print_failed_criteria(scenario, results);
  std::map<std::string, double> diagnostics;
  for (const SeedResult& result : results) {
    for (const auto& [name, value] : result.diagnostics)
      diagnostics[name] = std::max(diagnostics[name], value);
  }
  for (const auto& [name, value] : diagnostics) fmt::print("{}: {:.2f}\n", name, value);
}

}  // namespace voxcast
