#include "operator/stage_calibration.h"

#include <fmt/format.h>

#include "cluster/topology.h"
#include "control/json_types.h"
#include "node/roles/roles.h"
#include "node/roles/set_object_json.h"
#include "operator/cluster_status.h"
#include "operator/membership_change.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

using Json = nlohmann::json;

constexpr Duration poll_interval = 250ms;
constexpr Duration background_timeout = 10s;
constexpr Duration calibration_timeout = 30s;

Result<Membership> fetch_membership_with_stage(OperatorClient& client, const StageName& name) {
  Result<Membership> membership = client.run_task(fetch_membership_with_retries(client));
  if (membership && !find_stage(*membership, name))
    return make_error(ErrorCode::NotFound,
                      fmt::format("stage {} does not exist", quote_text(name)));
  return membership;
}

std::vector<Result<std::string>> call_each_node(OperatorClient& client,
                                                const std::vector<NodeRecord>& nodes,
                                                const HttpCall& call) {
  std::vector<Task<Result<std::string>>> calls;
  for (const NodeRecord& node : nodes)
    calls.push_back(call_node(client.get_http_client(), node, call));
  return client.run_task(gather_results(client.get_timer(), std::move(calls)));
}

// Fails, with the node's name, unless every node answers.
Result<std::vector<std::string>> call_all_nodes(OperatorClient& client,
                                                const std::vector<NodeRecord>& nodes,
                                                const HttpCall& call) {
  std::vector<std::string> bodies;
  for (const Result<std::string>& answer : call_each_node(client, nodes, call)) {
    if (!answer)
      return make_error(answer.error().code,
                        fmt::format("{}: {}", nodes[bodies.size()].name, answer.error().message));
    bodies.push_back(*answer);
  }
  return bodies;
}

Result<EmptyStageReport> fetch_empty_stage_report(OperatorClient& client,
                                                  const std::vector<NodeRecord>& rigs) {
  const auto bodies = call_all_nodes(client, rigs, {set_objects_route, ""});
  VOXCAST_RETURN_IF_ERROR(bodies);
  EmptyStageReport report{.camera_count = rigs.size()};
  for (const std::string& body : *bodies) {
    const auto objects = parse_json_value<std::vector<SetObject>>(body);
    VOXCAST_RETURN_IF_ERROR(objects);
    for (const SetObject& object : *objects) merge_set_object(object, report.objects);
  }
  return report;
}

std::vector<RigCalibrationReport> make_reports(const Membership& membership, const Json& rigs) {
  std::vector<RigCalibrationReport> reports;
  for (const Json& rig : rigs) {
    const NodeRecord* node = find_node(membership, rig.value("name", ""));
    if (!node || !node->has_images) continue;
    reports.push_back({node->name, rig.value("health", "")});
    if (rig.contains("surface_distance_meters"))
      reports.back().surface_distance_m = rig["surface_distance_meters"].get<double>();
  }
  return reports;
}

}  // namespace

Result<EmptyStageReport> capture_empty_stage(OperatorClient& client, const StageName& name,
                                             const std::vector<StageArea>& kept_areas) {
  const Result<Membership> membership = fetch_membership_with_stage(client, name);
  VOXCAST_RETURN_IF_ERROR(membership);
  if (find_stage(*membership, name)->state == StageState::Live) {
    return make_error(ErrorCode::Conflict,
                      fmt::format("stage {} is live, and anyone on it would become background; "
                                  "set it to rehearsal or hold first",
                                  quote_text(name)));
  }
  std::vector<NodeRecord> rigs = membership->nodes;
  std::erase_if(rigs, [&](const NodeRecord& node) {
    const NodeConfig* config = client.get_config().find_node(node.name);
    return node.role != Role::Rig || node.stage != name || !node.has_images ||
           (config && config->rig.images != "camera");
  });
  VOXCAST_RETURN_IF_ERROR(call_all_nodes(client, rigs, {background_route, dump_json(kept_areas)}));
  std::vector<NodeName> pending_names;
  for (const TimePoint deadline = get_monotonic_time() + background_timeout;
       get_monotonic_time() < deadline;) {
    client.get_loop().run_for(poll_interval);
    pending_names.clear();
    for (const Json& rig : client.run_task(collect_node_statuses(client, rigs))) {
      if (rig.value("background", "") != "current") pending_names.push_back(rig.value("name", ""));
    }
    if (pending_names.empty()) return fetch_empty_stage_report(client, rigs);
  }
  return make_error(
      ErrorCode::Timeout,
      fmt::format("the cameras of {} delivered too few images; repeat the command when they run",
                  fmt::join(pending_names, ", ")));
}

Result<std::vector<RigCalibrationReport>> calibrate_stage(OperatorClient& client,
                                                          const StageName& name) {
  const Result<Membership> membership = fetch_membership_with_stage(client, name);
  VOXCAST_RETURN_IF_ERROR(membership);
  std::vector<NodeRecord> encoders = membership->nodes, calibrating_encoders;
  std::erase_if(encoders, [](const NodeRecord& node) { return node.role != Role::Encoder; });
  const std::vector<Result<std::string>> answers =
      call_each_node(client, encoders, {calibration_route, name});
  for (std::size_t index = 0; index < encoders.size(); ++index) {
    if (answers[index]) calibrating_encoders.push_back(encoders[index]);
  }
  for (const TimePoint deadline = get_monotonic_time() + calibration_timeout;
       get_monotonic_time() < deadline;) {
    client.get_loop().run_for(poll_interval);
    for (const Json& encoder :
         client.run_task(collect_node_statuses(client, calibrating_encoders))) {
      for (const Json& stage : encoder.value("stages", Json::array())) {
        if (stage.value("name", "") == name && !stage.value("is_calibrating", true))
          return make_reports(*membership, stage["rigs"]);
      }
    }
  }
  return make_error(ErrorCode::Timeout,
                    fmt::format("no encoder calibrated stage {} within {} s; it must not be "
                                "ended, and its rigs must deliver images",
                                quote_text(name), to_seconds(calibration_timeout)));
}

}  // namespace voxcast
