#include "harness/simulator/gate/gate_summary.h"

#include <cmath>
#include <limits>

#include <fmt/format.h>
#include <boost/math/distributions/students_t.hpp>
#include <nlohmann/json.hpp>

#include "runtime/file.h"

namespace voxcast {
namespace {

constexpr double gate_confidence = 0.99;
constexpr int name_width = 44;

const SampleStatistics* find_statistics(const GateSummary& summary, const std::string& row_name,
                                        std::string_view measure_name) {
  const auto row = summary.find(row_name);
  if (row == summary.end()) return nullptr;
  const auto entry = row->second.find(std::string(measure_name));
  return entry == row->second.end() ? nullptr : &entry->second;
}

bool is_cohort_row(const std::string& row_name) { return row_name.find(':') != std::string::npos; }

std::string format_difference(const GateMeasure& measure, const SampleStatistics& current,
                              const SampleStatistics& baseline) {
  const double difference = current.mean - baseline.mean;
  const double margin = compute_difference_margin(current, baseline, gate_confidence);
  const double resolution = std::pow(0.1, measure.decimal_count);
  const bool is_worse = measure.worse_sign * difference > std::max(margin, resolution);
  return fmt::format("{0}{1:+.{3}f}~{2:.{3}f}", is_worse ? "!" : "", difference, margin,
                     measure.decimal_count);
}

}  // namespace

void SampleStatistics::add_value(double value) {
  const double deviation = value - mean;
  mean += deviation / ++count;
  if (count > 1) variance += (deviation * (value - mean) - variance) / (count - 1);
}

void add_outcome(GateSummary& summary, const std::string& scenario_name,
                 const RunOutcome& outcome) {
  for (const auto& [cohort_name, values] : outcome.groups) {
    auto& row = summary[cohort_name.empty() ? scenario_name
                                            : fmt::format("{}:{}", scenario_name, cohort_name)];
    for (const auto& [measure_name, value] : values) {
      if (std::isfinite(value)) row[measure_name].add_value(value);
    }
  }
}

std::string serialize_gate_summary(const GateSummary& summary) {
  std::vector<std::string> lines;
  for (const auto& [row_name, row] : summary) {
    std::vector<std::string> fields;
    for (const auto& [measure_name, statistics] : row) {
      fields.push_back(fmt::format("\"{}\":[{},{:.6g},{:.3g}]", measure_name, statistics.count,
                                   statistics.mean, statistics.variance));
    }
    lines.push_back(
        fmt::format("{}:{{{}}}", nlohmann::json(row_name).dump(), fmt::join(fields, ",")));
  }
  return fmt::format("{{\n{}\n}}\n", fmt::join(lines, ",\n"));
}

Result<GateSummary> load_gate_summary(const std::string& path) {
  const Result<std::string> text = read_text_file(path);
  VOXCAST_RETURN_IF_ERROR(text);
  using StoredRows = std::map<std::string, std::map<std::string, std::array<double, 3>>>;
  GateSummary summary;
  try {
    for (const auto& [row_name, row] : nlohmann::json::parse(*text).get<StoredRows>()) {
      for (const auto& [name, values] : row) {
        summary[row_name][name] = {values[0], values[1], values[2]};
      }
    }
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("{} is not a gate summary: {}", path, error.what()));
  }
  return summary;
}

double compute_difference_margin(const SampleStatistics& left, const SampleStatistics& right,
                                 double confidence) {
  if (left.count < 2 || right.count < 2) return std::numeric_limits<double>::infinity();
  const double left_term = left.variance / left.count, right_term = right.variance / right.count;
  const double variance = left_term + right_term;
  if (variance <= 0) return 0;
  const boost::math::students_t distribution(
      1 / (std::pow(left_term / variance, 2) / (left.count - 1) +
           std::pow(right_term / variance, 2) / (right.count - 1)));
  return boost::math::quantile(distribution, (1 + confidence) / 2) * std::sqrt(variance);
}

std::string format_gate_table(const GateSummary& summary, const GateSummary& baseline,
                              bool includes_cohorts) {
  std::string text;
  const auto add_line = [&](std::string_view label, const auto& format_cell) {
    text += fmt::format("{:<{}}", label, name_width);
    for (const GateMeasure& measure : gate_measures) {
      text += fmt::format(" {:>{}}", format_cell(measure), baseline.empty() ? 10 : 12);
    }
    text += '\n';
  };
  add_line("scenario", [](const GateMeasure& measure) { return measure.name; });
  for (const auto& row : summary) {
    const std::string& name = row.first;
    if (is_cohort_row(name) && !includes_cohorts) continue;
    add_line(name, [&](const GateMeasure& measure) {
      const SampleStatistics* current = find_statistics(summary, name, measure.name);
      return current ? fmt::format("{:.{}f}", current->mean, measure.decimal_count) : "-";
    });
    if (!baseline.contains(name)) continue;
    add_line("  change", [&](const GateMeasure& measure) {
      const SampleStatistics* current = find_statistics(summary, name, measure.name);
      const SampleStatistics* stored = find_statistics(baseline, name, measure.name);
      return current && stored ? format_difference(measure, *current, *stored) : "-";
    });
  }
  return text;
}

std::vector<std::string> find_regressions(const GateSummary& summary, const GateSummary& baseline) {
  struct Comparison {
    std::string label;
    SampleStatistics current, stored;
  };
  std::vector<Comparison> comparisons;
  for (const auto& [row_name, row] : summary) {
    for (const std::string_view measure_name : {"failed%", "bad%"}) {
      const SampleStatistics* current = find_statistics(summary, row_name, measure_name);
      const SampleStatistics* stored = find_statistics(baseline, row_name, measure_name);
      if (!current || !stored || is_cohort_row(row_name)) continue;
      comparisons.push_back({fmt::format("{}: {}", row_name, measure_name), *current, *stored});
    }
  }
  constexpr double min_increase_percent = 0.01;
  std::vector<std::string> regressions;
  for (const auto& [label, current, stored] : comparisons) {
    const double margin =
        compute_difference_margin(current, stored, 1 - (1 - gate_confidence) / comparisons.size());
    if (current.mean - stored.mean <= std::max(margin, min_increase_percent)) continue;
    regressions.push_back(
        fmt::format("{} rose from {:.2f} to {:.2f}", label, stored.mean, current.mean));
  }
  return regressions;
}

}  // namespace voxcast
