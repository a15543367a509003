#include "control/control_service.h"

#include <gtest/gtest.h>

#include "cluster/virtual_services.h"
#include "control/control_routes.h"
#include "control/membership_follower.h"
#include "control/remote_store.h"
#include "control/transaction_codec.h"
#include "support/expected_failure.h"

namespace voxcast::testing_services {
namespace {

const NodeRecord configured_relay{.name = "relay-1", .address = {"relay", 1}};
const NodeRecord added_relay{.name = "relay-2", .address = {"relay", 2}};
const NodeRecord encoder{.name = "encoder", .role = Role::Encoder, .address = {"encoder", 1}};
const MembershipFollowerCallbacks callbacks{.handle_change = [] {},
                                            .get_cluster_time = [] { return ClusterTime(100s); }};

// Returns the record that the store holds after the first change of a stage.
StageRecord make_changed_stage(StageName name, StageState initial_state, StageState state,
                               Duration change_time) {
  StageRecord stage{std::move(name), state, ClusterTime(change_time)};
  stage.state_changes = {{ClusterTime(), initial_state}, {ClusterTime(change_time), state}};
  stage.state_command_version = 1;
  return stage;
}

class ControlServiceTest : public testing::Test {
 protected:
  ControlServiceTest() {
    servers["control"] = [this](TimePoint, HttpRequest request, HttpResponder responder) {
      service.handle_request(std::move(request), std::move(responder));
    };
    clock.machines = {&service, &follower};
    clock.advance_by(1s);
  }

  int request_status(Role role, const NodeName& name, const std::string& target,
                     const std::string& body) {
    VirtualHttpClient client(clock, servers, role, name);
    return clock
        .wait_for_callback<Result<HttpResponse>>([&](auto callback) {
          client.send_request({"control"}, Role::Control, {.target = target, .body = body}, 5s,
                              callback);
        })
        ->status;
  }

  int put_stage(Role role, const StageRecord& stage) {
    return request_status(role, "name", control_routes::put_stage, format_membership_json(stage));
  }

  // Returns the view that an encoder has one second after it starts from cached_snapshot.
  Membership run_encoder(const MembershipSnapshot& cached_snapshot) {
    MembershipFollower encoder_follower(encoder_client, {{"control"}}, encoder, {cached_snapshot},
                                        callbacks);
    clock.advance_by(1s);
    return encoder_follower.get_membership();
  }

  VirtualClock clock;
  MemoryStore store{clock};
  VirtualHttpClient::Servers servers;
  ControlService service{store, {.store_id = "id", .membership = {{configured_relay}, {{"main"}}}}};
  VirtualHttpClient relay_client{clock, servers, Role::Relay, added_relay.name};
  VirtualHttpClient encoder_client{clock, servers, Role::Encoder, encoder.name};
  MembershipFollower follower{relay_client, {{"control"}}, added_relay, {}, callbacks};
};

TEST_F(ControlServiceTest, ANodeRegistersAndFollowsChanges) {
  EXPECT_TRUE(follower.get_snapshot().membership.nodes ==
              (std::vector{configured_relay, added_relay}));
  const StageRecord held = make_changed_stage("main", StageState::Live, StageState::Hold, 5s);
  ASSERT_EQ(put_stage(Role::Operator, held), 200);
  clock.advance_by(300ms);
  EXPECT_TRUE(follower.get_membership().stages == std::vector{held});
  EXPECT_EQ(put_stage(Role::Operator, {"main", StageState::Live, ClusterTime(4s)}), 409);
}

TEST_F(ControlServiceTest, RefusesAStateChangeThatIsBasedOnAReplacedRecord) {
  const auto go_live = [&](Duration expected_change_time) {
    const StageStateRequest request{{"main", StageState::Live, ClusterTime(9s)},
                                    ClusterTime(expected_change_time)};
    return request_status(Role::Operator, "name", control_routes::put_stage,
                          format_membership_json(request));
  };
  ASSERT_EQ(put_stage(Role::Operator, {"main", StageState::Hold, ClusterTime(5s), 25}), 200);
  EXPECT_EQ(go_live(0s), 409);
  EXPECT_EQ(go_live(5s), 200);
  EXPECT_EQ(run_encoder({}).stages.at(0).frame_rate_hz, 25);
}

TEST_F(ControlServiceTest, AChangeOfSettingsKeepsTheStateAndOutlivesTheStore) {
  ASSERT_EQ(put_stage(Role::Operator, {"main", StageState::Hold, ClusterTime(5s)}), 200);
  const StageRecord settings{"main", StageState::Live, ClusterTime(9s), 25};
  ASSERT_EQ(request_status(Role::Operator, "name", control_routes::put_stage_settings,
                           format_membership_json(settings)),
            200);
  const StageRecord stage = run_encoder({}).stages.at(0);
  EXPECT_EQ(stage.state, StageState::Hold);
  EXPECT_EQ(stage.state_change_time, ClusterTime(5s));

  store.entries.clear();
  clock.advance_by(5s);
  ASSERT_EQ(put_stage(Role::Operator, {"main", StageState::Ended, ClusterTime(20s)}), 200);
  run_encoder(follower.get_snapshot());
  EXPECT_EQ(run_encoder({}).stages.at(0).frame_rate_hz, 25);
}

TEST_F(ControlServiceTest, RecordsTheBreakBetweenTwoShows) {
  ClusterTime time;
  for (const StageState state : {StageState::Ended, StageState::Rehearsal, StageState::Live,
                                 StageState::Hold, StageState::Live})
    ASSERT_EQ(put_stage(Role::Operator, {"main", state, time += 1s}), 200);
  EXPECT_EQ(run_encoder({}).stages.at(0).show, (ShowBoundary{ClusterTime(2s), ClusterTime(3s)}));
}

TEST_F(ControlServiceTest, ARevocationOutlivesTheStoreAndAnEncoderRestoresIt) {
  const std::string target = control_routes::revoke_tickets;
  EXPECT_EQ(request_status(Role::Rig, "name", target, R"(["c"])"), 403);
  for (const char* body : {"[]", R"([""])", "[1]", "c"})
    EXPECT_EQ(request_status(Role::Operator, "name", target, body), 400) << body;
  ASSERT_EQ(request_status(Role::Operator, "name", target, R"(["b", "a", "b"])"), 200);
  clock.advance_by(1s);
  store.entries.clear();
  clock.advance_by(5s);
  const std::vector<std::string> expected = {"a", "b"};
  EXPECT_EQ(follower.get_membership().revoked_tickets, expected);
  EXPECT_TRUE(run_encoder({}).revoked_tickets.empty());
  run_encoder(follower.get_snapshot());
  EXPECT_EQ(run_encoder({}).revoked_tickets, expected);
}

TEST_F(ControlServiceTest, AnOutageKeepsTheLastViewAndAnEmptyStoreIsRefilled) {
  const Membership expected = follower.get_membership();
  store.is_available = false;
  clock.advance_by(5s);
  EXPECT_FALSE(follower.is_connected());
  EXPECT_TRUE(follower.get_membership() == expected);

  store.entries.clear();
  store.is_available = true;
  clock.advance_by(5s);
  EXPECT_TRUE(follower.is_connected());
  EXPECT_TRUE(follower.get_snapshot().membership == expected);
}

TEST_F(ControlServiceTest, SimultaneousPollsShareOneReadOfTheStore) {
  constexpr int poll_count = 200;
  int answer_count = 0;
  store.read_entry_count = 0;
  for (int index = 0; index < poll_count; ++index) {
    service.handle_request(
        {.target = control_routes::poll_membership, .peer_role = Role::Relay},
        [&](const HttpResponse& response) { answer_count += response.status == 200; });
  }
  clock.advance_by(50ms);
  EXPECT_EQ(answer_count, poll_count);
  EXPECT_LE(store.read_entry_count, 4U);  // Two keys each for the periodic and the shared read.
}

TEST_F(ControlServiceTest, AStageNeverStepsBackAndAnEncoderRestoresIt) {
  StageRecord added = make_changed_stage("added", StageState::Ended, StageState::Live, 4s);
  added.settings_change_time = ClusterTime(4s);
  added.settings_command_version = 2;
  added.show = {ClusterTime(4s), ClusterTime(4s)};
  const std::vector<StageRecord> stages = {
      added, make_changed_stage("main", StageState::Live, StageState::Hold, 5s)};
  for (const StageRecord& stage : stages) ASSERT_EQ(put_stage(Role::Operator, stage), 200);
  clock.advance_by(1s);
  store.entries.clear();
  clock.advance_by(5s);
  EXPECT_TRUE(follower.get_membership().stages == stages);
  EXPECT_TRUE(run_encoder({}).stages == std::vector<StageRecord>{{"main"}});

  run_encoder(follower.get_snapshot());
  EXPECT_TRUE(run_encoder({}).stages == stages);
}

TEST_F(ControlServiceTest, AnOldViewRestoresNoRemovedOrUnappliedStage) {
  ASSERT_EQ(put_stage(Role::Operator, {"main", StageState::Live, ClusterTime(5s)}), 200);
  clock.advance_by(1s);
  MembershipSnapshot old_snapshot = follower.get_snapshot();
  old_snapshot.membership.stages.push_back({"only configured"});
  ASSERT_EQ(request_status(Role::Operator, "", control_routes::remove_stage, "main"), 200);
  EXPECT_TRUE(run_encoder(old_snapshot).stages.empty());
  EXPECT_EQ(request_status(Role::Operator, "", control_routes::remove_stage, "main"), 404);

  ASSERT_EQ(put_stage(Role::Operator, {"main", StageState::Rehearsal, ClusterTime(1us)}), 200);
  EXPECT_EQ(run_encoder(old_snapshot).stages.at(0).state, StageState::Rehearsal);
  EXPECT_EQ(follower.get_membership().stages.size(), 1U);
}

TEST_F(ControlServiceTest, AnEncoderWithADamagedCacheChangesNoStage) {
  const std::vector<StageRecord> stages = {
      make_changed_stage("main", StageState::Live, StageState::Hold, 5s)};
  ASSERT_EQ(put_stage(Role::Operator, stages[0]), 200);
  clock.advance_by(1s);
  for (const auto& [store_id, change_time] : {std::pair("id", 50s), {"id", 28h}, {"other", 28h}}) {
    MembershipSnapshot damaged = follower.get_snapshot();
    damaged.store_id = store_id;
    damaged.membership.stages[0] = {"main", StageState::Live, ClusterTime(change_time)};
    EXPECT_TRUE(run_encoder(damaged).stages == stages);
    EXPECT_TRUE(follower.get_membership().stages == stages);
  }
}

TEST_F(ControlServiceTest, RefusesToRestoreAStageThatNoLaterChangeCouldReplace) {
  const StageRecord stage{"main", StageState::Live, ClusterTime::max()};
  EXPECT_EQ(request_status(Role::Encoder, encoder.name, control_routes::restore_stage,
                           format_membership_json(stage)),
            400);
}

TEST(MembershipJson, ParsesAStageThatWasStoredWithoutIsRemoved) {
  const auto stage = parse_membership_json<StageRecord>(
      R"({"name":"main","state":"hold","state_change_time":7,"frame_rate_hz":25,
          "volume_m":[5,4,3],"voxel_size_m":0.005,"base_layer_cap_mbps":2})");
  ASSERT_TRUE(stage);
  EXPECT_TRUE(*stage ==
              (StageRecord{"main", StageState::Hold, ClusterTime(7us), 25, {5, 4, 3}, 0.005, 2}));
}

TEST_F(ControlServiceTest, RefusesTransactionsAtOnceDuringAnOutage) {
  store.is_available = false;
  clock.advance_by(1s);
  int status = 0;
  service.handle_request({.target = control_routes::archive_transaction,
                          .body = serialize_transaction({}),
                          .peer_role = Role::Archive},
                         [&](const HttpResponse& response) { status = response.status; });
  EXPECT_EQ(status, 503);
}

TEST_F(ControlServiceTest, ARemoteStoreSendsMoreAfterEachSuccessAndFailsItsQueueTogether) {
  std::vector<HttpResponder> responders;
  servers["slow"] = [&](TimePoint, const HttpRequest&, HttpResponder responder) {
    responders.push_back(std::move(responder));
  };
  RemoteStore remote_store(relay_client, {{"slow"}});
  int failure_count = 0;
  for (int index = 0; index < 10; ++index) {
    remote_store.execute_transaction(
        {}, [&](TimePoint, const Result<TransactionResult>& result) { failure_count += !result; });
  }
  clock.advance_by(100ms);
  ASSERT_EQ(responders.size(), 1U);
  responders[0]({.body = serialize_transaction_result({})});
  clock.advance_by(100ms);
  ASSERT_EQ(responders.size(), 3U);
  clock.advance_by(1500ms);
  EXPECT_EQ(responders.size(), 3U);
  EXPECT_EQ(failure_count, 9);
}

TEST_F(ControlServiceTest, ACertificateAllowsOnlyItsOwnRecord) {
  const std::string record = format_membership_json(added_relay);
  EXPECT_EQ(request_status(Role::Relay, "relay-2", control_routes::register_node, record), 200);
  EXPECT_EQ(request_status(Role::Relay, "relay-1", control_routes::register_node, record), 403);
  EXPECT_EQ(request_status(Role::Rig, "relay-2", control_routes::register_node, record), 403);
  EXPECT_EQ(request_status(Role::Relay, "relay-2", control_routes::remove_node, "relay-1"), 403);
  EXPECT_EQ(request_status(Role::Viewer, "", control_routes::poll_membership, ""), 403);
  EXPECT_EQ(put_stage(Role::Encoder, {"other"}), 403);
  const std::string stage = format_membership_json(StageRecord{"other"});
  ASSERT_EQ(request_status(Role::Archive, "control", control_routes::finish_restore, "id"), 200);
  for (const Role role : {Role::Rig, Role::Relay, Role::Archive})
    EXPECT_EQ(request_status(role, "control", control_routes::restore_stage, stage), 403);
}

TEST_F(ControlServiceTest, AnEncodersKeyChangesNothingBeforeThatEncoderHasReachedTheStore) {
  ASSERT_EQ(put_stage(Role::Operator, {"main", StageState::Hold, ClusterTime(5s)}), 200);
  clock.advance_by(1s);
  ASSERT_EQ(service.get_membership().stages.at(0).state, StageState::Hold);
  request_status(Role::Encoder, encoder.name, control_routes::restore_stage,
                 format_membership_json(StageRecord{"main", StageState::Live, ClusterTime(6s)}));
  request_status(Role::Encoder, encoder.name, control_routes::revoke_tickets, R"(["paid"])");
  clock.advance_by(1s);
  const Membership& stored = service.get_membership();
  ASSERT_EQ(stored.stages.size(), 1U);
  VOXCAST_EXPECT_FAILURE("S6", [&] { EXPECT_EQ(stored.stages[0].state, StageState::Hold); });
  VOXCAST_EXPECT_FAILURE("S6", [&] { EXPECT_TRUE(stored.revoked_tickets.empty()); });
}

TEST_F(ControlServiceTest, OnlyArchiveNodesReachTheManifestAndNothingElse) {
  const auto execute = [&](Role role, const Transaction& transaction) {
    return request_status(role, "control", control_routes::archive_transaction,
                          serialize_transaction(transaction));
  };
  const std::string key = std::string(control_routes::archive_key_prefix) + "key";
  EXPECT_EQ(execute(Role::Archive, {.puts = {{key, "\xff\xfe"}}}), 200);
  EXPECT_EQ(store.entries.at(key).value, "\xff\xfe");
  EXPECT_EQ(execute(Role::Relay, {.reads = {{key}}}), 403);
  EXPECT_EQ(execute(Role::Archive, {.puts = {{"/voxcast/membership/version"}}}), 403);
  EXPECT_EQ(execute(Role::Archive, {.deletes = {{key, "/voxcast/z"}}}), 403);
  EXPECT_EQ(execute(Role::Archive, {.reads = {{key, std::string(1, '\0')}}}), 403);
}

}  // namespace
}  // namespace voxcast::testing_services
