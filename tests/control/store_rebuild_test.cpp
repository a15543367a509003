#include <list>

#include <gtest/gtest.h>

#include "cluster/topology.h"
#include "cluster/virtual_services.h"
#include "control/control_routes.h"
#include "control/control_service.h"
#include "control/json_types.h"
#include "control/membership_follower.h"
#include "control/stage_record.h"
#include "control/test_signature.h"
#include "support/expected_failure.h"

namespace voxcast::testing_services {
namespace {

using enum StageState;

class StoreRebuildTest : public testing::Test {
 protected:
  StoreRebuildTest() { rebuild_store(); }

  void rebuild_store() {
    if (!stores.empty()) stores.back().is_available = false;
    const MembershipSnapshot configured{
        .store_id = std::to_string(stores.size()),
        .membership = {{{.name = "configured", .address = {"host", 1}}}, {{"main", Rehearsal}}}};
    ControlService& service =
        services.emplace_back(stores.emplace_back(clock), configured, make_test_signer(),
                              [this] { return clock.now.time_since_epoch(); });
    servers["control"] = [&service](TimePoint, HttpRequest request, HttpResponder responder) {
      service.handle_request(std::move(request), std::move(responder));
    };
    clock.machines.push_back(&service);
    clock.advance_by(3s);
  }

  MembershipFollower& start_node(Role role, const NodeName& name,
                                 const MembershipSnapshot& cache = {}) {
    servers[name] = {};
    MembershipFollower& follower = followers.emplace_back(
        clients.emplace_back(clock, servers, role, name), std::vector<Address>{{"control"}},
        NodeRecord{.name = name, .role = role, .address = {name, 1}},
        CachedMembership{*parse_membership_json<MembershipSnapshot>(format_membership_json(cache))},
        MembershipFollowerCallbacks{
            .handle_change = [this] { handle_change(); },
            .get_cluster_time = [this] { return cluster_now; },
            .handle_refused_revocations =
                [this](std::size_t count) { refused_ticket_count += count; }});
    clock.machines.push_back(&follower);
    clock.advance_by(2s);
    return follower;
  }

  Result<HttpResponse> send_request(const std::string& target, const std::string& body) {
    return clock.wait_for_callback<Result<HttpResponse>>([&](auto callback) {
      operator_client.send_request({"control"}, Role::Control, {.target = target, .body = body}, 5s,
                                   callback);
    });
  }

  // Returns its cache.
  MembershipSnapshot stop_last_node() {
    MembershipSnapshot cache = followers.back().get_cache();
    std::erase(clock.machines, &followers.back());
    followers.pop_back();
    return cache;
  }

  // Returns the HTTP status.
  int send_node_request(Role role, const NodeName& name, const std::string& target,
                        const std::string& body) {
    servers[name] = {};
    VirtualHttpClient& client = clients.emplace_back(clock, servers, role, name);
    const auto response = clock.wait_for_callback<Result<HttpResponse>>([&](auto callback) {
      client.send_request({"control"}, Role::Control, {.target = target, .body = body}, 5s,
                          callback);
    });
    return response->status;
  }

  void put_stage(const StageRecord& stage) {
    ASSERT_EQ(send_request(control_routes::put_stage, format_membership_json(stage))->status, 200);
  }

  // Returns the cache of a node that stops now.
  MembershipSnapshot take_backup() {
    const std::string text = send_request(control_routes::poll_membership, "")->body;
    MembershipSnapshot cache = *parse_membership_json<MembershipSnapshot>(text);
    cache.signed_copies = {text};
    return cache;
  }

  StageStateVersion fetch_signed_state() {
    return get_state_version(take_backup().membership.stages.at(0));
  }

  void add_stage_without_cluster_time(StageState initial_state) {
    put_stage({.name = "side",
               .state = initial_state,
               .state_change_time = ClusterTime(1us),
               .has_estimated_time = true});
  }

  const Membership& get_stored() const { return services.back().get_membership(); }

  VirtualClock clock;
  VirtualHttpClient::Servers servers;
  VirtualHttpClient operator_client{clock, servers, Role::Operator, "operator"};
  std::function<void()> handle_change = [] {};
  std::optional<ClusterTime> cluster_now = ClusterTime(100s);
  std::size_t refused_ticket_count = 0;
  std::list<MemoryStore> stores;
  std::list<ControlService> services;
  std::list<VirtualHttpClient> clients;
  std::list<MembershipFollower> followers;
};

TEST_F(StoreRebuildTest, ARelayRestoresRevocationsStagesAndRemovals) {
  const MembershipFollower& relay = start_node(Role::Relay, "relay");
  ASSERT_EQ(send_request(control_routes::revoke_tickets, R"(["refunded"])")->status, 200);
  ASSERT_EQ(send_request(control_routes::remove_node, "configured")->status, 200);
  put_stage({"side", Hold, ClusterTime(5s)});
  clock.advance_by(1s);
  const Membership expected = get_stored();
  rebuild_store();
  EXPECT_TRUE(get_stored() == expected);
  EXPECT_EQ(relay.get_cache().signed_copies.size(), 1U);
}

TEST_F(StoreRebuildTest, ARelayWithAnEmptyDiskGetsEveryRevocationDuringARestore) {
  MembershipSnapshot copy;
  std::vector<std::string>& ids = copy.membership.revoked_tickets;
  for (int index = 10'000; index < 30'000; ++index) ids.push_back(std::to_string(index));
  operator_client.send_request({"control"}, Role::Control,
                               {.target = control_routes::restore_snapshot,
                                .body = *format_signed_snapshot(copy, make_test_signer())},
                               5s, [](TimePoint, const Result<HttpResponse>&) {});
  clock.advance_by(50ms);
  const std::size_t served_count = take_backup().membership.revoked_tickets.size();
  ASSERT_GT(served_count, 0U);
  EXPECT_EQ(served_count, ids.size());
}

TEST_F(StoreRebuildTest, AnArchiveNodeAloneRestoresALongRevocationListAtOnce) {
  MembershipSnapshot backup = take_backup();
  std::vector<std::string>& ids = backup.membership.revoked_tickets;
  for (int index = 10'000; index < 19'000; ++index) ids.push_back(std::to_string(index));
  backup.signed_copies.clear();
  backup.signed_copies = {*format_signed_snapshot(backup, make_test_signer())};
  rebuild_store();
  // Only the signed copy can complete the list while the batches fail.
  const HttpHandler serve_request = servers["control"];
  servers["control"] = [&](TimePoint now, const HttpRequest& request,
                           const HttpResponder& respond) {
    if (request.target != control_routes::revoke_tickets) serve_request(now, request, respond);
  };
  start_node(Role::Archive, "archive", backup);
  EXPECT_EQ(get_stored().revoked_tickets.size(), ids.size());
}

TEST_F(StoreRebuildTest, RestoredListsAndSingleRevocationsAreServedAsOneSortedSet) {
  MembershipSnapshot copy;
  std::vector<std::string>& ids = copy.membership.revoked_tickets;
  for (int index = 10'000; index < 14'500; ++index) ids.push_back(std::to_string(index));
  ASSERT_EQ(send_request(control_routes::restore_snapshot,
                         *format_signed_snapshot(copy, make_test_signer()))
                ->status,
            200);
  ASSERT_EQ(send_request(control_routes::revoke_tickets, R"(["0", "12000", "ü"])")->status, 200);
  ids.insert(ids.begin(), "0");
  ids.emplace_back("ü");
  EXPECT_TRUE(take_backup().membership.revoked_tickets == ids);
}

TEST_F(StoreRebuildTest, ARunningNodeNeverDropsARegisteredPeer) {
  const MembershipFollower& encoder = start_node(Role::Encoder, "encoder");
  const MembershipFollower& rig = start_node(Role::Rig, "rig");
  handle_change = [&] {
    EXPECT_EQ(encoder.get_membership().nodes.size(), 3U);
    EXPECT_EQ(rig.get_membership().nodes.size(), 3U);
  };
  rebuild_store();
}

TEST_F(StoreRebuildTest, AMidShowBackupRestoresRevocationsAndStagesButPutsNoneOnAir) {
  ASSERT_EQ(send_request(control_routes::revoke_tickets, R"(["refunded"])")->status, 200);
  for (const char* name : {"main", "side"}) put_stage({name, Live, ClusterTime(5s)});
  const MembershipSnapshot backup = take_backup();
  rebuild_store();
  const MembershipFollower& archive = start_node(Role::Archive, "archive", backup);
  EXPECT_EQ(archive.get_cache().signed_copies.size(), 1U);
  for (const Membership& membership : {archive.get_membership(), get_stored()}) {
    EXPECT_EQ(membership.revoked_tickets, std::vector<std::string>{"refunded"});
    EXPECT_EQ(membership.stages.size(), 2U);
    EXPECT_EQ(std::ranges::count(membership.stages, Live, &StageRecord::state), 0);
  }
}

TEST_F(StoreRebuildTest, AnOldCopyDoesNotUndoALaterRemoval) {
  const MembershipSnapshot backup = take_backup();
  rebuild_store();
  ASSERT_EQ(send_request(control_routes::remove_node, "configured")->status, 200);
  EXPECT_EQ(start_node(Role::Relay, "relay", backup).get_membership().nodes.size(), 1U);
  EXPECT_EQ(find_node(get_stored(), "configured"), nullptr);
}

TEST_F(StoreRebuildTest, AnAlteredCopyIsRefusedAndDiscarded) {
  ASSERT_EQ(send_request(control_routes::revoke_tickets, R"(["refunded"])")->status, 200);
  MembershipSnapshot backup = take_backup();
  std::string& text = backup.signed_copies[0];
  text[text.find("refunded")] = 'd';
  rebuild_store();
  EXPECT_TRUE(start_node(Role::Relay, "relay", backup).is_connected());
  EXPECT_TRUE(get_stored().revoked_tickets.empty());
}

TEST_F(StoreRebuildTest, AnEncodersOldDiskAloneDoesNotPutAStageOnAir) {
  put_stage({"main", Live, ClusterTime(5s)});
  const MembershipSnapshot old_disk = take_backup();
  put_stage({"main", Hold, ClusterTime(6s)});
  rebuild_store();
  start_node(Role::Encoder, "encoder", old_disk);
  VOXCAST_EXPECT_FAILURE("W5", [&] { EXPECT_NE(get_stored().stages.at(0).state, Live); });
}

TEST_F(StoreRebuildTest, AnEncoderRestoresAnEstimatedLiveStateAfterARelayHasRestoredTheStage) {
  put_stage({.name = "side", .state_change_time = ClusterTime(1us), .has_estimated_time = true});
  const MembershipSnapshot disk = take_backup();
  rebuild_store();
  start_node(Role::Relay, "relay", disk);
  ASSERT_EQ(get_stored().stages.at(1).state, Hold);
  start_node(Role::Encoder, "encoder", disk);
  EXPECT_EQ(get_stored().stages.at(1).state, Live);
}

TEST_F(StoreRebuildTest, AShowThatStartsWithoutAClusterTimeFollowsTheExpiryOfEarlierTickets) {
  put_stage({"main", Live, ClusterTime(400s)});
  ASSERT_EQ(send_node_request(Role::Encoder, "encoder", control_routes::report_cluster_time,
                              dump_json(ClusterTime(500s))),
            200);
  clock.advance_by(60s);
  ClusterTime time(502s);
  for (const StageState state : {Rehearsal, Live})
    put_stage({.name = "main",
               .state = state,
               .state_change_time = time += 1us,
               .has_estimated_time = true});
  const ClusterTime start_time = take_backup().membership.stages.at(0).show.start_time;
  EXPECT_NEAR(to_seconds(start_time.time_since_epoch()), 560, 1);

  // The cluster time may continue from before the extrapolated one.
  put_stage({"main", Rehearsal, ClusterTime(510s)});
  put_stage({"main", Live, ClusterTime(520s)});
  EXPECT_EQ(take_backup().membership.stages.at(0).show,
            (ShowBoundary{ClusterTime(510s), ClusterTime(520s)}));
}

TEST_F(StoreRebuildTest, CommandsWithoutAClusterTimeOutrankTheCopiesFromBeforeARebuild) {
  put_stage({"main", Hold, ClusterTime(2s), 10});
  const MembershipSnapshot disk = take_backup();
  for (const Role role : {Role::Archive, Role::Encoder, Role::Relay}) {
    rebuild_store();
    const ClusterTime command_time(clock.now.time_since_epoch());
    StageRecord stage{.name = "main", .has_estimated_time = true};
    ASSERT_EQ(
        send_request(control_routes::put_stage_settings, format_membership_json(stage))->status,
        200);
    for (const StageState state : {Rehearsal, Live}) {
      stage.state = state;
      stage.state_change_time += 1us;
      put_stage(stage);
    }
    const Membership view = start_node(role, "node", disk).get_membership();
    stop_last_node();
    const StageRecord& stored = get_stored().stages.at(0);
    EXPECT_TRUE(view.stages.at(0) == stored);
    EXPECT_EQ(stored.state, Live);
    EXPECT_EQ(stored.frame_rate_hz, stage.frame_rate_hz);
    EXPECT_GT(stored.show.end_time, ClusterTime(2s));
    EXPECT_GE(stored.show.start_time, command_time);
  }
}

TEST_F(StoreRebuildTest, AnInitialLiveStateDoesNotUndoAHoldFromBeforeARebuild) {
  put_stage({"side", Hold, ClusterTime(2s)});
  const MembershipSnapshot disk = take_backup();
  for (const Role role : {Role::Encoder, Role::Relay}) {
    rebuild_store();
    put_stage({.name = "side",
               .state = Live,
               .state_change_time = ClusterTime(1us),
               .has_estimated_time = true});
    start_node(role, "node", disk);
    stop_last_node();
    EXPECT_EQ(get_stored().stages.at(1).state, Hold);
  }
}

TEST_F(StoreRebuildTest, AddingALiveStageOutranksItsRemovalBeforeARebuild) {
  put_stage({"side", Ended, ClusterTime(2s)});
  ASSERT_EQ(send_request(control_routes::remove_stage, "side")->status, 200);
  const MembershipSnapshot disk = take_backup();
  for (const Role role : {Role::Archive, Role::Encoder, Role::Relay}) {
    rebuild_store();
    put_stage({.name = "side",
               .state = Live,
               .state_change_time = ClusterTime(1us),
               .has_estimated_time = true});
    start_node(role, "node", disk);
    stop_last_node();
    const StageRecord stored = take_backup().membership.stages.at(1);
    EXPECT_FALSE(stored.is_removed);
    EXPECT_EQ(stored.state, Live);
  }
}

TEST_F(StoreRebuildTest, AddingAConfiguredStageOutranksItsRemovalBeforeARebuild) {
  put_stage({"main", Ended, ClusterTime(2s)});
  ASSERT_EQ(send_request(control_routes::remove_stage, "main")->status, 200);
  const MembershipSnapshot disk = take_backup();
  rebuild_store();
  const StageRecord stage{.name = "main", .has_estimated_time = true};
  ASSERT_EQ(send_request(control_routes::put_stage_settings, format_membership_json(stage))->status,
            200);
  start_node(Role::Encoder, "encoder", disk);
  const StageRecord stored = take_backup().membership.stages.at(0);
  EXPECT_FALSE(stored.is_removed);
  EXPECT_EQ(stored.state, Rehearsal);
}

TEST_F(StoreRebuildTest, AShowThatEndsWithoutAClusterTimeEndsAfterEarlierAdmissions) {
  put_stage({"main", Live, ClusterTime(400s)});
  ASSERT_EQ(send_node_request(Role::Encoder, "encoder", control_routes::report_cluster_time,
                              dump_json(ClusterTime(500s))),
            200);
  clock.advance_by(60s);
  put_stage({.name = "main",
             .state = Rehearsal,
             .state_change_time = ClusterTime(502s),
             .has_estimated_time = true});
  const ClusterTime end_time = take_backup().membership.stages.at(0).show.end_time;
  EXPECT_NEAR(to_seconds(end_time.time_since_epoch()), 560, 1);

  // A viewer who is admitted after the timebase has restarted waits for the next show.
  ASSERT_EQ(send_node_request(Role::Encoder, "encoder", control_routes::report_cluster_time,
                              dump_json(ClusterTime(511s))),
            200);
  const StageRecord stored = take_backup().membership.stages.at(0);
  EXPECT_EQ(stored.show.end_time, ClusterTime(509s));
  EXPECT_LT(stored.show.start_time, stored.show.end_time);
  EXPECT_GT(stored.state_change_time, ClusterTime(502s));
}

TEST_F(StoreRebuildTest, AShowThatEndsInARebuiltStoreEndsAfterAdmissionsThatLeadTheWallClock) {
  put_stage({"main", Live, ClusterTime(50s)});
  const MembershipSnapshot disk = take_backup();
  const ClusterTime admission_time(90s);
  rebuild_store();
  put_stage({.name = "main",
             .state = Rehearsal,
             .state_change_time = ClusterTime(1us),
             .has_estimated_time = true});
  start_node(Role::Encoder, "encoder", disk);
  ASSERT_EQ(send_node_request(Role::Encoder, "encoder", control_routes::report_cluster_time,
                              dump_json(ClusterTime(100s))),
            200);
  const ClusterTime end_time = take_backup().membership.stages.at(0).show.end_time;
  VOXCAST_EXPECT_FAILURE("T11-2", [&] { EXPECT_GT(end_time, admission_time); });
}

TEST_F(StoreRebuildTest, AnEstimatedLiveStateOutranksACopyWhoseTimeLeadsTheWallClock) {
  put_stage({"main", Hold, ClusterTime(99s), 10});
  const MembershipSnapshot disk = take_backup();
  for (const Role role : {Role::Archive, Role::Encoder, Role::Relay}) {
    rebuild_store();
    put_stage({.name = "main",
               .state_change_time = ClusterTime(1us),
               .frame_rate_hz = 25,
               .has_estimated_time = true});
    start_node(role, "node", disk);
    stop_last_node();
    EXPECT_EQ(get_stored().stages.at(0).state, Live);
    EXPECT_EQ(get_stored().stages.at(0).frame_rate_hz, 25);
  }
}

TEST_F(StoreRebuildTest, ANodeKeepsAVerifiableStateAcrossARestartAndARebuild) {
  put_stage({"main", Hold, ClusterTime(5s)});
  const MembershipSnapshot cache = start_node(Role::Relay, "relay").get_cache();
  rebuild_store();
  const StageRecord stage = start_node(Role::Relay, "other", cache).get_membership().stages.at(0);
  EXPECT_EQ(stage.state_signature.bytes,
            compute_test_signature(format_signed_state("main", get_state_version(stage))));
}

TEST_F(StoreRebuildTest, AHoldFromAPeerSurvivesARestartWithoutTheStore) {
  put_stage({"main", Live, ClusterTime(5s)});
  MembershipFollower& relay = start_node(Role::Relay, "relay");
  stores.back().is_available = false;
  const StageStateVersion hold{Hold, ClusterTime(6s), {}, {"signature"}};
  relay.merge_applied_state("main", hold);
  relay.merge_applied_state("main", {Ended, ClusterTime(28h)});
  const MembershipFollower& restarted = start_node(Role::Relay, "relay", stop_last_node());
  const StageStateVersion applied = get_state_version(restarted.get_membership().stages.at(0));
  EXPECT_TRUE(applied == hold);
  EXPECT_EQ(applied.signature.bytes, hold.signature.bytes);

  stores.back().is_available = true;
  put_stage({"main", Live, ClusterTime(7s)});
  clock.advance_by(2s);
  EXPECT_EQ(restarted.get_membership().stages.at(0).state, Live);
  EXPECT_TRUE(restarted.get_cache().peer_states.empty());
}

TEST_F(StoreRebuildTest, AHoldFromAPeerYieldsOnlyToALaterEstimatedLiveState) {
  for (const StageState expected_state : {Live, Hold}) {
    rebuild_store();
    put_stage({"main", Live, ClusterTime(1s)});
    const ClusterTime hold_time(expected_state == Live ? 2s : 99s);
    start_node(Role::Encoder, "encoder").merge_applied_state("main", {Hold, hold_time});
    const MembershipSnapshot disk = stop_last_node();
    rebuild_store();
    put_stage({.name = "main", .state_change_time = ClusterTime(1us), .has_estimated_time = true});
    EXPECT_EQ(start_node(Role::Encoder, "encoder", disk).get_membership().stages.at(0).state,
              expected_state);
    stop_last_node();
  }
}

TEST_F(StoreRebuildTest, AHoldFromAPeerReachesARebuiltStore) {
  put_stage({"main", Live, ClusterTime(1s)});
  start_node(Role::Encoder, "encoder");
  MembershipSnapshot disk = stop_last_node();
  put_stage({"main", Hold, ClusterTime(2s)});
  set_state_version(disk.peer_states.emplace_back(StageRecord{"main"}), fetch_signed_state());
  rebuild_store();
  ASSERT_EQ(start_node(Role::Encoder, "encoder", disk).get_membership().stages.at(0).state, Hold);
  const StageState state = get_stored().stages.at(0).state;
  VOXCAST_EXPECT_FAILURE("T22-4", [&] { EXPECT_EQ(state, Hold); });
}

TEST_F(StoreRebuildTest, AHoldFromAPeerReachesTheHistoryBeforeALaterCommand) {
  put_stage({"main", Live, ClusterTime(1s)});
  MembershipSnapshot disk = take_backup();
  put_stage({"main", Hold, ClusterTime(2s)});
  set_state_version(disk.peer_states.emplace_back(StageRecord{"main"}), fetch_signed_state());
  rebuild_store();
  put_stage({"main", Ended, ClusterTime(3s)});
  start_node(Role::Encoder, "encoder", disk);
  const std::vector<StageStateChange> changes = list_state_changes(get_stored().stages.at(0));
  ASSERT_EQ(std::ranges::count(changes, Live, &StageStateChange::state), 1);
  VOXCAST_EXPECT_FAILURE(
      "T22-4", [&] { EXPECT_EQ(std::ranges::count(changes, Hold, &StageStateChange::state), 1); });
}

TEST_F(StoreRebuildTest, AFinishedHoldFromAPeerIsNoLiveTimeInARebuiltStore) {
  put_stage({"main", Live, ClusterTime(1s)});
  start_node(Role::Encoder, "encoder");
  const MembershipSnapshot disk = stop_last_node();
  put_stage({"main", Hold, ClusterTime(2s)});
  const StageStateVersion hold = fetch_signed_state();
  put_stage({"main", Live, ClusterTime(3s)});
  const StageStateVersion live = fetch_signed_state();
  stores.back().is_available = false;
  MembershipFollower& encoder = start_node(Role::Encoder, "encoder", disk);
  for (const StageStateVersion& state : {hold, live}) encoder.merge_applied_state("main", state);
  const MembershipSnapshot later_disk = stop_last_node();
  rebuild_store();
  EXPECT_TRUE(start_node(Role::Encoder, "encoder", later_disk).get_cache().peer_states.empty());
  const StageStateChange change = list_state_changes(get_stored().stages.at(0)).back();
  VOXCAST_EXPECT_FAILURE(
      "T22-4", [&] { EXPECT_EQ(change, (StageStateChange{ClusterTime(3s), Live, true})); });
}

TEST_F(StoreRebuildTest, AHoldFromAPeerYieldsToTheRecordsOfOtherDisks) {
  for (const bool is_estimated : {false, true}) {
    rebuild_store();
    put_stage({"main", Live, ClusterTime(1s)});
    MembershipSnapshot peer_disk = take_backup();
    put_stage({.name = "main",
               .state = Hold,
               .state_change_time = ClusterTime(2s),
               .has_estimated_time = is_estimated});
    set_state_version(peer_disk.peer_states.emplace_back(StageRecord{"main"}),
                      fetch_signed_state());
    std::vector disks = {take_backup()};
    put_stage({"main", Live, ClusterTime(3s)});
    disks.push_back(take_backup());
    for (const MembershipSnapshot& disk : disks) {
      rebuild_store();
      for (const MembershipSnapshot& cache : {peer_disk, disk, peer_disk}) {
        start_node(Role::Encoder, "encoder", cache);
        stop_last_node();
      }
      const StageRecord& expected = disk.membership.stages.at(0);
      EXPECT_EQ(get_stored().stages.at(0).state_changes, expected.state_changes);
      EXPECT_EQ(get_stored().stages.at(0).state_command_version, expected.state_command_version);
    }
  }
}

TEST_F(StoreRebuildTest, AnOldStateFromAPeerErasesNoEstimatedCommand) {
  put_stage({"main", Ended, ClusterTime(2s)});
  const StageStateVersion old_state = fetch_signed_state();
  for (const StageState state : {Hold, Live}) {
    rebuild_store();
    put_stage({.name = "main",
               .state = state,
               .state_change_time = ClusterTime(1us),
               .has_estimated_time = true});
    start_node(Role::Relay, "relay").merge_applied_state("main", old_state);
    clock.advance_by(30s);
    EXPECT_EQ(get_stored().stages.at(0).state, state);
    EXPECT_EQ(stop_last_node().membership.stages.at(0).state, state);
  }
}

TEST_F(StoreRebuildTest, ARelayCannotStoreASignedStateWithItsOwnCommandVersion) {
  put_stage({"main", Ended, ClusterTime(2s)});
  StageRecord old_stage = take_backup().membership.stages.at(0);
  old_stage.state_command_version = std::int64_t{1} << 62;
  rebuild_store();
  put_stage({.name = "main", .state_change_time = ClusterTime(1us), .has_estimated_time = true});
  for (const char* target : {control_routes::restore_stage, "/control/stages/restore-peer-state"})
    EXPECT_NE(send_node_request(Role::Relay, "relay", target, format_membership_json(old_stage)),
              200);
  EXPECT_EQ(take_backup().membership.stages.at(0).state, Live);
}

TEST_F(StoreRebuildTest, AHoldFromAPeerOutlastsAnEstimatedLiveStateThatTheNodeAlreadyHad) {
  put_stage({.name = "main", .state_change_time = ClusterTime(1us), .has_estimated_time = true});
  start_node(Role::Relay, "relay");
  const MembershipSnapshot disk = stop_last_node();
  put_stage({.name = "main",
             .state = Hold,
             .state_change_time = ClusterTime(2us),
             .has_estimated_time = true});
  const StageStateVersion hold = fetch_signed_state();
  stores.back().is_available = false;
  start_node(Role::Relay, "relay", disk).merge_applied_state("main", hold);
  const MembershipFollower& restarted = start_node(Role::Relay, "relay", stop_last_node());
  const StageState state = restarted.get_membership().stages.at(0).state;
  VOXCAST_EXPECT_FAILURE("T22-3", [&] { EXPECT_EQ(state, Hold); });
}

TEST_F(StoreRebuildTest, AnInitialOffAirStateDoesNotUndoALiveStateFromBeforeARebuild) {
  put_stage({"side", Live, ClusterTime(2s)});
  const MembershipSnapshot disk = take_backup();
  for (const StageState initial_state : {Rehearsal, Hold, Ended}) {
    rebuild_store();
    add_stage_without_cluster_time(initial_state);
    start_node(Role::Encoder, "encoder", disk);
    stop_last_node();
    EXPECT_EQ(get_stored().stages.at(1).state, Live);
    EXPECT_EQ(get_stored().stages.at(1).state_change_time, ClusterTime(2s));
  }
}

TEST_F(StoreRebuildTest, AnInitialRehearsalDoesNotEndAShowFromBeforeARebuild) {
  put_stage({"side", Rehearsal, ClusterTime(1s)});
  put_stage({"side", Live, ClusterTime(2s)});
  put_stage({"side", Hold, ClusterTime(3s)});
  const MembershipSnapshot disk = take_backup();
  for (const StageState expected_state : {Hold, Live}) {
    rebuild_store();
    add_stage_without_cluster_time(Rehearsal);
    if (expected_state == Live)
      put_stage(
          {.name = "side", .state_change_time = ClusterTime(2us), .has_estimated_time = true});
    start_node(Role::Relay, "relay", disk);
    stop_last_node();
    EXPECT_EQ(get_stored().stages.at(1).state, expected_state);
    EXPECT_EQ(get_stored().stages.at(1).show, disk.membership.stages.at(1).show);
  }
}

TEST_F(StoreRebuildTest, AddingAStageStartsAShow) {
  for (const StageState initial_state : {Rehearsal, Live, Hold}) {
    for (const bool is_estimated : {false, true}) {
      rebuild_store();
      const ClusterTime command_time(clock.now.time_since_epoch());
      put_stage({.name = "side",
                 .state = initial_state,
                 .state_change_time = is_estimated ? ClusterTime(1us) : command_time,
                 .has_estimated_time = is_estimated});
      const ShowBoundary show = take_backup().membership.stages.at(1).show;
      const auto check_end_time = [&] { EXPECT_GE(show.end_time, command_time); };
      if (is_estimated && initial_state == Live) {
        VOXCAST_EXPECT_FAILURE("T29-2", check_end_time);
      } else {
        check_end_time();
      }
      EXPECT_EQ(show.start_time == show.end_time, initial_state == Live);
    }
  }
}

TEST_F(StoreRebuildTest, AddingAStageEndsNoShowThatARelayRestores) {
  put_stage({"side", Live, ClusterTime(2s)});
  const MembershipSnapshot disk = take_backup();
  for (const StageState initial_state : {Live, Rehearsal}) {
    rebuild_store();
    add_stage_without_cluster_time(initial_state);
    start_node(Role::Relay, "relay", disk);
    stop_last_node();
    const ClusterTime end_time = get_stored().stages.at(1).show.end_time;
    const auto check_end_time = [&] { EXPECT_LE(end_time, ClusterTime(2s)); };
    if (initial_state == Live) {
      check_end_time();
    } else {
      VOXCAST_EXPECT_FAILURE("T13-1", check_end_time);
    }
  }
}

// As for a stage that an earlier release added on air.
TEST_F(StoreRebuildTest, AddingAStageEndsNoRestoredShowThatLacksABoundary) {
  const MembershipSnapshot disk{.membership = {.stages = {{"side", Live, ClusterTime(2s)}}}};
  for (const StageState initial_state : {Rehearsal, Live}) {
    rebuild_store();
    add_stage_without_cluster_time(initial_state);
    start_node(Role::Encoder, "encoder", disk);
    stop_last_node();
    EXPECT_EQ(get_stored().stages.at(1).state, Live);
    EXPECT_EQ(get_stored().stages.at(1).show, ShowBoundary());
  }
}

TEST_F(StoreRebuildTest, AddingAnOffAirStageOutranksItsRemovalBeforeARebuild) {
  put_stage({"side", Live, ClusterTime(1s)});
  const MembershipSnapshot live_disk = take_backup();
  put_stage({"side", Ended, ClusterTime(2s)});
  ASSERT_EQ(send_request(control_routes::remove_stage, "side")->status, 200);
  const MembershipSnapshot disk = take_backup();
  rebuild_store();
  add_stage_without_cluster_time(Rehearsal);
  start_node(Role::Relay, "relay", disk);
  start_node(Role::Encoder, "encoder", live_disk);
  const StageRecord stored = take_backup().membership.stages.at(1);
  EXPECT_FALSE(stored.is_removed);
  EXPECT_EQ(stored.state, Rehearsal);
}

TEST_F(StoreRebuildTest, AnUnsignedBackupRestoresItsRevocations) {
  ASSERT_EQ(send_request(control_routes::revoke_tickets, R"(["refunded"])")->status, 200);
  MembershipSnapshot backup = take_backup();
  backup.signed_copies.clear();
  rebuild_store();
  start_node(Role::Archive, "archive", backup);
  EXPECT_EQ(get_stored().revoked_tickets.size(), 1U);
}

TEST_F(StoreRebuildTest, AnUnsignedBackupRestoresItsStagesButPutsNoneOnAir) {
  for (const char* name : {"main", "side"}) put_stage({name, Live, ClusterTime(5s)});
  MembershipSnapshot backup = take_backup();
  backup.signed_copies.clear();
  rebuild_store();
  start_node(Role::Archive, "archive", backup);
  EXPECT_EQ(send_node_request(Role::Archive, "new-archive", control_routes::restore_stage,
                              format_membership_json(backup.membership.stages.at(0))),
            200);
  clock.advance_by(1s);
  EXPECT_EQ(get_stored().stages.size(), 2U);
  EXPECT_EQ(std::ranges::count(get_stored().stages, Live, &StageRecord::state), 0);
}

TEST_F(StoreRebuildTest, AnUnsignedBackupRestoresAnOffAirStateWithoutAClusterTime) {
  put_stage({"main", Ended, ClusterTime(50s)});
  MembershipSnapshot backup = take_backup();
  backup.signed_copies.clear();
  rebuild_store();
  cluster_now.reset();
  start_node(Role::Archive, "archive", backup);
  EXPECT_EQ(get_stored().stages.at(0).state, Ended);
}

// As after the expiry of the signer's certificate, or the replacement of the CA.
TEST_F(StoreRebuildTest, ABackupWhoseSignatureIsNoLongerValidRestoresItsRevocations) {
  ASSERT_EQ(send_request(control_routes::revoke_tickets, R"(["refunded"])")->status, 200);
  MembershipSnapshot backup = take_backup();
  std::string& text = backup.signed_copies[0];
  text[text.find("2D")] = '3';
  rebuild_store();
  start_node(Role::Archive, "archive", backup);
  EXPECT_EQ(get_stored().revoked_tickets.size(), 1U);
}

TEST_F(StoreRebuildTest, ARelayWritesAnOperatorsRevocationToTheStoreAfterARestart) {
  const SnapshotSigner signer = make_test_signer();
  MembershipFollower& relay = start_node(Role::Relay, "relay");
  ASSERT_TRUE(relay.add_signed_revocations(
      {*format_signed_snapshot({.membership = {.revoked_tickets = {"refunded"}}}, signer)},
      signer));
  start_node(Role::Relay, "relay", stop_last_node());
  EXPECT_EQ(get_stored().revoked_tickets, std::vector<std::string>{"refunded"});
}

TEST_F(StoreRebuildTest, AnEncodersOrArchiveNodesKeyCannotChangeAStageOrRevokeATicket) {
  put_stage({"main", Live, ClusterTime(4s)});
  const std::string old_copy = take_backup().signed_copies[0];
  put_stage({"main", Hold, ClusterTime(5s)});
  const StageRecord live_stage{"main", Live, ClusterTime(6s)};
  const std::string unsigned_copy =
      format_membership_json(MembershipSnapshot{.membership = {.stages = {live_stage}}});
  for (const Role role : {Role::Encoder, Role::Archive}) {
    const NodeName name(get_role_name(role));
    start_node(role, name);
    send_node_request(role, name, control_routes::finish_restore, "another id");
    send_node_request(role, name, control_routes::restore_stage,
                      format_membership_json(live_stage));
    for (const std::string& copy : {old_copy, unsigned_copy})
      send_node_request(role, name, control_routes::restore_signed_stage,
                        dump_json(std::pair("main", copy)));
    send_node_request(role, name, control_routes::revoke_tickets, R"(["paid"])");
  }
  clock.advance_by(1s);
  EXPECT_EQ(get_stored().stages.at(0).state, Hold);
  EXPECT_TRUE(get_stored().revoked_tickets.empty());
}

TEST_F(StoreRebuildTest, ARestartedEncoderRestoresALiveStageAndARevocationAfterARollback) {
  put_stage({"main", Hold, ClusterTime(5s)});
  start_node(Role::Encoder, "encoder");
  const auto old_entries = stores.back().entries;
  put_stage({"main", Live, ClusterTime(6s), 25});
  ASSERT_EQ(send_request(control_routes::revoke_tickets, R"(["refunded"])")->status, 200);
  clock.advance_by(1s);
  const Membership expected = get_stored();

  // The encoder stops after it has read the older store, and before it has restored anything.
  const HttpHandler serve_request = servers["control"];
  servers["control"] = [&](TimePoint now, const HttpRequest& request,
                           const HttpResponder& respond) {
    if (request.target == control_routes::poll_membership) serve_request(now, request, respond);
  };
  stores.back().entries = old_entries;
  clock.advance_by(5s);
  ASSERT_EQ(get_stored().stages.at(0).state, Hold);
  const MembershipSnapshot cache = stop_last_node();
  servers["control"] = serve_request;
  EXPECT_TRUE(start_node(Role::Encoder, "encoder", cache).get_cache().stage_copies.empty());
  EXPECT_TRUE(get_stored() == expected);
}

TEST_F(StoreRebuildTest, AnUnsignedBackupAfterTheNodesFirstStartIsReportedOnce) {
  start_node(Role::Archive, "archive");
  stop_last_node();
  const MembershipFollower& archive =
      start_node(Role::Archive, "archive", {.membership = {.revoked_tickets = {"refunded"}}});
  clock.advance_by(10s);
  EXPECT_TRUE(archive.is_connected());
  EXPECT_EQ(refused_ticket_count, 1U);
}

TEST_F(StoreRebuildTest, TheClusterTimeFollowsTheEncodersReportsAndStopsAfterTheLast) {
  const auto estimate_time = [&] {
    return ClusterTime(
        Duration(std::stoll(send_request(control_routes::estimate_cluster_time, "")->body)));
  };
  const auto report_time = [&](Role role) {
    VirtualHttpClient client(clock, servers, role, "reporter");
    const auto response = clock.wait_for_callback<Result<HttpResponse>>([&](auto callback) {
      client.send_request({"control"}, Role::Control,
                          {.target = control_routes::report_cluster_time, .body = "500000000"}, 5s,
                          callback);
    });
    return response->status;
  };
  EXPECT_EQ(report_time(Role::Relay), 403);
  EXPECT_EQ(estimate_time(), ClusterTime());
  EXPECT_EQ(report_time(Role::Encoder), 200);
  clock.advance_by(1s);
  EXPECT_LT(std::chrono::abs(estimate_time() - ClusterTime(501s)), 200ms);
  clock.advance_by(1min);
  EXPECT_EQ(estimate_time(), ClusterTime(502s));
}

TEST_F(StoreRebuildTest, TheEstimatedTimeFollowsTheLastCaptureAfterAnOutageOrLossOfTheStore) {
  VirtualHttpClient encoder_client(clock, servers, Role::Encoder, "encoder");
  Duration capture_time = 500s;
  const auto report_for = [&](Duration duration) {
    for (const Duration end = capture_time + duration; capture_time < end;) {
      capture_time += control_routes::time_report_interval;
      encoder_client.send_request({"control"}, Role::Control,
                                  {.target = control_routes::report_cluster_time,
                                   .body = std::to_string(capture_time.count())},
                                  1s, [](TimePoint, const Result<HttpResponse>&) {});
      clock.advance_by(control_routes::time_report_interval);
    }
  };
  const auto estimate_time_us = [&] {
    return std::stoll(send_request(control_routes::estimate_cluster_time, "")->body);
  };
  for (const bool is_lost : {false, true}) {
    report_for(3s);
    ASSERT_GE(estimate_time_us(), capture_time.count());
    if (is_lost) {
      rebuild_store();
    } else {
      stores.back().is_available = false;
      report_for(10s);
      stores.back().is_available = true;
      clock.advance_by(1s);
    }
    const auto time_us = estimate_time_us();
    VOXCAST_EXPECT_FAILURE("ARCHIVE-26", [&] { EXPECT_GE(time_us, capture_time.count()); });
  }
}

TEST_F(StoreRebuildTest, AHoldWithoutAClusterTimeOutranksTheRestoredState) {
  put_stage({"main", Live, ClusterTime(5s)});
  const MembershipSnapshot cache = take_backup();
  rebuild_store();
  put_stage({.name = "main",
             .state = Hold,
             .state_change_time = ClusterTime(1us),
             .has_estimated_time = true});
  const MembershipFollower& encoder = start_node(Role::Encoder, "encoder", cache);
  for (const Membership& membership : {encoder.get_membership(), get_stored()}) {
    EXPECT_EQ(membership.stages.at(0).state, Hold);
    EXPECT_GT(membership.stages.at(0).state_change_time, ClusterTime(5s));
    EXPECT_EQ(membership.stages.at(0).state_changes.at(1).accuracy, TimeAccuracy::Superseded);
  }
  put_stage({"main", Live, ClusterTime(6s)});
  clock.advance_by(1s);
  EXPECT_EQ(encoder.get_membership().stages.at(0).state, Live);
}

TEST_F(StoreRebuildTest, ABackupOnAMachineWithAnotherNameRestoresNoLostMachine) {
  TaskGroup tasks;
  tasks.start_task(services.back().keep_node_registered({"lost", Role::Archive, "", {"host", 2}}));
  clock.advance_by(1s);
  const MembershipSnapshot backup = take_backup();
  ASSERT_NE(find_node(backup.membership, "lost"), nullptr);
  rebuild_store();
  EXPECT_EQ(find_node(start_node(Role::Archive, "new", backup).get_membership(), "lost"), nullptr);
  EXPECT_EQ(find_node(get_stored(), "lost"), nullptr);
}

TEST_F(StoreRebuildTest, ARemovalWithoutATombstoneSurvivesARebuild) {
  TaskGroup tasks;
  tasks.start_task(services.back().remove_expired_node("configured"));
  tasks.start_task(
      services.back().keep_node_registered({"control", Role::Control, "", {"host", 2}}));
  start_node(Role::Relay, "relay");
  rebuild_store();
  EXPECT_EQ(find_node(get_stored(), "configured"), nullptr);
}

}  // namespace
}  // namespace voxcast::testing_services
