#pragma once

#include "control/control_fixture.h"
#include "control/json_types.h"
#include "control/stage_routes.h"

namespace voxcast::testing_services {

// Gives stage commands as an operator does. Without a time, no node has the cluster time.
class StageFixture : public ControlFixture {
 protected:
  using Time = std::optional<Duration>;

  stage_routes::StageRequest make_request(const StageName& name, StageState state, Time time = {}) {
    auto reading = *parse_fields<stage_routes::StageReading>(
        send_request(stage_routes::read_stage, name)->body);
    stage_routes::StageRequest request{name, state,
                                       StageLog(std::move(reading.entries)).get_heads()};
    if (time) request.time = ClusterTime(*time);
    request.deadline = {reading.now.run_id, reading.now.time + 2s};
    return request;
  }

  int send_stage_request(const stage_routes::StageRequest& request) {
    return send_request(stage_routes::change_state, serialize_fields(request))->status;
  }

  void set_state(const StageName& name, StageState state, Time time = {}) {
    ASSERT_EQ(send_stage_request(make_request(name, state, time)), 200);
  }

  void put_stage(const StageRecord& stage, Time time = {}) {
    const std::string body = "[" + format_membership_json(stage) + "," +
                             (time ? std::to_string(time->count()) : "null") + "]";
    ASSERT_EQ(send_request(stage_routes::put_stage, body)->status, 200);
  }

  void remove_stage(const StageName& name) {
    ASSERT_EQ(send_request(stage_routes::remove_stage, name)->status, 200);
  }

  // A stage that does not exist is removed and Ended.
  StageRecord get_stage(const StageName& name = "main") const {
    const StageRecord* stage = find_stage(get_stored(), name);
    return stage != nullptr ? *stage : StageRecord{.state = StageState::Ended, .is_removed = true};
  }
};

}  // namespace voxcast::testing_services
