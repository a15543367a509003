#pragma once

#include <string>

#include "harness/scenario/metrics/run_context.h"

// The pieces that the sections of the HTML report share.
namespace voxcast {

inline constexpr double plot_width = 940;
inline constexpr double plot_height = 110;
inline constexpr int max_numbered_event_count = 40;

std::string escape_html(std::string_view text);
std::string format_legend_entry(std::string_view color, std::string_view title);

struct TimePlot {
  std::string html;     // The title, the open svg element, the axes and the events.
  double axis_max = 0;  // The value at the top.
};

TimePlot start_time_plot(const RunContext& context, std::string_view title, double max_value);
double get_plot_x(const Plan& plan, RunTime time);
std::string format_series(std::string_view color, std::string_view path);

}  // namespace voxcast
