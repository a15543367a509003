#include "operator/cluster_history.h"

#include <fmt/format.h>

namespace voxcast {
namespace {

using Json = nlohmann::json;

constexpr std::size_t max_event_count = 200;
constexpr double sample_interval_s = 2;
constexpr double plot_duration_s = 600;

double compute_mean_layer_count(const Json& levels) {
  double viewer_count = 0, layer_sum = 0;
  for (std::size_t layer_count = 0; layer_count < levels.size(); ++layer_count) {
    const double level_viewer_count = levels[layer_count]["viewer_count"];
    viewer_count += level_viewer_count;
    layer_sum += level_viewer_count * static_cast<double>(layer_count);
  }
  return viewer_count > 0 ? layer_sum / viewer_count : 0;
}

}  // namespace

Json ClusterHistory::add_status(Json status, double unix_time_s) {
  unix_time_s_ = unix_time_s;
  update_nodes(status["nodes"]);
  for (Json& stage : status["stages"]) update_stage(stage);
  std::erase_if(stages_, [&](const auto& entry) {
    return std::ranges::none_of(status["stages"],
                                [&](const Json& stage) { return stage["name"] == entry.first; });
  });
  update_alarms(status["alarms"]);
  status["events"] = events_;
  return status;
}

void ClusterHistory::add_event(const std::string& severity, const std::string& message) {
  events_.push_front(
      {{"time_seconds", unix_time_s_}, {"severity", severity}, {"message", message}});
  if (events_.size() > max_event_count) events_.pop_back();
}

void ClusterHistory::update_nodes(Json& nodes) {
  std::map<std::string, Json> earlier_statuses = std::exchange(last_node_statuses_, {});
  egress_mbps_ = 0;
  for (Json& node : nodes) {
    const std::string name = node["name"];
    Json& earlier = earlier_statuses[name];
    if (!node["is_reachable"]) {
      if (earlier.contains("stages")) node["stages"] = earlier["stages"];
      last_node_statuses_[name] = std::move(earlier);
      continue;
    }
    const bool has_restarted =
        !earlier.is_null() && (earlier["process_id"] != node["process_id"] ||
                               earlier["uptime_seconds"] > node["uptime_seconds"]);
    if (has_restarted) add_event("warning", name + " restarted");
    count_freezes(node, has_restarted);
    egress_mbps_ += node.value("egress_mbps", 0.0);
    last_node_statuses_[name] = node;
  }
}

void ClusterHistory::count_freezes(const Json& node, bool has_restarted) {
  for (const Json& stage : node.value("stages", Json::array())) {
    if (!stage.contains("freezes_total")) continue;
    StageHistory& history = stages_[stage["name"]];
    const std::uint64_t count = stage["freezes_total"];
    const std::uint64_t earlier = std::exchange(history.freeze_count_by_relay[node["name"]], count);
    history.freeze_count += has_restarted || count < earlier ? count : count - earlier;
  }
}

void ClusterHistory::update_stage(Json& stage) {
  const std::string name = stage["name"];
  StageHistory& history = stages_[name];
  const Json earlier = std::exchange(history.last_summary, stage);
  if (!earlier.is_null() && earlier["state"] != stage["state"])
    add_event("info", fmt::format("Stage {}: {}", name, stage.value("state", "")));

  stage["earlier_freezes_total"] =
      history.freeze_count -
      std::min(history.freeze_count, stage.value("freezes_total", std::uint64_t{0}));
  stage["freezes_total"] = history.freeze_count;
  std::deque<Json>& samples = history.samples;
  // Samples from the future remain after the system clock was set back.
  std::erase_if(samples, [&](const Json& sample) {
    const double age_s = unix_time_s_ - sample["time_seconds"].get<double>();
    return age_s < 0 || age_s > plot_duration_s;
  });
  if (samples.empty() || samples.back()["time_seconds"] <= unix_time_s_ - sample_interval_s) {
    samples.push_back({{"time_seconds", unix_time_s_},
                       {"viewer_count", stage["viewer_count"]},
                       {"mean_layer_count", compute_mean_layer_count(stage["levels"])},
                       {"freezes_per_second", stage["freezes_per_second"]},
                       {"cluster_egress_mbps", egress_mbps_}});
  }
  stage["samples"] = samples;
}

void ClusterHistory::update_alarms(const Json& alarms) {
  std::map<std::string, Json> earlier_alarms = std::exchange(alarms_, {});
  for (const Json& alarm : alarms) {
    const std::string name = alarm["name"];
    if (earlier_alarms[name]["subjects"] != alarm["subjects"])
      add_event(alarm["severity"], alarm["message"]);
    earlier_alarms.erase(name);
    alarms_[name] = alarm;
  }
  for (const auto& [name, alarm] : earlier_alarms)
    add_event("info", "Cleared. " + alarm.value("message", ""));
}

}  // namespace voxcast
