#include "operator/stage_control.h"

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "archive/stage_history.h"
#include "cluster/outbound/gateway_routes.h"
#include "node/provisioning.h"
#include "operator/stage_route_stub.h"
#include "runtime/clock.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

// Serves a membership, and the status of a relay that applies its stage at once, on loopback.
class StageControlTest : public testing::Test {
 protected:
  void SetUp() override {
    config_ = make_empty_config(directory_.get_path());
    config_.nodes = {{.name = "control", .role = Role::Control, .listen = {"127.0.0.1", 0}},
                     {.name = "relay", .role = Role::Relay, .listen = {"127.0.0.1", 0}}};
    ASSERT_TRUE(issue_missing_credentials(config_));
    for (NodeConfig& node : config_.nodes) {
      Network& network = *networks_.emplace_back(*Network::create(
          loop_, {*load_node_credentials(config_, {node.role, node.name}), node.listen}));
      network.add_route("/", {Role::Operator},
                        [this](TimePoint, const HttpRequest& request,
                               const HttpResponder& respond) { respond(serve_request(request)); });
      node.listen.port = network.get_listen_port();
      snapshot_.membership.nodes.push_back(
          {.name = node.name, .role = node.role, .address = node.listen});
    }
    client_ = *OperatorClient::create(config_);
    client_->get_loop().start_periodic_timer(1ms, [this](TimePoint) { loop_.run_for(1ms); });
  }

  Status hold_stage() {
    return client_->run_task(set_stage_state(*client_, "main", StageState::Hold));
  }

  Status make_stage_live() {
    return client_->run_task(set_stage_state(*client_, "main", StageState::Live));
  }

  StageRecord& get_stage() { return snapshot_.membership.stages[0]; }

  Status set_state(StageState state, std::optional<StageCondition> condition = std::nullopt) {
    return client_->run_task(set_stage_state(*client_, "main", state, condition));
  }

  double cluster_time_s = 100;
  std::function<void()> handle_request = [] {};  // Before a change is stored.
  std::function<void(StageRecord&)> handle_stored_change = [](StageRecord&) {};

 private:
  HttpResponse serve_request(const HttpRequest& request) {
    StageRecord& stage = snapshot_.membership.stages[0];
    if (request.target == gateway_routes::list_nodes)
      return {.body = gateway_routes::serialize_body(OutboundNodeList{})};
    if (request.target == control_routes::get_membership)
      return {.body = format_membership_json(snapshot_)};
    if (request.target == control_routes::await_command)
      return {.body = serialize_fields(std::vector<NodeName>())};
    const bool is_change = request.target == stage_routes::change_state;
    if (is_change) handle_request();
    if (const auto response =
            serve_stage_route(request, snapshot_.membership.stages, from_seconds(cluster_time_s))) {
      if (is_change && response->status == 200) handle_stored_change(stage);
      return *response;
    }
    if (request.target != "/status") return {.status = 404};
    const nlohmann::json stage_status = {
        {"name", stage.name}, {"state", get_stage_state_name(stage.state)}, {"viewer_count", 0}};
    const nlohmann::json status = {{"is_ready", true},
                                   {"is_overloaded", false},
                                   {"cluster_time_seconds", cluster_time_s},
                                   {"stages", nlohmann::json::array({stage_status})}};
    return {.body = status.dump()};
  }

  TemporaryDirectory directory_;
  ClusterConfig config_;
  MembershipSnapshot snapshot_{.store_id = "id", .membership = {.stages = {{"main"}}}};
  EventLoop loop_;
  std::vector<std::unique_ptr<Network>> networks_;
  std::unique_ptr<OperatorClient> client_;
};

TEST_F(StageControlTest, LiveIsStoredOnceOverAnInitialLiveState) {
  get_stage().state = StageState::Live;
  int stored_count = 0;
  handle_stored_change = [&](StageRecord&) { ++stored_count; };
  for (int index = 0; index < 2; ++index) {
    ASSERT_TRUE(make_stage_live());
    EXPECT_EQ(stored_count, 1);
  }
  EXPECT_GT(get_stage().state_change_time, ClusterTime());
}

TEST_F(StageControlTest, AnOvertakenChangeSaysThatItWasReplacedAndBlamesNoRelay) {
  ASSERT_TRUE(hold_stage());
  handle_stored_change = [](StageRecord& stage) {
    append_stage_command(stage, StageState::Ended, stage.state_change_time + 1ms);
  };
  const Status status = hold_stage();
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::Conflict);
  EXPECT_EQ(status.error().message,
            R"(another command has changed stage "main"; its state is now ended)");
}

TEST_F(StageControlTest, AShowWaitsForTheEndOfTheSecondInWhichThePreviousOneWasLive) {
  cluster_time_s = 100.5;
  ASSERT_TRUE(set_state(StageState::Ended));
  ClusterTime live_time;
  handle_stored_change = [&](StageRecord& stage) { live_time = stage.state_change_time; };
  const TimePoint start_time = get_monotonic_time();
  ASSERT_TRUE(set_state(StageState::Live));
  EXPECT_EQ(live_time, ClusterTime(101s));
  EXPECT_GE(get_monotonic_time() - start_time, 490ms);
}

TEST_F(StageControlTest, AShowDoesNotStartLongBeforeItsCommandIsStored) {
  get_stage().state = StageState::Ended;
  // The control node stalls from second 100 to 104, so no encoder records before that.
  handle_request = [&] { cluster_time_s = 104; };
  ASSERT_TRUE(make_stage_live());
  const auto shows = StageHistory(make_stage_timeline("main", {}, &get_stage()))
                         .derive_shows({{"main", 104, 110}});
  ASSERT_EQ(shows.size(), 1U);
  EXPECT_GE(get_interval_start(shows[0].first_interval_index),
            ClusterTime(104s) - max_startup_duration);
}

TEST_F(StageControlTest, AStalledClickPutsNoHeldStageOnAir) {
  ASSERT_TRUE(hold_stage());
  const StageCondition expired{.expected_change_time = get_stage().state_change_time,
                               .deadline = get_monotonic_time()};
  EXPECT_FALSE(set_state(StageState::Live, expired));
  EXPECT_EQ(get_stage().state, StageState::Hold);
  EXPECT_TRUE(set_state(StageState::Ended, expired));
}

TEST_F(StageControlTest, ARequestToGoLiveIsNotRepeatedAfterAHoldHasOvertakenIt) {
  ASSERT_TRUE(hold_stage());
  handle_request = [&] { append_stage_command(get_stage(), StageState::Hold, ClusterTime(1s)); };
  const Status status = make_stage_live();
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::Conflict);
  EXPECT_EQ(get_stage_log(get_stage().log).get_entries().size(), 2U);
}

TEST_F(StageControlTest, ARequestToGoLiveIsRepeatedAfterANodeHasRestoredAnOldCommand) {
  get_stage().state = StageState::Rehearsal;
  handle_request = [&] {
    if (!get_stage().log.pointer)
      append_stage_command(get_stage(), StageState::Ended, ClusterTime(1s));
  };
  ASSERT_TRUE(make_stage_live());
  EXPECT_EQ(get_stage().state, StageState::Live);
}

}  // namespace
}  // namespace voxcast
