#include "operator/capacity.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace voxcast {
namespace {

using Json = nlohmann::json;

// Returns 0 while no encoder publishes the stage's detail.
double compute_viewer_mbps(const StageRecord& stage, const Json& nodes) {
  double stream_mbps = 0, tile_mbps = 0;
  bool has_detail = false;
  for (const Json& node : nodes) {
    for (const Json& rate : node.value("stage_rates", Json::array())) {
      if (rate["name"] != stage.name) continue;
      stream_mbps = std::max(stream_mbps, rate.value("stream_mbps", 0.0));
      has_detail |= rate.value("has_detail", false);
      tile_mbps += rate.value("tile_mbps", 0.0);
    }
  }
  const double full_mbps = has_detail || tile_mbps > 0 ? stream_mbps + tile_mbps : 0;
  if (stage.max_viewer_mbps == 0) return full_mbps;
  return std::min(full_mbps, std::max(stage.max_viewer_mbps, stage.base_layer_cap_mbps));
}

}  // namespace

void add_full_rate_capacity(Json& status, const std::vector<StageRecord>& stages) {
  std::map<StageName, double> rates_mbps;
  for (const StageRecord& stage : stages)
    rates_mbps[stage.name] = compute_viewer_mbps(stage, status["nodes"]);
  // For each relay: the egress that its viewers leave at those rates, and its admission limit.
  std::vector<std::pair<double, double>> spares;
  for (const Json& node : status["nodes"]) {
    double spare_mbps = node.value("egress_limit_mbps", 0.0);
    if (spare_mbps == 0) continue;
    for (const Json& stage : node["stages"])
      spare_mbps -= stage.value("viewer_count", 0.0) * rates_mbps[stage["name"]];
    spares.emplace_back(std::max(spare_mbps, 0.0), node.value("spare_viewer_count", 0.0));
  }
  Json min_count;
  for (Json& summary : status["stages"]) {
    const double rate_mbps = rates_mbps[summary["name"]];
    summary["viewer_mbps"] = summary["spare_full_rate_viewer_count"] = nullptr;
    if (rate_mbps == 0) continue;
    double count = 0;
    for (const auto& [spare_mbps, max_count] : spares)
      count += std::min(std::floor(spare_mbps / rate_mbps), max_count);
    summary["viewer_mbps"] = std::round(100 * rate_mbps) / 100;
    summary["spare_full_rate_viewer_count"] = std::llround(count);
    if (min_count.is_null() || count < min_count) min_count = std::llround(count);
  }
  status["spare_full_rate_viewer_count"] = min_count;
}

}  // namespace voxcast
