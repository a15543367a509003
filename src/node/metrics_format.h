#pragma once

#include <map>
#include <span>
#include <string>

#include <nlohmann/json_fwd.hpp>

#include "timing/duration_histogram.h"

namespace voxcast {

inline constexpr const char* metrics_content_type = "text/plain; version=0.0.4";

// Converts a node's status document to Prometheus text. Each number or Boolean becomes a metric
// named voxcast_ plus its path: a counter if the name ends in _total, otherwise a gauge;
// "viewer_count" becomes "viewers". Each element of an array "KEYs" gets the label KEY, set to its
// member "name" or else to its index.
std::string format_metrics(const nlohmann::json& status);

struct LabeledHistogram {
  std::map<std::string, std::string> labels;
  const DurationHistogram* durations = nullptr;
};

// Returns the Prometheus text of one histogram in seconds, with buckets from 1 to 400 ms.
std::string format_histogram_metric(const std::string& name,
                                    std::span<const LabeledHistogram> histograms);

}  // namespace voxcast
