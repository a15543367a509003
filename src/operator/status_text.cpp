#include "operator/status_text.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "control/json_types.h"

namespace voxcast {
namespace {

using Json = nlohmann::json;

std::string get_text(const Json& object, const char* key) { return object.value(key, ""); }
double get_number(const Json& object, const char* key) { return object.value(key, 0.0); }

std::string join_parts(const std::vector<std::string>& parts) {
  return parts.empty() ? "none" : fmt::format("{}", fmt::join(parts, ", "));
}

std::string describe_rigs(const Json& rigs) {
  std::vector<std::string> parts;
  for (const Json& rig : rigs) {
    if (!rig["is_healthy"]) parts.push_back(get_text(rig, "name") + " " + get_text(rig, "health"));
  }
  parts.insert(parts.begin(),
               fmt::format("{} of {} healthy", rigs.size() - parts.size(), rigs.size()));
  return join_parts(parts);
}

std::string describe_archive_progress(const Json& stage) {
  std::string lag = fmt::format("{:.1f} s behind", get_number(stage, "archive_lag_seconds"));
  if (stage["archive_gap_seconds"] <= 0) return lag;
  return fmt::format("{}; {} s missing from the latest show", lag,
                     get_number(stage, "archive_gap_seconds"));
}

std::string describe_levels(const Json& levels) {
  std::vector<std::string> parts;
  for (std::size_t layer_count = levels.size(); layer_count-- > 0;) {
    const double viewer_count = get_number(levels[layer_count], "viewer_count");
    if (viewer_count > 0)
      parts.push_back(fmt::format("{} at {} layers", viewer_count, layer_count));
  }
  return join_parts(parts);
}

std::string describe_conflict(const Json& stage) {
  const Json conflict = stage.value("conflict", Json());
  if (conflict.is_null()) return "";
  const auto format_time = [&](const char* key) {
    return fmt::format(
        "{:%F %T} UTC",
        fmt::gmtime(static_cast<std::time_t>(get_number(conflict[key], "unix_time_seconds"))));
  };
  return fmt::format(
      "  conflict `{}` of {} overrides `live` of {}, from another etcd; repeat the command that "
      "you want\n",
      get_text(conflict["in_force"], "state"), format_time("in_force"), format_time("blocked"));
}

std::string format_stage(const Json& stage) {
  const std::string amount = stage["point_count"].is_null()
                                 ? "the base layer (nobody subscribes to more)"
                                 : fmt::format("{} points", get_number(stage, "point_count"));
  const std::string source =
      stage["is_streaming"] ? fmt::format("{} from {}", amount, get_text(stage, "primary_encoder"))
                            : "no frames";
  const std::string archive =
      stage["archive_lag_seconds"].is_null() ? "no archive node" : describe_archive_progress(stage);
  const int late_viewer_count = stage.value("late_viewer_count", 0);
  const std::string late_viewers =
      late_viewer_count > 0
          ? fmt::format("; {} get frames that are too old to display", late_viewer_count)
          : "";
  return fmt::format(
      "Stage {}: {}, {}\n{}  rigs     {}\n  viewers  {}; frame age up to {:.0f} ms; {} freezes{}\n "
      " "
      "archive  {}\n\n",
      get_text(stage, "name"), get_text(stage, "state"), source, describe_conflict(stage),
      describe_rigs(stage["rigs"]), describe_levels(stage["levels"]),
      1000 * get_number(stage, "viewer_frame_age_seconds"), get_number(stage, "freezes_total"),
      late_viewers, archive);
}

std::string describe_full_rate_capacity(const Json& stage) {
  if (stage.value("viewer_mbps", Json()).is_null())
    return fmt::format("  unknown at the rate of stage {}, until it is watched or recorded\n",
                       get_text(stage, "name"));
  return fmt::format("  {} viewers at the {:.1f} Mbit/s of stage {}\n",
                     get_number(stage, "spare_full_rate_viewer_count"),
                     get_number(stage, "viewer_mbps"), get_text(stage, "name"));
}

std::string describe_stages(const Json& node) {
  std::vector<std::string> parts;
  for (const Json& stage : node["stages"]) {
    std::string part = get_text(stage, "name");
    if (stage.contains("is_primary")) part += stage["is_primary"] ? " (primary)" : " (standby)";
    for (const Json& upstream : stage.value("upstreams", Json::array())) {
      if (upstream["is_parent"]) part += " from " + get_text(upstream, "name");
    }
    parts.push_back(part);
  }
  return "stages: " + join_parts(parts);
}

}  // namespace

std::string describe_node_activity(const Json& node) {
  if (!get_text(node, "error").empty()) return get_text(node, "error");
  switch (node["role"].get<Role>()) {
    case Role::Rig:
      return fmt::format("{} samples to {} encoders", get_number(node, "sample_count"),
                         get_number(node, "subscriber_count"));
    case Role::Encoder:
      return describe_stages(node);
    case Role::Relay:
      return fmt::format("{} viewers, {:.1f} Mbit/s{}; {}", get_number(node, "viewer_count"),
                         get_number(node, "egress_mbps"),
                         node["is_overloaded"] ? ", overloaded" : "", describe_stages(node));
    case Role::Archive:
      return fmt::format("{:.1f} GB free{}; {}", get_number(node, "free_disk_bytes") / 1e9,
                         node["is_caught_up"] ? "" : ", catching up", describe_stages(node));
    default:
      return "etcd has a quorum";
  }
}

std::string_view describe_node_state(const Json& node) {
  if (!node["is_reachable"]) return "down";
  if (node.value("is_draining", false)) return "draining";
  return node["is_ready"] ? "ready" : "not ready";
}

std::string format_status_text(const Json& status) {
  std::string text;
  for (const Json& alarm : status["alarms"]) {
    text += fmt::format("{:<9} {}\n{:<9} {}\n\n",
                        alarm["severity"] == "critical" ? "CRITICAL" : "WARNING",
                        get_text(alarm, "message"), "", get_text(alarm, "advice"));
  }
  if (!status["has_control_quorum"])
    text += "etcd has no quorum; the node list may be outdated.\n\n";
  for (const Json& stage : status["stages"]) text += format_stage(stage);
  static constexpr std::string_view row_format =
      "{:<12} {:<8} {:<8} {:<21} {:<9} {:<8} {:<12} {}\n";
  text += fmt::format(row_format, "NODE", "ROLE", "REGION", "ADDRESS", "STATE", "VERSION",
                      "TIME SERVICE", "ACTIVITY");
  for (const Json& node : status["nodes"]) {
    text += fmt::format(row_format, get_text(node, "name"), get_text(node, "role"),
                        get_text(node, "region"), get_text(node, "address"),
                        get_text(node, "state"), get_text(node, "version"),
                        get_text(node, "time_service"), get_text(node, "activity"));
  }
  text += fmt::format("\nSpare capacity: {} viewers, with as little as the base layer\n",
                      get_number(status, "spare_viewer_count"));
  for (const Json& stage : status["stages"]) text += describe_full_rate_capacity(stage);
  return text;
}

}  // namespace voxcast
