#include <algorithm>
#include <array>
#include <iomanip>
#include <sstream>

#include <fmt/format.h>

#include "harness/scenario/report/descriptions.h"
#include "harness/scenario/report/report_formats.h"
#include "harness/scenario/report/time_table_report.h"

namespace voxcast {
namespace {

std::string format_group_line(std::string_view name, const GroupEvaluation& group) {
  const TimeSeriesBin total = group.time_series.get_total();
  std::string line =
      fmt::format("{:<16} good seconds {:<7} {:4.1f} layers {:5.1f} Mbit/s ", name,
                  format_metric_value(group.metrics[Metric::GoodSecondFraction]),
                  total.layer_count_sum / std::max<double>(1, total.frame_count),
                  8e-6 * total.received_size / std::max<double>(1, total.second_count));
  for (std::size_t index = 1; index < group.verdict_counts.size(); ++index) {
    if (group.verdict_counts[index] > 0) {
      line += fmt::format(" {}={}", second_verdict_names[index], group.verdict_counts[index]);
    }
  }
  return line + "\n";
}

// Returns an empty string if no viewer has a FreezeSample.
std::string format_freeze_line(const RunRecord& record) {
  std::array<int, std::size(freeze_cause_names)> counts{};
  for (const ViewerRecord& viewer : record.viewers) {
    for (const FreezeSample& sample : viewer.freeze_samples)
      ++counts[static_cast<std::size_t>(sample.cause)];
  }
  std::string line;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] > 0) line += fmt::format(" {}={}", freeze_cause_names[index], counts[index]);
  }
  return line.empty() ? line : "seconds without a frame:" + line + "\n";
}

// The columns from start_s on. Those that describe frames are empty in a second without any.
std::string format_second_columns(const ViewerTimeline& timeline, const ViewerSecond& second) {
  const std::string columns =
      fmt::format("{:.3f},{},{},{},{:.1f}", to_seconds(second.begin),
                  second_verdict_names[static_cast<int>(second.verdict)], second.frames.size(),
                  second.max_gap_ms, to_milliseconds(second.max_age));
  if (second.frames.empty()) return columns + ",,,,,,";
  const TimeSeriesBin bin = summarize_second(timeline, second);
  return fmt::format("{},{:.1f},{:.2f},{:.2f},{:.2f},{},{}", columns,
                     static_cast<double>(bin.layer_count_sum) / bin.frame_count,
                     second.median_deficit_db, 8e-6 * bin.received_size, 8e-6 * bin.fair_share_size,
                     timeline.context.plan.nodes[second.frames.back().relay_node_index].name,
                     std::ranges::count(second.frames, 1, &ScoredFrame::layer_count));
}

}  // namespace

std::string format_summary(const RunContext& context, const Evaluation& evaluation) {
  const Scenario& scenario = context.plan.scenario;
  std::string text = format_time_table_text(context, evaluation.time_table);
  for (const CriterionResult& result : evaluation.criteria) {
    text += fmt::format(
        "{:<7} {:<8} {:<4} {:>9}  {}\n", criterion_status_names[static_cast<int>(result.status)],
        criterion_level_names[static_cast<int>(result.criterion.level)], result.criterion.source,
        format_metric_value(result.value), describe_criterion(scenario, result.criterion));
  }
  for (std::size_t index = 0; index < evaluation.cohorts.size(); ++index) {
    text += format_group_line(scenario.get_cohort_name(index), evaluation.cohorts[index]);
  }
  text += format_group_line("all viewers", evaluation.audience);
  if (const auto& valid_parts = evaluation.valid_parts) {
    text += format_group_line("valid parts", valid_parts->audience);
    text +=
        fmt::format("the valid parts have {} of {} viewers, and alone {} the required criteria\n",
                    valid_parts->viewer_count, evaluation.viewer_count,
                    valid_parts->has_passed() ? "meet" : "fail");
  }
  text += format_freeze_line(context.record);
  for (const std::string& name : context.record.exited_nodes) {
    text += fmt::format("{} exited by itself\n", name);
  }
  for (const std::string& reason : context.record.invalid_reasons) {
    text += fmt::format("invalid run: {}\n", reason);
  }
  return text + fmt::format("{}: {}\n", describe_run(context),
                            describe_outcome(context.record, evaluation));
}

std::string format_freezes_csv(const RunContext& context) {
  std::ostringstream text;
  text << "viewer_index,region,is_valid,time_s,frozen_ms,is_admitted,eviction_s,cause,state\n";
  for (const ViewerRecord& viewer : context.record.viewers) {
    const int region_index = context.plan.viewers[viewer.viewer_index].region_index;
    for (const FreezeSample& sample : viewer.freeze_samples) {
      const auto session = std::ranges::find_if(viewer.sessions, [&](const SessionRecord& entry) {
        return sample.time <= entry.interval.end;
      });
      if (session == viewer.sessions.end()) continue;
      text << viewer.viewer_index << ','
           << std::quoted(context.plan.scenario.regions[region_index].name, '"', '"')
           << fmt::format(",{:d},{:.3f},{},{:d},{},{},", !viewer.is_in_invalid_part,
                          to_seconds(sample.time), sample.frozen_duration / 1ms,
                          session->admission_time && *session->admission_time <= sample.time,
                          session->eviction_time
                              ? fmt::format("{:.3f}", to_seconds(*session->eviction_time))
                              : "",
                          freeze_cause_names[static_cast<int>(sample.cause)])
           << std::quoted(sample.state, '"', '"') << '\n';
    }
  }
  return std::move(text).str();
}

std::string format_seconds_csv(const RunContext& context) {
  std::ostringstream text;
  text << "viewer_index,cohort,start_s,verdict,frame_count,max_gap_ms,max_age_ms,mean_layer_count,"
          "median_deficit_db,received_mbps,fair_share_mbps,relay,base_only_frame_count\n";
  for (const ViewerRecord& viewer : context.record.viewers) {
    const ViewerTimeline timeline(context, viewer);
    const std::string& cohort = context.plan.scenario.cohorts[timeline.plan.cohort_index].name;
    for (const ViewerSecond& second : classify_seconds(timeline, {0us, context.plan.duration})) {
      text << viewer.viewer_index << ',' << std::quoted(cohort, '"', '"') << ','
           << format_second_columns(timeline, second) << '\n';
    }
  }
  return std::move(text).str();
}

}  // namespace voxcast
