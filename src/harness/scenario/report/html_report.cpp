#include <numeric>

#include <fmt/format.h>

#include "harness/scenario/report/descriptions.h"
#include "harness/scenario/report/html_elements.h"
#include "harness/scenario/report/report_formats.h"
#include "harness/scenario/report/time_table_report.h"

namespace voxcast {
namespace {

constexpr std::string_view style_sheet = R"(
body { font: 14px system-ui, sans-serif; color: #1d2330; max-width: 1000px; margin: 24px auto; }
h1 { font-size: 20px; } h2 { font-size: 14px; margin: 20px 0 4px; }
table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums; }
td, th { padding: 3px 8px; border-bottom: 1px solid #e3e6ec; text-align: right; }
td:first-child, th:first-child { text-align: left; }
svg { width: 100%; font-size: 11px; overflow: visible; } text { fill: #596275; }
.grid { stroke: #e3e6ec; } .event { fill: #596275; opacity: 0.12; }
.bar { text-anchor: middle; fill: #fff; stroke: #1d2330; stroke-width: 2; paint-order: stroke; }
.series { fill: none; stroke-width: 1.7; stroke-linejoin: round; }
.passed { color: #15803d; } .fail, .failed, .invalid { color: #c62828; } .skipped { color: #9a6700; }
)";

// The Okabe-Ito palette, which stays distinct with color blindness.
constexpr std::string_view cohort_colors[] = {"#0072b2", "#e69f00", "#009e73", "#d55e00",
                                              "#cc79a7", "#56b4e9", "#000000"};

struct Chart {
  std::string_view title;
  double (*get_value)(const TimeSeriesBin& bin);  // NaN where there is no value.
};

constexpr Chart charts[] = {
    {"Good seconds (%)",
     [](const TimeSeriesBin& bin) { return 100.0 * bin.good_second_count / bin.second_count; }},
    {"Mean frame age at first display (ms)",
     [](const TimeSeriesBin& bin) { return to_milliseconds(bin.age_sum) / bin.frame_count; }},
    {"Detail (mean layers displayed)",
     [](const TimeSeriesBin& bin) {
       return static_cast<double>(bin.layer_count_sum) / bin.frame_count;
     }},
    {"Freezes (longest time without a new frame, ms)",
     [](const TimeSeriesBin& bin) { return bin.max_gap_ms; }},
};

std::string_view get_cohort_color(std::size_t index) {
  return cohort_colors[index % std::size(cohort_colors)];
}

std::string format_series_path(const Plan& plan, const Chart& chart, const TimeSeries& series,
                               double axis_max) {
  std::string path;
  char command = 'M';
  RunTime time = series.get_bin_duration() / 2;
  for (const TimeSeriesBin& bin : series.get_bins()) {
    const bool has_value = bin.second_count > 0 && !std::isnan(chart.get_value(bin));
    if (has_value) {
      path += fmt::format("{}{:.1f} {:.1f}", command, get_plot_x(plan, time),
                          plot_height * (1 - chart.get_value(bin) / axis_max));
    }
    command = has_value ? 'L' : 'M';
    time += series.get_bin_duration();
  }
  return path;
}

std::string format_chart(const RunContext& context, const Evaluation& evaluation,
                         const Chart& chart) {
  double max_value = 1;
  for (const GroupEvaluation& cohort : evaluation.cohorts) {
    for (const TimeSeriesBin& bin : cohort.time_series.get_bins()) {
      max_value = std::fmax(max_value, chart.get_value(bin));
    }
  }
  auto [html, axis_max] = start_time_plot(context, chart.title, max_value);
  for (std::size_t index = 0; index < evaluation.cohorts.size(); ++index) {
    html += format_series(
        get_cohort_color(index),
        format_series_path(context.plan, chart, evaluation.cohorts[index].time_series, axis_max));
  }
  return html + "</svg>\n";
}

std::string format_legend(const RunContext& context, const Evaluation& evaluation) {
  const Plan& plan = context.plan;
  std::string html = "<p>";
  for (std::size_t index = 0; index < evaluation.cohorts.size(); ++index) {
    html += format_legend_entry(get_cohort_color(index), plan.scenario.get_cohort_name(index));
  }
  html += "</p><p>";
  for (int index = 0;
       index < std::ssize(plan.events) && std::ssize(plan.events) <= max_numbered_event_count;
       ++index) {
    html += fmt::format("<b>{}</b>&nbsp;{} &ensp;", index + 1,
                        escape_html(describe_event(context, index)));
  }
  return html + "</p>\n";
}

std::string format_criteria(const Scenario& scenario, const Evaluation& evaluation) {
  std::string html =
      "<h2>Criteria</h2><table><tr><th>Criterion<th>Source<th>Level<th>Value<th>Status";
  for (const CriterionResult& result : evaluation.criteria) {
    html += fmt::format("<tr class=\"{4}\"><td>{0}<td>{1}<td>{2}<td>{3}<td>{4}\n",
                        escape_html(describe_criterion(scenario, result.criterion)),
                        escape_html(result.criterion.source),
                        criterion_level_names[static_cast<int>(result.criterion.level)],
                        format_metric_value(result.value),
                        criterion_status_names[static_cast<int>(result.status)]);
  }
  return html + "</table>\n";
}

// One column for all viewers and one for each cohort; get_cell(group, row_index) gives a value.
template <typename CellGetter>
std::string format_group_table(const Scenario& scenario, const Evaluation& evaluation,
                               std::string_view title, std::span<const std::string_view> row_names,
                               CellGetter get_cell) {
  std::string html = fmt::format("<h2>{}</h2><table><tr><th><th>All viewers", title);
  for (std::size_t index = 0; index < evaluation.cohorts.size(); ++index) {
    html += "<th>" + escape_html(scenario.get_cohort_name(index));
  }
  for (std::size_t row_index = 0; row_index < row_names.size(); ++row_index) {
    html += fmt::format("\n<tr><td>{}<td>{}", row_names[row_index],
                        format_metric_value(get_cell(evaluation.audience, row_index)));
    for (const GroupEvaluation& cohort : evaluation.cohorts) {
      html += "<td>" + format_metric_value(get_cell(cohort, row_index));
    }
  }
  return html + "</table>\n";
}

}  // namespace

std::string format_html_report(const RunContext& context, const Evaluation& evaluation) {
  const Scenario& scenario = context.plan.scenario;
  std::string html = fmt::format(
      "<!doctype html><html lang=\"en\"><meta charset=\"utf-8\"><title>{0}</title>"
      "<style>{1}</style><h1>{0}: <span class=\"{2}\">{2}</span></h1>\n",
      escape_html(describe_run(context)), style_sheet,
      describe_outcome(context.record, evaluation));
  for (const std::string& name : context.record.exited_nodes) {
    html += fmt::format("<p class=\"failed\">{} exited by itself</p>\n", escape_html(name));
  }
  for (const std::string& reason : context.record.invalid_reasons) {
    html += fmt::format("<p class=\"invalid\">{}</p>\n", escape_html(reason));
  }
  html += format_legend(context, evaluation);
  for (const Chart& chart : charts) html += format_chart(context, evaluation, chart);
  html += format_time_table_html(context, evaluation.time_table);
  html += format_criteria(scenario, evaluation);
  html += format_group_table(
      scenario, evaluation, "Viewer-seconds by cause", second_verdict_names,
      [](const GroupEvaluation& group, std::size_t index) { return group.verdict_counts[index]; });
  return html + format_group_table(scenario, evaluation, "Metrics", metric_names,
                                   [](const GroupEvaluation& group, std::size_t index) {
                                     return group.metrics[static_cast<Metric>(index)];
                                   });
}

}  // namespace voxcast
