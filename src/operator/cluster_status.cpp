#include "operator/cluster_status.h"

#include <cmath>
#include <set>

#include "control/json_types.h"
#include "control/log/stage_log.h"
#include "node/status_group.h"
#include "operator/alarms.h"
#include "operator/capacity.h"
#include "operator/status_text.h"
#include "security/node_protocol.h"

namespace voxcast {
namespace {

using Json = nlohmann::json;

constexpr Duration status_timeout = 1500ms;
// An encoder reports a stage as idle after 100 ms, which a busy host exceeds while viewers play.
constexpr double max_streaming_silence_s = 1;

Result<Json> parse_status(const Result<std::string>& body) {
  VOXCAST_RETURN_IF_ERROR(body);
  return convert_json(*body, [](const Json& json) { return json; });
}

Json describe_node(const NodeRecord& node, Result<Json> status) {
  Json description =
      status ? std::move(*status) : Json{{"is_ready", false}, {"error", status.error().message}};
  description.update({{"name", node.name},
                      {"role", node.role},
                      {"region", node.region},
                      {"address", node.address},
                      {"is_reachable", status.has_value()}});
  // Releases up to 0.2.0 state neither.
  if (description["is_reachable"]) {
    description.emplace("version", "<=0.2.0");
    description.emplace("protocol_version", 1);
  }
  if (node.role == Role::Rig) description["stage"] = node.stage;
  if (!node.web_url.empty()) description["web_url"] = node.web_url;
  description["state"] = describe_node_state(description);
  description["activity"] = describe_node_activity(description);
  return description;
}

void add_count(Json& total, const Json& count) {
  total = (total.is_null() ? 0 : total.get<std::uint64_t>()) + count.get<std::uint64_t>();
}

void keep_maximum(Json& maximum, const Json& value) {
  if (maximum < value) maximum = value;  // Null is less than any number.
}

void add_encoder_stage(Json& summary, const Json& node, const Json& stage) {
  summary["encoders"].push_back(node["name"]);
  const bool is_better = stage["is_streaming"] == summary["is_streaming"] ? stage["is_primary"]
                                                                          : stage["is_streaming"];
  if (!summary["primary_encoder"].is_null() && !is_better) return;
  summary["primary_encoder"] = node["name"];
  for (const char* key : {"rigs", "point_count", "is_streaming"}) summary[key] = stage[key];
  // An encoder without subscribers for more than the base layer fuses only a sample of the images.
  if (!stage["is_primary"]) summary["point_count"] = nullptr;
}

void add_relay_stage(Json& summary, const Json& node, const Json& stage) {
  // The viewers' reports describe the last frame that they displayed, however long ago.
  if (summary["state"] == "live" && stage["viewer_count"] > 0 &&
      stage.value("newest_capture_time_seconds", 0.0) > 0)
    keep_maximum(summary["viewer_frame_age_seconds"], get_silence_seconds(node, stage).value_or(0));
  add_count(summary["viewer_count"], stage["viewer_count"]);
  add_count(summary["late_viewer_count"], stage.value("late_viewer_count", Json(0)));
  add_count(summary["freezes_total"], stage["freezes_total"]);
  summary["freezes_per_second"] =
      summary.value("freezes_per_second", 0.0) + stage.value("freezes_per_second", 0.0);
  keep_maximum(summary["viewer_frame_age_seconds"], stage["viewer_frame_age_seconds"]);
  for (std::size_t index = 0; index < stage["levels"].size(); ++index) {
    add_count(summary["levels"][index]["viewer_count"], stage["levels"][index]["viewer_count"]);
  }
}

void add_archive_stage(Json& summary, const Json& stage) {
  // One node's report suffices, so the smallest value counts.
  for (const char* key : {"archive_lag_seconds", "archive_gap_seconds"}) {
    const Json value = stage.value(key, Json());
    if (summary[key].is_null() || value < summary[key]) summary[key] = value;
  }
}

// An archive node measures its lag from the frames that reach it, but a spool holds all the others.
void add_spool_backlog(Json& summary, const Json& nodes) {
  for (const Json& node : nodes) {
    for (const Json& spool : node.value("spools", Json::array())) {
      // The newest segment is being committed.
      const double backlog_s = spool.value("segment_count", 0.0) - 1;
      if (spool["name"] == summary["name"] && backlog_s > 0)
        keep_maximum(summary["archive_lag_seconds"], backlog_s);
    }
  }
}

// Viewers report the layers of their last frame, and an archive node measures its lag up to the
// last frame, so neither figure shows that a live stage has stopped.
void apply_outage(Json& summary, const StageRecord& stage, const Json& nodes) {
  summary["levels"] = Json::array({{{"viewer_count", summary["viewer_count"]}}});
  std::optional<double> outage_s;
  for (const Json& node : nodes) {
    for (const Json& node_stage : node.value("stages", Json::array())) {
      const std::optional<double> silence_s = get_silence_seconds(node, node_stage);
      if (node["role"] != "archive" || node_stage["name"] != stage.name || !silence_s) continue;
      const double live_s = node["cluster_time_seconds"].get<double>() -
                            to_seconds(stage.state_change_time.time_since_epoch());
      if (node_stage["newest_capture_time_seconds"] > 0)
        outage_s = std::min({outage_s.value_or(live_s), live_s, *silence_s});
    }
  }
  if (outage_s) keep_maximum(summary["archive_gap_seconds"], std::floor(*outage_s));
}

// Null unless an off-air command that a Live command did not know of keeps the stage off air.
Json describe_conflict(const StageRecord& stage) {
  const StageLog& log = get_stage_log(stage.log);
  const StageEntry* blocked = log.find_blocked_live_command();
  if (blocked == nullptr) return nullptr;
  const auto describe_command = [](const StageEntry& entry) {
    return Json{{"state", entry.command.state}, {"unix_time_seconds", to_seconds(entry.wall_time)}};
  };
  return {{"in_force", describe_command(*log.find_command_in_force())},
          {"blocked", describe_command(*blocked)}};
}

}  // namespace

bool has_other_protocol_version(const Json& node) {
  return node.value("protocol_version", node_protocol_version) != node_protocol_version;
}

std::optional<double> get_silence_seconds(const Json& node, const Json& stage) {
  if (!node.contains("cluster_time_seconds") || !stage.contains("newest_capture_time_seconds"))
    return std::nullopt;
  return node.value("cluster_time_seconds", 0.0) - stage.value("newest_capture_time_seconds", 0.0);
}

std::map<NodeName, StageState> collect_node_states(const StageName& name, const Json& nodes) {
  std::map<NodeName, StageState> states;
  for (const Json& node : nodes) {
    for (const Json& stage : node.value("stages", Json::array())) {
      if (stage["name"] == name && stage.contains("state")) states[node["name"]] = stage["state"];
    }
  }
  return states;
}

StageState get_applied_state(const StageRecord& stage, const Json& nodes) {
  std::set<StageState> states;
  for (const auto& [name, state] : collect_node_states(stage.name, nodes)) states.insert(state);
  if (states.contains(StageState::Live)) return StageState::Live;
  return states.empty() || states.contains(stage.state) ? stage.state : *states.begin();
}

Json summarize_stage(const StageRecord& stage, const Json& nodes) {
  Json summary = {{"name", stage.name},
                  {"state", get_applied_state(stage, nodes)},
                  {"conflict", describe_conflict(stage)},
                  {"is_streaming", false},
                  {"point_count", 0},
                  {"primary_encoder", nullptr},
                  {"encoders", Json::array()},
                  {"rigs", Json::array()},
                  {"viewer_count", 0},
                  {"late_viewer_count", 0},
                  {"levels", Json::array()},
                  {"freezes_total", 0},
                  {"freezes_per_second", 0},
                  {"viewer_frame_age_seconds", 0},
                  {"archive_lag_seconds", nullptr},
                  {"archive_gap_seconds", nullptr}};
  bool has_recent_frame = false;
  for (const Json& node : nodes) {
    for (const Json& node_stage : node.value("stages", Json::array())) {
      if (node_stage["name"] != stage.name) continue;
      const std::optional<double> silence_s = get_silence_seconds(node, node_stage);
      has_recent_frame |= silence_s && *silence_s < max_streaming_silence_s;
      const Role role = node["role"];
      if (role == Role::Encoder) add_encoder_stage(summary, node, node_stage);
      if (role == Role::Relay) add_relay_stage(summary, node, node_stage);
      if (role == Role::Archive) add_archive_stage(summary, node_stage);
    }
  }
  if (has_recent_frame && !summary["primary_encoder"].is_null()) summary["is_streaming"] = true;
  // A cluster without archive nodes never empties its spools.
  if (std::ranges::any_of(nodes, [](const Json& node) { return node["role"] == "archive"; }))
    add_spool_backlog(summary, nodes);
  // The nodes keep reporting the figures of their last frame.
  if (!summary["is_streaming"]) summary["point_count"] = summary["viewer_frame_age_seconds"] = 0;
  if (!summary["is_streaming"] && !has_recent_frame && summary["state"] == "live")
    apply_outage(summary, stage, nodes);
  return summary;
}

Json summarize_cluster(std::vector<StageRecord> stages, Json nodes, bool has_control_quorum) {
  Json spare_viewer_count = 0;
  for (const Json& node : nodes) {
    add_count(spare_viewer_count, node.value("spare_viewer_count", 0));
    if (has_control_quorum) continue;
    // The configuration file lacks the stages that were added later.
    for (const Json& stage : node.value("stages", Json::array())) {
      const StageName name = stage["name"];
      if (std::ranges::count(stages, name, &StageRecord::name) == 0)
        stages.push_back({.name = name});
    }
  }
  Json summaries = Json::array();
  for (const StageRecord& stage : stages) {
    summaries.push_back(summarize_stage(stage, nodes));
    if (!has_control_quorum && collect_node_states(stage.name, nodes).empty())
      summaries.back()["state"] = "unknown";
  }
  Json status = {{"has_control_quorum", has_control_quorum},
                 {"spare_viewer_count", spare_viewer_count},
                 {"stages", std::move(summaries)},
                 {"nodes", std::move(nodes)}};
  add_full_rate_capacity(status, stages);
  status["alarms"] = derive_alarms(status);
  return status;
}

Task<Result<Json>> fetch_node_status(HttpClient& client, NodeRecord node) {
  co_return parse_status(co_await call_node(client, node, {status_route, "", status_timeout}));
}

Task<Json> collect_node_statuses(OperatorClient& client, std::vector<NodeRecord> nodes) {
  // Comparing lengths first puts rig-2 before rig-10.
  std::ranges::sort(nodes, {}, [](const NodeRecord& node) {
    return std::tuple(node.role, node.name.size(), node.name);
  });
  const std::vector<Result<std::string>> bodies =
      co_await fetch_statuses(client.get_http_client(), client.get_timer(), nodes, status_timeout);
  Json descriptions = Json::array();
  for (std::size_t index = 0; index < nodes.size(); ++index)
    descriptions.push_back(describe_node(nodes[index], parse_status(bodies[index])));
  co_return descriptions;
}

Task<Json> collect_cluster_status(OperatorClient& client) {
  const Result<Membership> current = co_await client.fetch_membership();
  Membership membership = current ? *current : make_initial_membership(client.get_config());
  if (!current) membership.nodes = co_await client.fetch_cached_nodes();
  Json nodes = co_await collect_node_statuses(client, membership.nodes);
  // A control node of another version refuses the membership, but still states its quorum.
  const bool has_quorum =
      current || std::ranges::any_of(nodes, [](const Json& node) {
        return has_other_protocol_version(node) && node["role"] == "control" && node["is_ready"];
      });
  co_return summarize_cluster(membership.stages, std::move(nodes), has_quorum);
}

}  // namespace voxcast
