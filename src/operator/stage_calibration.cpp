#include "operator/stage_calibration.h"

#include <fmt/format.h>

#include "cluster/topology.h"
#include "control/json_types.h"
#include "node/roles/marker_json.h"
#include "node/roles/roles.h"
#include "node/roles/set_object_json.h"
#include "operator/cluster_status.h"
#include "operator/membership_change.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

using Json = nlohmann::json;

constexpr Duration poll_interval = 250ms;
constexpr Duration marker_poll_interval = 750ms, marker_request_timeout = 2s;
constexpr Duration background_timeout = 10s;
constexpr Duration calibration_timeout = 30s;

Result<Membership> fetch_membership_with_stage(OperatorClient& client, const StageName& name) {
  Result<Membership> membership = client.run_task(fetch_membership_with_retries(client));
  if (membership && !find_stage(*membership, name))
    return make_error(ErrorCode::NotFound,
                      fmt::format("stage {} does not exist", quote_text(name)));
  return membership;
}

Result<std::vector<NodeRecord>> list_cameras_off_air(OperatorClient& client, const StageName& name,
                                                     std::string_view effect_on_air) {
  const Result<Membership> membership = fetch_membership_with_stage(client, name);
  VOXCAST_RETURN_IF_ERROR(membership);
  if (find_stage(*membership, name)->state == StageState::Live) {
    return make_error(ErrorCode::Conflict,
                      fmt::format("stage {} is live, and {}; set it to rehearsal or hold first",
                                  quote_text(name), effect_on_air));
  }
  std::vector<NodeRecord> rigs = membership->nodes;
  std::erase_if(rigs, [&](const NodeRecord& node) {
    const NodeConfig* config = client.get_config().find_node(node.name);
    return node.role != Role::Rig || node.stage != name || !node.has_images ||
           (config && config->rig.images != "camera" && config->rig.images != "realsense");
  });
  return rigs;
}

std::vector<Result<std::string>> call_each_node(OperatorClient& client,
                                                const std::vector<NodeRecord>& nodes,
                                                const HttpCall& call) {
  std::vector<Task<Result<std::string>>> calls;
  for (const NodeRecord& node : nodes)
    calls.push_back(call_node(client.get_http_client(), node, call));
  return client.run_task(gather_results(client.get_timer(), std::move(calls)));
}

std::vector<NodeRecord> list_encoders(const Membership& membership) {
  std::vector<NodeRecord> encoders = membership.nodes;
  std::erase_if(encoders, [](const NodeRecord& node) { return node.role != Role::Encoder; });
  return encoders;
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
  const auto cameras = list_cameras_off_air(client, name, "anyone on it would become background");
  VOXCAST_RETURN_IF_ERROR(cameras);
  const std::vector<NodeRecord>& rigs = *cameras;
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

Result<MarkerSurveyState> survey_markers(
    OperatorClient& client, const StageName& name, Duration timeout,
    const std::function<void(const MarkerSurveyState&)>& handle_progress) {
  const auto rigs = list_cameras_off_air(client, name, "viewers would see the marker board");
  VOXCAST_RETURN_IF_ERROR(rigs);
  if (rigs->empty())
    return make_error(ErrorCode::NotFound,
                      fmt::format("stage {} has no rig with a camera", quote_text(name)));
  MarkerSurvey survey(rigs->size());
  MarkerSurveyState state{.errors = std::vector<std::string>(rigs->size())};
  for (const NodeRecord& rig : *rigs) state.names.push_back(rig.name);
  std::vector<MarkerRequest> requests(rigs->size(), {.needs_surface_samples = true});
  const TimePoint deadline = get_monotonic_time() + timeout;
  do {
    std::vector<Task<Result<std::string>>> calls;
    for (std::size_t index = 0; index < rigs->size(); ++index) {
      calls.push_back(
          call_node(client.get_http_client(), (*rigs)[index],
                    {markers_route, dump_json(requests[index]), marker_request_timeout}));
    }
    const auto bodies = client.run_task(gather_results(client.get_timer(), std::move(calls)));
    for (std::size_t index = 0; index < rigs->size(); ++index) {
      const Result<MarkerReport> report =
          bodies[index] ? parse_json_value<MarkerReport>(*bodies[index]) : bodies[index].error();
      state.errors[index] = !report                       ? report.error().message
                            : report->focal_length_px > 0 ? ""
                                                          : "no images";
      if (!report) continue;
      survey.add_report(index, *report);
      if (!report->sightings.empty())
        requests[index].first_instant_index = report->sightings.back().instant_index + 1;
      if (survey.has_origin() && !report->surface_samples.empty())
        requests[index].needs_surface_samples = false;
    }
    state.has_origin = survey.has_origin();
    state.cameras = survey.solve_poses();
    handle_progress(state);
    if (std::ranges::min(state.cameras, {}, &SurveyedCamera::quality).quality ==
        PoseQuality::Precise)
      break;
    client.get_loop().run_for(marker_poll_interval);
  } while (get_monotonic_time() < deadline);
  return state;
}

Status store_marker_poses(OperatorClient& client, const StageName& name,
                          const MarkerSurveyState* survey) {
  const auto rigs = list_cameras_off_air(client, name, "its picture would jump");
  VOXCAST_RETURN_IF_ERROR(rigs);
  std::vector<Task<Result<std::string>>> calls;
  for (const NodeRecord& rig : *rigs) {
    Json pose;
    if (survey) {
      const auto match = std::ranges::find(survey->names, rig.name);
      if (match == survey->names.end())
        return make_error(ErrorCode::Conflict,
                          rig.name + " has joined during the survey; repeat the command");
      pose = survey->cameras[match - survey->names.begin()].pose;
    }
    calls.push_back(call_node(client.get_http_client(), rig, {marker_pose_route, dump_json(pose)}));
  }
  const auto answers = client.run_task(gather_results(client.get_timer(), std::move(calls)));
  // The encoders' estimates are for the previous poses. One that is down has none when it returns.
  if (const Result<Membership> membership = client.run_task(client.fetch_membership()))
    call_each_node(client, list_encoders(*membership), {calibration_route, name});
  for (std::size_t index = 0; index < answers.size(); ++index) {
    if (answers[index]) continue;
    return make_error(
        answers[index].error().code,
        fmt::format("{} may keep its previous pose, unlike the other rigs ({}); repeat the command",
                    (*rigs)[index].name, answers[index].error().message));
  }
  return {};
}

Result<std::vector<RigCalibrationReport>> calibrate_stage(OperatorClient& client,
                                                          const StageName& name) {
  const Result<Membership> membership = fetch_membership_with_stage(client, name);
  VOXCAST_RETURN_IF_ERROR(membership);
  const std::vector<NodeRecord> encoders = list_encoders(*membership);
  std::vector<NodeRecord> calibrating_encoders;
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
      for (const char* key : {"stages", "tiles"}) {
        for (const Json& stage : encoder.value(key, Json::array())) {
          if (stage.value("name", "") == name && !stage.value("is_calibrating", true))
            return make_reports(*membership, stage["rigs"]);
        }
      }
    }
  }
  return make_error(ErrorCode::Timeout,
                    fmt::format("no encoder calibrated stage {} within {} s; it must not be "
                                "ended, and its rigs must deliver images",
                                quote_text(name), to_seconds(calibration_timeout)));
}

}  // namespace voxcast
