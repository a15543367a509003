#include "harness/scenario/report/html_elements.h"

#include <fmt/format.h>

#include "harness/scenario/report/descriptions.h"

namespace voxcast {
namespace {

// Returns the smallest of 1, 2 and 5 times a power of ten that is at least min_step.
double get_axis_step(double min_step) {
  const double magnitude = std::pow(10, std::floor(std::log10(min_step)));
  for (const double factor : {1, 2, 5}) {
    if (factor * magnitude >= min_step) return factor * magnitude;
  }
  return 10 * magnitude;
}

std::string format_time_axis(const RunContext& context) {
  const Plan& plan = context.plan;
  std::string svg;
  const Duration step = from_seconds(get_axis_step(to_seconds(plan.duration) / 12));
  for (RunTime time{}; time <= plan.duration; time += step) {
    svg += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{} s</text>)",
                       get_plot_x(plan, time), plot_height + 15, to_seconds(time));
  }
  for (int index = 0; index < std::ssize(plan.events); ++index) {
    const double left = get_plot_x(plan, plan.events[index].interval.begin);
    const double right = plan.events[index].spec.duration_s
                             ? get_plot_x(plan, plan.events[index].interval.end)
                             : left;
    svg += fmt::format(
        R"(<rect class="event" x="{:.1f}" width="{:.1f}" height="{}"><title>{}</title></rect>)",
        left, std::max(1.0, right - left), plot_height,
        escape_html(describe_event(context, index)));
    if (std::ssize(plan.events) <= max_numbered_event_count) {
      svg += fmt::format(R"(<text x="{:.1f}" y="-4">{}</text>)", left, index + 1);
    }
  }
  return svg;
}

}  // namespace

std::string escape_html(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    const bool is_markup = std::string_view("&<>\"'").find(character) != std::string_view::npos;
    escaped += is_markup ? fmt::format("&#{:d};", character) : std::string(1, character);
  }
  return escaped;
}

std::string format_legend_entry(std::string_view color, std::string_view title) {
  return fmt::format(R"(<nobr><span style="color:{}">&#9632;</span> {}</nobr> &ensp;)", color,
                     escape_html(title));
}

TimePlot start_time_plot(const RunContext& context, std::string_view title, double max_value) {
  const double step = get_axis_step(max_value / 5);
  const int step_count = static_cast<int>(std::ceil(max_value / step));
  std::string html = fmt::format(R"(<h2>{}</h2><svg viewBox="-45 -15 {} {}">)", title,
                                 plot_width + 60, plot_height + 35);
  for (int index = 0; index <= step_count; ++index) {
    html += fmt::format(R"(<path class="grid" d="M0 {0:.1f}H{1}"/>)"
                        R"(<text x="-6" y="{0:.1f}" dy="4" text-anchor="end">{2:g}</text>)",
                        plot_height * (step_count - index) / step_count, plot_width, index * step);
  }
  return {html + format_time_axis(context), step * step_count};
}

double get_plot_x(const Plan& plan, RunTime time) {
  return plot_width * std::min(1.0, to_seconds(time) / to_seconds(plan.duration));
}

std::string format_series(std::string_view color, std::string_view path) {
  return fmt::format(R"(<path class="series" stroke="{}" d="{}"/>)", color, path);
}

}  // namespace voxcast
