#include "node/metrics_format.h"

#include <cmath>
#include <limits>

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <nlohmann/json.hpp>

namespace voxcast {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;
using Families = std::map<std::string, prometheus::MetricFamily>;

constexpr const char* help_text = "See the Voxcast monitoring guide.";
constexpr double bucket_bounds_ms[] = {
    1,   2,   5,   10,  15,  20,  30,  40,  50,  75,  100,
    125, 150, 175, 200, 225, 250, 275, 300, 350, 400, std::numeric_limits<double>::infinity()};

prometheus::ClientMetric::Histogram convert_histogram(const DurationHistogram& durations) {
  prometheus::ClientMetric::Histogram histogram{.sample_sum = durations.get_sum_seconds()};
  auto entry = durations.get_weights().begin();
  double weight = 0;
  for (const double bound_ms : bucket_bounds_ms) {
    for (; entry != durations.get_weights().end() && to_milliseconds(entry->first) <= bound_ms;
         ++entry)
      weight += entry->second;
    histogram.sample_count = std::llround(weight);
    histogram.bucket.push_back({histogram.sample_count, bound_ms / 1000});
  }
  return histogram;
}

void add_sample(std::string name, const Labels& labels, double value, Families& families) {
  // Prometheus reserves this suffix for histograms and summaries.
  constexpr std::string_view count_suffix = "_count";
  if (name.ends_with(count_suffix)) name.replace(name.rfind('_'), count_suffix.size(), "s");
  prometheus::MetricFamily& family = families[name];
  family.name = name;
  family.help = help_text;
  family.type =
      name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
  family.metric.push_back({.label = labels, .counter = {value}, .gauge = {value}});
}

void collect_metrics(const nlohmann::json& value, const std::string& name, const Labels& labels,
                     Families& families) {
  if (value.is_number()) add_sample(name, labels, value.get<double>(), families);
  if (value.is_boolean()) add_sample(name, labels, value.get<bool>() ? 1 : 0, families);
  if (!value.is_object()) return;
  for (const auto& [key, member] : value.items()) {
    if (!member.is_array()) {
      collect_metrics(member, name + "_" + key, labels, families);
      continue;
    }
    const std::string label_name = key.substr(0, key.size() - 1);
    for (const auto& [index, element] : member.items()) {
      Labels element_labels = labels;
      element_labels.push_back(
          {label_name, element.contains("name") ? element["name"].get<std::string>() : index});
      collect_metrics(element, name + "_" + label_name, element_labels, families);
    }
  }
}

}  // namespace

std::string format_metrics(const nlohmann::json& status) {
  Families families;
  collect_metrics(status, "voxcast", {{"node", status.at("name")}, {"role", status.at("role")}},
                  families);
  std::vector<prometheus::MetricFamily> sorted_families;
  for (auto& [name, family] : families) sorted_families.push_back(std::move(family));
  return prometheus::TextSerializer().Serialize(sorted_families);
}

std::string format_histogram_metric(const std::string& name,
                                    std::span<const LabeledHistogram> histograms) {
  prometheus::MetricFamily family{name, help_text, prometheus::MetricType::Histogram};
  for (const auto& [labels, durations] : histograms) {
    prometheus::ClientMetric& metric = family.metric.emplace_back();
    for (const auto& [label_name, value] : labels) metric.label.push_back({label_name, value});
    metric.histogram = convert_histogram(*durations);
  }
  return prometheus::TextSerializer().Serialize({family});
}

}  // namespace voxcast
