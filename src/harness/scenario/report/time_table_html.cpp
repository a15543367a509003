#include <fmt/format.h>

#include "harness/scenario/report/html_elements.h"
#include "harness/scenario/report/time_table_report.h"

namespace voxcast {
namespace {

// By Phase: gray for the rigs, green for the encoder, blue for the network, warm for the viewer.
constexpr std::string_view phase_colors[] = {"#8a8f98", "#c3c7ce", "#007a59", "#35b58f",
                                             "#9adcc6", "#005a8d", "#3d9bd5", "#a6d5f2",
                                             "#f2b950", "#d55e00", "#cc79a7"};
static_assert(std::size(phase_colors) == static_cast<std::size_t>(Phase::Total));

constexpr double label_width = 110;
constexpr double bar_pitch = 24;
constexpr double min_labeled_width = 22;
// A longer run plots the slowest frame of each interval.
constexpr int max_point_count = 940;

std::string format_phase_bar(std::string_view name, const PhaseHistograms& phases, double top,
                             double width_per_ms) {
  std::string svg = fmt::format(R"(<text x="{}" y="{}" text-anchor="end">{}</text>)",
                                label_width - 6, top + 13, escape_html(name));
  double left = label_width;
  for (std::size_t index = 0; index < std::size(phase_colors); ++index) {
    const double mean_ms = to_milliseconds(phases[index].get_mean());
    const double width = mean_ms * width_per_ms;
    svg += fmt::format(R"(<rect x="{:.1f}" y="{}" width="{:.1f}" height="18" fill="{}">)"
                       R"(<title>{}: {:.1f} ms</title></rect>)",
                       left, top, width, phase_colors[index], phase_descriptions[index].title,
                       mean_ms);
    if (width >= min_labeled_width) {
      svg += fmt::format(R"(<text class="bar" x="{:.1f}" y="{}">{:.0f}</text>)", left + width / 2,
                         top + 13, mean_ms);
    }
    left += width;
  }
  return svg + fmt::format(R"(<text x="{:.1f}" y="{}">{:.0f}</text>)", left + 5, top + 13,
                           to_milliseconds(phases.get_phase(Phase::Total).get_mean()));
}

std::string format_phase_plot(const Scenario& scenario, const TimeTable& table) {
  if (table.sample_count == 0) return {};
  std::vector<std::pair<std::string, const PhaseHistograms*>> bars = {
      {"All viewers", &table.phases}};
  for (std::size_t index = 0; index < table.cohort_phases.size(); ++index) {
    if (!table.cohort_phases[index].get_phase(Phase::Total).is_empty())
      bars.emplace_back(scenario.get_cohort_name(index), &table.cohort_phases[index]);
  }
  Duration max_age = 1ms;
  for (const auto& [name, phases] : bars)
    max_age = std::max(max_age, phases->get_phase(Phase::Total).get_mean());
  std::string html =
      fmt::format(R"(<h2>From capture to display (mean ms)</h2><svg viewBox="0 0 {} {}">)",
                  plot_width + 60, bar_pitch * static_cast<double>(bars.size()));
  double top = 0;
  for (const auto& [name, phases] : bars) {
    html += format_phase_bar(name, *phases, top,
                             (plot_width + 30 - label_width) / to_milliseconds(max_age));
    top += bar_pitch;
  }
  html += "</svg><p>";
  for (std::size_t index = 0; index < std::size(phase_colors); ++index)
    html += format_legend_entry(phase_colors[index], phase_descriptions[index].title);
  return html + "</p>\n";
}

std::string format_arrival_plot(const RunContext& context, const TimeTable& table) {
  if (table.arrivals.empty()) return {};
  struct Series {
    Duration CompletionTimes::* member;
    std::string_view color, title;
  };
  constexpr Series all_series[] = {{&CompletionTimes::half, "#0072b2", "Half of the relays"},
                                   {&CompletionTimes::ninety_percent, "#e69f00", "90%"},
                                   {&CompletionTimes::all, "#d55e00", "All"}};
  std::map<std::int64_t, const FrameArrival*> points;
  Duration max_lag = 1ms;
  for (const FrameArrival& arrival : table.arrivals) {
    const FrameArrival*& point =
        points[max_point_count * arrival.capture_time / context.plan.duration];
    if (point == nullptr || arrival.lags.all > point->lags.all) point = &arrival;
    max_lag = std::max(max_lag, arrival.lags.all);
  }
  const TimePlot plot =
      start_time_plot(context, "From publication to the relays (ms)", to_milliseconds(max_lag));
  std::string html = plot.html, legend;
  for (const Series& series : all_series) {
    std::string path;
    for (const auto& [index, arrival] : points) {
      path += fmt::format(
          "{}{:.1f} {:.1f}", path.empty() ? 'M' : 'L',
          get_plot_x(context.plan, arrival->capture_time),
          plot_height * (1 - to_milliseconds(arrival->lags.*series.member) / plot.axis_max));
    }
    html += format_series(series.color, path);
    legend += format_legend_entry(series.color, series.title);
  }
  return html + "</svg><p>" + legend + "</p>\n";
}

}  // namespace

std::string format_time_table_html(const RunContext& context, const TimeTable& table) {
  std::string html =
      format_phase_plot(context.plan.scenario, table) + format_arrival_plot(context, table);
  for (const TextTable& text_table : make_text_tables(context, table)) {
    html += "<h2>" + escape_html(text_table.title) + "</h2><table>";
    for (const std::vector<std::string>& row : text_table.rows) {
      html += "\n<tr>";
      for (const std::string& cell : row)
        html += (&row == text_table.rows.data() ? "<th>" : "<td>") + escape_html(cell);
    }
    html += "</table>\n";
  }
  return html;
}

}  // namespace voxcast
