#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "harness/scenario/report/descriptions.h"
#include "harness/scenario/report/report_formats.h"
#include "harness/scenario/report/time_table_report.h"

namespace voxcast {
namespace {

using Json = nlohmann::ordered_json;

constexpr int freeze_thresholds_ms[] = {100, 183, 250, 500, 1000, 2000};

Json make_number(std::optional<double> value) { return value ? Json(*value) : Json(); }

Json make_metrics(const MetricValues& values) {
  Json json;
  for (std::size_t index = 0; index < std::size(metric_names); ++index) {
    const std::string name(metric_names[index]);
    const std::optional<double> value = values[static_cast<Metric>(index)];
    json[name] =
        value && name.ends_with("_count") ? Json(std::llround(*value)) : make_number(value);
  }
  return json;
}

Json make_details(const GroupEvaluation& group) {
  Json json;
  for (std::size_t index = 0; index < group.verdict_counts.size(); ++index) {
    json["viewer_seconds"][std::string(second_verdict_names[index])] = group.verdict_counts[index];
  }
  for (const int threshold_ms : freeze_thresholds_ms) {
    json["freezes"][fmt::format("over_{}_ms_count", threshold_ms)] =
        group.freezes_ms.count_values_above(threshold_ms);
  }
  json["freezes"]["p50_ms"] = make_number(group.freezes_ms.get_percentile(50));
  json["freezes"]["p99_ms"] = make_number(group.freezes_ms.get_percentile(99));
  json["freezes"]["max_ms"] = make_number(group.freezes_ms.get_percentile(100));
  const TimeSeriesBin total = group.time_series.get_total();
  if (total.fair_share_size > 0) {
    json["mean_layer_count"] = static_cast<double>(total.layer_count_sum) / total.frame_count;
    json["mean_received_mbps"] = 8e-6 * total.received_size / total.second_count;
    json["link_utilization"] = static_cast<double>(total.received_size) / total.fair_share_size;
  }
  return json;
}

Json make_criterion(const Scenario& scenario, const CriterionResult& result) {
  const Criterion& criterion = result.criterion;
  Json json = {{"level", criterion_level_names[static_cast<int>(criterion.level)]},
               {"source", criterion.source},
               {"metric", get_metric_name(criterion.metric)}};
  if (criterion.min) json["min"] = *criterion.min;
  if (criterion.max) json["max"] = *criterion.max;
  for (const int index : criterion.cohort_indices) {
    json["cohorts"].push_back(scenario.get_cohort_name(index));
  }
  if (criterion.window) {
    json["window_s"] = {to_seconds(criterion.window->begin), to_seconds(criterion.window->end)};
  }
  json["value"] = make_number(result.value);
  json["status"] = criterion_status_names[static_cast<int>(result.status)];
  return json;
}

Json make_event(const RunContext& context, int event_index) {
  const EventOccurrence& event = context.plan.events[event_index];
  Json json = {{"at_s", to_seconds(event.interval.begin)},
               {"description", describe_event(context, event_index)}};
  if (event.spec.duration_s) json["duration_s"] = to_seconds(event.interval.get_length());
  return json;
}

Json make_scores(const Scenario& scenario, const Evaluation& evaluation) {
  Json json = {{"viewer_count", evaluation.viewer_count},
               {"metrics", make_metrics(evaluation.audience.metrics)},
               {"cohorts", Json::object()},
               {"criteria", Json::array()},
               {"details", make_details(evaluation.audience)},
               {"cohort_details", Json::object()}};
  for (std::size_t index = 0; index < evaluation.cohorts.size(); ++index) {
    const std::string name = scenario.get_cohort_name(index);
    json["cohorts"][name] = make_metrics(evaluation.cohorts[index].metrics);
    json["cohort_details"][name] = make_details(evaluation.cohorts[index]);
  }
  for (const CriterionResult& result : evaluation.criteria) {
    json["criteria"].push_back(make_criterion(scenario, result));
  }
  return json;
}

}  // namespace

std::string format_json_report(const RunContext& context, const Evaluation& evaluation) {
  const Plan& plan = context.plan;
  Json json = {{"name", plan.scenario.name},
               {"scale", plan.scale_name},
               {"seed", plan.seed},
               {"engine", context.record.engine},
               {"valid", context.record.invalid_reasons.empty()},
               {"invalid_reasons", context.record.invalid_reasons},
               {"exited_nodes", context.record.exited_nodes}};
  json.update(make_scores(plan.scenario, evaluation));
  if (evaluation.valid_parts)
    json["valid_parts"] = make_scores(plan.scenario, *evaluation.valid_parts);
  json["events"] = Json::array();
  json["diagnostics"] = context.record.diagnostics;
  for (int index = 0; index < std::ssize(plan.events); ++index) {
    json["events"].push_back(make_event(context, index));
  }
  json["time_table"] = make_time_table_json(context, evaluation.time_table);
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace voxcast
