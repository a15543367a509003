#include "harness/scenario/report/descriptions.h"

#include <fmt/core.h>

namespace voxcast {
namespace {

constexpr std::size_t max_listed_node_count = 4;

}  // namespace

std::string format_metric_value(std::optional<double> value) {
  if (!value) return "-";
  return std::abs(*value) >= 1000 ? fmt::format("{:.0f}", *value) : fmt::format("{:.4g}", *value);
}

std::string describe_criterion(const Scenario& scenario, const Criterion& criterion) {
  std::string text(get_metric_name(criterion.metric));
  if (criterion.min) text += fmt::format(" >= {}", *criterion.min);
  if (criterion.max) text += fmt::format(" <= {}", *criterion.max);
  for (const int index : criterion.cohort_indices) {
    text += fmt::format(" [{}]", scenario.get_cohort_name(index));
  }
  if (criterion.window) {
    text += fmt::format(" {}-{} s", to_seconds(criterion.window->begin),
                        to_seconds(criterion.window->end));
  }
  return text;
}

std::string describe_event(const RunContext& context, int event_index) {
  const Plan& plan = context.plan;
  const EventSpec& spec = plan.events[event_index].spec;
  std::string text(get_event_kind_name(spec.kind));
  if (spec.cohort_index) text += " " + plan.scenario.cohorts[*spec.cohort_index].name;
  const auto fault =
      std::ranges::find(context.record.faults, event_index, &FaultRecord::event_index);
  if (fault != context.record.faults.end() && fault->node_indices.size() > max_listed_node_count) {
    text += fmt::format(" {} {} nodes", fault->node_indices.size(), get_role_name(*spec.role));
  } else if (fault != context.record.faults.end()) {
    for (const int node_index : fault->node_indices) text += " " + plan.nodes[node_index].name;
  }
  if (spec.region_index) text += " in " + plan.scenario.regions[*spec.region_index].name;
  return text;
}

std::string describe_run(const RunContext& context) {
  const Plan& plan = context.plan;
  return fmt::format("{}, scale {}, seed {}, {}", plan.scenario.name, plan.scale_name, plan.seed,
                     context.record.engine);
}

std::string_view describe_outcome(const RunRecord& record, const Evaluation& evaluation) {
  if (!record.invalid_reasons.empty()) return "invalid";
  return evaluation.has_passed() ? "passed" : "failed";
}

}  // namespace voxcast
