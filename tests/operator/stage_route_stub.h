#pragma once

#include "control/control_routes.h"
#include "control/json_types.h"
#include "control/log/test_stage_log.h"
#include "control/membership_json.h"
#include "control/stage_routes.h"
#include "transport/http.h"

namespace voxcast {

// Answers the stage routes from stages, as a control node whose wall clock shows wall_time. Returns
// nothing for another request.
inline std::optional<HttpResponse> serve_stage_route(const HttpRequest& request,
                                                     std::vector<StageRecord>& stages,
                                                     Duration wall_time = {}) {
  const auto find_record = [&](const StageName& name) {
    return std::ranges::find(stages, name, &StageRecord::name);
  };
  if (request.target == stage_routes::read_stage) {
    return HttpResponse{
        .body = serialize_fields(stage_routes::StageReading{
            get_stage_log(find_record(request.body)->log).get_entries(), {1, wall_time}})};
  }
  if (request.target == stage_routes::change_state) {
    const auto change = *parse_fields<stage_routes::StageRequest>(request.body);
    StageRecord& stage = *find_record(change.stage);
    if (!validate_stage_command(get_stage_log(stage.log), {.parents = change.parents}) ||
        (change.state == StageState::Live && wall_time > change.deadline.time))
      return HttpResponse{.status = 409};
    const StageCommandId id =
        append_stage_command(stage, change.state, change.time.value_or(ClusterTime()),
                             change.time ? TimeSource::Node : TimeSource::WallClock);
    return HttpResponse{.body = serialize_fields(CommandId{id, 1})};
  }
  if (request.target != stage_routes::put_stage) return std::nullopt;
  const auto record =
      *parse_membership_json<StageRecord>(dump_json(nlohmann::json::parse(request.body)[0]));
  if (find_record(record.name) == stages.end()) stages.push_back(record);
  copy_stage_settings(record, *find_record(record.name));
  return HttpResponse{.body = serialize_fields(std::vector<CommandId>())};
}

}  // namespace voxcast
