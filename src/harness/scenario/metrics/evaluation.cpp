#include "harness/scenario/metrics/evaluation.h"

#include <tbb/combinable.h>
#include <tbb/parallel_for_each.h>

#include "harness/scenario/metrics/cluster_metrics.h"

namespace voxcast {
namespace {

IntervalSet expand_window(const Plan& plan, const std::optional<Interval>& window) {
  if (!window) return {{-infinite_run_time, infinite_run_time}};
  IntervalSet windows;
  for (RunTime start{}; start < plan.duration && window->begin < plan.cycle_duration;
       start += plan.cycle_duration) {
    windows.push_back({start + window->begin, start + std::min(window->end, plan.cycle_duration)});
  }
  return windows;
}

// The distinct parts of the run that criteria refer to. The first is the whole run.
std::vector<IntervalSet> collect_scopes(const Plan& plan) {
  std::vector<IntervalSet> scopes = {expand_window(plan, std::nullopt)};
  for (const Criterion& criterion : plan.scenario.criteria) {
    IntervalSet windows = expand_window(plan, criterion.window);
    if (std::ranges::count(scopes, windows) == 0) scopes.push_back(std::move(windows));
  }
  return scopes;
}

struct GroupAccumulator {
  std::vector<AudienceMetrics> scope_metrics;
  TimeSeries time_series;

  void add_viewer(const ViewerTimeline& timeline, const std::vector<IntervalSet>& scopes) {
    for (std::size_t index = 0; index < scopes.size(); ++index) {
      scope_metrics[index].add_viewer(timeline, scopes[index]);
    }
    time_series.add_viewer(timeline);
  }

  void merge_from(const GroupAccumulator& other) {
    for (std::size_t index = 0; index < scope_metrics.size(); ++index) {
      scope_metrics[index].merge_from(other.scope_metrics[index]);
    }
    time_series.merge_from(other.time_series);
  }

  GroupEvaluation make_evaluation(MetricValues values) const {
    const AudienceMetrics& metrics = scope_metrics.front();
    metrics.write_values(values);
    return {values, metrics.get_verdict_counts(), metrics.get_freezes_ms(), time_series};
  }
};

// Returns one accumulator for each cohort, then one for the browser viewers and one for all.
std::vector<GroupAccumulator> accumulate_viewers(const RunContext& context,
                                                 const std::vector<IntervalSet>& scopes,
                                                 std::span<const ViewerRecord* const> viewers) {
  const std::size_t cohort_count = context.plan.scenario.cohorts.size();
  std::vector<GroupAccumulator> groups(
      cohort_count + 2,
      {std::vector<AudienceMetrics>(scopes.size()), TimeSeries(context.plan.duration)});
  tbb::combinable<std::vector<GroupAccumulator>> thread_groups([&] { return groups; });
  tbb::parallel_for_each(viewers, [&](const ViewerRecord* viewer) {
    const ViewerTimeline timeline(context, *viewer);
    thread_groups.local()[timeline.plan.cohort_index].add_viewer(timeline, scopes);
    if (timeline.plan.is_browser) thread_groups.local()[cohort_count].add_viewer(timeline, scopes);
  });
  thread_groups.combine_each([&](const std::vector<GroupAccumulator>& parts) {
    for (std::size_t index = 0; index + 1 < groups.size(); ++index) {
      groups[index].merge_from(parts[index]);
      if (index < cohort_count) groups.back().merge_from(parts[index]);
    }
  });
  return groups;
}

// Returns the distance to the nearest bound: negative if value is outside.
double get_margin(const Criterion& criterion, double value) {
  constexpr double infinity = std::numeric_limits<double>::infinity();
  return std::min(criterion.min ? value - *criterion.min : infinity,
                  criterion.max ? *criterion.max - value : infinity);
}

CriterionResult check_criterion(const Criterion& criterion,
                                const std::vector<std::optional<double>>& values) {
  CriterionResult result{.criterion = criterion, .status = CriterionStatus::Pass};
  for (const std::optional<double>& value : values) {
    if (!value) {
      result.status = CriterionStatus::Skipped;
    } else if (!result.value ||
               get_margin(criterion, *value) < get_margin(criterion, *result.value)) {
      result.value = value;
    }
  }
  if (result.value && !(get_margin(criterion, *result.value) >= 0)) {
    result.status = CriterionStatus::Fail;
  }
  return result;
}

Evaluation evaluate_viewers(const RunContext& context,
                            std::span<const ViewerRecord* const> viewers) {
  const Plan& plan = context.plan;
  const int cohort_count = static_cast<int>(plan.scenario.cohorts.size());
  const std::vector<IntervalSet> scopes = collect_scopes(plan);
  const std::vector<GroupAccumulator> groups = accumulate_viewers(context, scopes, viewers);
  std::vector<MetricValues> cluster_values;
  for (const IntervalSet& windows : scopes) {
    cluster_values.push_back(compute_cluster_metrics(context, windows));
  }

  Evaluation evaluation{.audience = groups.back().make_evaluation(cluster_values.front()),
                        .has_exited_node = !context.record.exited_nodes.empty(),
                        .viewer_count = viewers.size()};
  for (int index = 0; index < cohort_count + (plan.scale.browser_viewer_count > 0 ? 1 : 0);
       ++index) {
    evaluation.cohorts.push_back(groups[index].make_evaluation(cluster_values.front()));
  }
  for (const Criterion& criterion : plan.scenario.criteria) {
    const auto scope_index =
        std::ranges::find(scopes, expand_window(plan, criterion.window)) - scopes.begin();
    std::vector<std::optional<double>> group_values;
    for (const int group_index : criterion.cohort_indices.empty() ? std::vector{cohort_count + 1}
                                                                  : criterion.cohort_indices) {
      MetricValues values = cluster_values[scope_index];
      groups[group_index].scope_metrics[scope_index].write_values(values);
      group_values.push_back(values[criterion.metric]);
    }
    evaluation.criteria.push_back(check_criterion(criterion, group_values));
  }
  return evaluation;
}

}  // namespace

Evaluation evaluate_run(const RunContext& context) {
  std::vector<const ViewerRecord*> viewers;
  for (const ViewerRecord& viewer : context.record.viewers) viewers.push_back(&viewer);
  Evaluation evaluation = evaluate_viewers(context, viewers);
  evaluation.time_table = compute_time_table(context);
  if (std::erase_if(viewers, std::mem_fn(&ViewerRecord::is_in_invalid_part)) > 0 &&
      !viewers.empty())
    evaluation.valid_parts = std::make_shared<Evaluation>(evaluate_viewers(context, viewers));
  return evaluation;
}

}  // namespace voxcast
