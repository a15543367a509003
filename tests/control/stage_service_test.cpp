#include "control/stage_fixture.h"
#include "support/expected_failure.h"

namespace voxcast::testing_services {
namespace {

using enum StageState;

class StageServiceTest : public StageFixture {
 protected:
  // Returns the view that the node had.
  Membership run_node(Role role, const NodeDisk& disk) {
    Membership view = start_node(role, "node", disk).get_membership();
    stop_last_node();
    return view;
  }

  CommandBatch get_last_batch(const StageName& name = "main") {
    return make_stage_batch(name, *read_stage_log(get_stored_log(), name).find_command_in_force());
  }

  std::vector<StageState> list_states() const {
    std::vector<StageState> states;
    for (const StageEntry& entry : get_stage_log(get_stage().log).get_entries())
      states.push_back(entry.command.state);
    return states;
  }

  CommandTime get_last_time() { return parse_stage_entry(get_last_batch()).command.time; }

  int report_time(Duration time, Role role = Role::Encoder) {
    return send_node_request(role, "reporter", stage_routes::report_cluster_time,
                             dump_json(ClusterTime(time)));
  }
};

TEST_F(StageServiceTest, OnlyAnOperatorGivesCommands) {
  const std::string body = serialize_fields(make_request("main", Live, 5s));
  for (const Role role : {Role::Rig, Role::Encoder, Role::Relay, Role::Archive}) {
    for (const char* target :
         {stage_routes::change_state, stage_routes::put_stage, stage_routes::remove_stage})
      EXPECT_EQ(send_node_request(role, "node", target, body), 403);
  }
  EXPECT_EQ(report_time(5s, Role::Relay), 403);
  EXPECT_EQ(send_request(stage_routes::put_stage, "[]")->status, 400);
  EXPECT_EQ(send_stage_request(make_request("absent", Hold)), 404);
  EXPECT_EQ(get_stage().state, Rehearsal);
}

TEST_F(StageServiceTest, RefusesARequestThatLacksALaterCommand) {
  const stage_routes::StageRequest stalled_request = make_request("main", Live, 9s);
  set_state("main", Hold, 5s);
  EXPECT_EQ(send_stage_request(stalled_request), 409);
  EXPECT_EQ(get_stage().state, Hold);
  set_state("main", Live, 9s);
}

TEST_F(StageServiceTest, OnlyARequestToGoLiveExpires) {
  for (const StageState state : {Live, Hold}) {
    const stage_routes::StageRequest request = make_request("main", state, 9s);
    clock.advance_by(3s);
    EXPECT_EQ(send_stage_request(request), state == Live ? 409 : 200);
  }
}

TEST_F(StageServiceTest, AControlNodeWhoseClockIsBehindAcceptsNoDeadlineOfAnother) {
  const stage_routes::StageRequest request = make_request("main", Live, 9s);
  start_control_node("control-2", -1h);
  clock.advance_by(10s);
  EXPECT_EQ(send_stage_request(request), 409);
}

TEST_F(StageServiceTest, ANodeThatRestoresACommandChecksNoDeadline) {
  set_state("main", Live, 5s);
  const NodeDisk disk = take_backup(Role::Encoder, "node");
  wall_clock_offset += 24h;
  rebuild_store();
  run_node(Role::Encoder, disk);
  EXPECT_EQ(get_stage().state, Live);
}

TEST_F(StageServiceTest, AChangeOfSettingsKeepsTheStateAndOutlivesTheStore) {
  set_state("main", Hold, 5s);
  put_stage({.name = "main", .state = Live, .frame_rate_hz = 25}, 9s);
  EXPECT_EQ(get_stage().state, Hold);
  EXPECT_EQ(get_stage().state_change_time, ClusterTime(5s));
  const NodeDisk disk = take_backup(Role::Encoder, "node");
  rebuild_store();
  set_state("main", Ended, 20s);
  run_node(Role::Encoder, disk);
  EXPECT_EQ(get_stage().state, Ended);
  EXPECT_EQ(get_stage().frame_rate_hz, 25);
}

TEST_F(StageServiceTest, AChangeOfSettingsWithholdsNoFrameOfAnInitialLiveState) {
  configuration.stages[0].state = Live;
  rebuild_store();
  put_stage({.name = "main", .state = Rehearsal, .frame_rate_hz = 25}, 9s);
  EXPECT_EQ(get_stage().state, Live);
  EXPECT_EQ(get_stage().state_change_time, ClusterTime());
  EXPECT_EQ(get_stage().show, ShowBoundary());
}

TEST_F(StageServiceTest, ARunningNodeKeepsAndRestoresEveryStage) {
  put_stage({"added", Live}, 4s);
  set_state("main", Hold, 5s);
  const MembershipFollower& relay = start_node(Role::Relay, "relay");
  const std::vector<StageRecord> stages = get_stored().stages;
  handle_change = [&] { EXPECT_TRUE(relay.get_membership().stages == stages); };
  rebuild_store();
  EXPECT_TRUE(get_stored().stages == stages);
}

TEST_F(StageServiceTest, AnOldDiskRestoresNoRemovedStage) {
  set_state("main", Live, 5s);
  const NodeDisk disk = take_backup(Role::Encoder, "node");
  remove_stage("main");
  EXPECT_TRUE(run_node(Role::Encoder, disk).stages.empty());
  EXPECT_EQ(send_request(stage_routes::remove_stage, "main")->status, 404);
  put_stage({"main", Rehearsal});
  EXPECT_EQ(run_node(Role::Encoder, disk).stages.at(0).state, Rehearsal);
}

TEST_F(StageServiceTest, AMidShowBackupRestoresStagesButPutsNoneOnAir) {
  set_state("main", Live, 5s);
  put_stage({"side", Live}, 5s);
  const NodeDisk backup = take_backup(Role::Archive, "node");
  rebuild_store();
  for (const Membership& membership : {run_node(Role::Archive, backup), get_stored()}) {
    EXPECT_EQ(membership.stages.size(), 2U);
    EXPECT_EQ(std::ranges::count(membership.stages, Live, &StageRecord::state), 0);
  }
}

// A checkpoint takes over the commands whose signer's certificate has expired.
TEST_F(StageServiceTest, ABackupsCheckpointPutsNoStageOnAir) {
  const CommandBatch live = make_stage_batch("main", {.id = 1, .command = {Live}});
  CommandLog log = make_test_log();
  ASSERT_TRUE(log.merge_batch({live.first_id, live.commands, "expired"}, BatchTrust::Trusted));
  run_node(Role::Archive, {sign_run(2, plan_record_checkpoint(log).commands)});
  EXPECT_NE(get_stage().state, Live);
}

TEST_F(StageServiceTest, AnEncoderRestoresALiveStateAfterAnArchiveNodeHasRestoredTheStage) {
  put_stage({"side", Live});
  const NodeDisk disk = take_backup(Role::Archive, "node");
  rebuild_store();
  run_node(Role::Archive, disk);
  ASSERT_EQ(get_stage("side").state, Hold);
  run_node(Role::Encoder, disk);
  EXPECT_EQ(get_stage("side").state, Live);
}

TEST_F(StageServiceTest, AnEncodersOldDiskAloneDoesNotPutAStageOnAir) {
  set_state("main", Live, 5s);
  const NodeDisk old_disk = take_backup(Role::Encoder, "node");
  set_state("main", Hold, 6s);
  rebuild_store();
  run_node(Role::Encoder, old_disk);
  VOXCAST_EXPECT_FAILURE("W5", [&] { EXPECT_NE(get_stage().state, Live); });
}

// The cluster time of the hold leads the wall clock.
TEST_F(StageServiceTest, CommandsWithoutAClusterTimeOutrankTheCopiesFromBeforeARebuild) {
  put_stage({.name = "main", .frame_rate_hz = 10});
  set_state("main", Hold, get_wall_time() + 1h);
  const NodeDisk disk = take_backup(Role::Archive, "node");
  for (const Role role : {Role::Archive, Role::Encoder, Role::Relay}) {
    rebuild_store();
    const Duration command_time = get_wall_time();
    put_stage({.name = "main", .frame_rate_hz = 25});
    for (const StageState state : {Rehearsal, Live}) set_state("main", state);
    const Membership view = run_node(role, disk);
    const StageRecord stored = get_stage();
    EXPECT_TRUE(view.stages.at(0) == stored);
    EXPECT_EQ(stored.state, Live);
    EXPECT_EQ(stored.frame_rate_hz, 25);
    EXPECT_NE(stored.show.show_id, 0U);
    EXPECT_GE(stored.show.start_wall_time, command_time);
  }
}

TEST_F(StageServiceTest, AControlNodeThatHasRestartedOrLostItsQuorumRepeatsNoCommand) {
  set_state("main", Ended, 5s);
  const NodeDisk disk = take_backup(Role::Encoder, "node");
  for (const bool restarts : {false, true}) {
    rebuild_store();
    set_state("main", Live);
    if (restarts) start_control_node("control-1");
    stores.back().is_available = restarts;
    clock.advance_by(15s);
    stores.back().is_available = true;
    clock.advance_by(3s);
    if (restarts) std::erase(clock.machines, &*std::prev(services.end(), 2));
    run_node(Role::Encoder, disk);
    EXPECT_EQ(get_stage().state, Ended);
    EXPECT_NE(get_stage_log(get_stage().log).find_blocked_live_command(), nullptr);
    set_state("main", Live, 20s);
    EXPECT_EQ(get_stage().state, Live);
  }
}

TEST_F(StageServiceTest, AHoldWithoutAClusterTimeOutranksTheRestoredState) {
  set_state("main", Live, get_wall_time() + 1h);
  const NodeDisk disk = take_backup(Role::Encoder, "node");
  wall_clock_offset -= 1h;
  rebuild_store();
  set_state("main", Hold);
  const MembershipFollower& encoder = start_node(Role::Encoder, "node", disk);
  EXPECT_EQ(encoder.get_membership().stages.at(0).state, Hold);
  EXPECT_EQ(get_stage().state, Hold);
  set_state("main", Live, 6s);
  clock.advance_by(1s);
  EXPECT_EQ(encoder.get_membership().stages.at(0).state, Live);
}

TEST_F(StageServiceTest, AnInitialStateUndoesNoCommandAndEndsNoShowFromBeforeARebuild) {
  for (const StageState state : {Live, Hold}) {
    rebuild_store();
    put_stage({"side", Live}, 2s);
    if (state == Hold) set_state("side", Hold, 3s);
    const StageRecord expected = get_stage("side");
    const NodeDisk disk = take_backup(Role::Relay, "node");
    for (const StageState initial_state : {Rehearsal, Live, Hold, Ended}) {
      for (const Role role : {Role::Encoder, Role::Relay}) {
        rebuild_store();
        put_stage({"side", initial_state});
        run_node(role, disk);
        EXPECT_EQ(get_stage("side").state, state);
        EXPECT_EQ(get_stage("side").state_change_time, expected.state_change_time);
        EXPECT_EQ(get_stage("side").show, expected.show);
      }
    }
  }
}

TEST_F(StageServiceTest, AddingAStageOutranksItsRemovalBeforeARebuild) {
  put_stage({"side", Live}, 1s);
  const NodeDisk live_disk = take_backup(Role::Encoder, "node");
  for (const char* name : {"main", "side"}) {
    set_state(name, Ended, 2s);
    remove_stage(name);
  }
  const NodeDisk disk = take_backup(Role::Encoder, "node");
  for (const Role role : {Role::Archive, Role::Encoder, Role::Relay}) {
    for (const StageState initial_state : {Live, Rehearsal}) {
      rebuild_store();
      put_stage({"main", Rehearsal});
      put_stage({"side", initial_state});
      run_node(role, disk);
      run_node(Role::Encoder, live_disk);
      EXPECT_EQ(get_stage("main").state, Rehearsal);
      EXPECT_EQ(get_stage("side").state, initial_state);
    }
  }
}

TEST_F(StageServiceTest, AHoldFromAPeerSurvivesARestartWithoutTheStore) {
  for (const bool has_time : {true, false}) {
    rebuild_store();
    set_state("main", Live, has_time ? Time(5s) : Time());
    const NodeDisk disk = take_backup(Role::Relay, "node");
    set_state("main", Hold, has_time ? Time(6s) : Time());
    stores.back().is_available = false;
    clock.advance_by(10s);
    ASSERT_TRUE(start_node(Role::Relay, "node", disk).get_replica().merge_batch(get_last_batch()));
    const MembershipFollower& restarted = start_node(Role::Relay, "node", stop_last_node());
    EXPECT_EQ(restarted.get_membership().stages.at(0).state, Hold);

    stores.back().is_available = true;
    clock.advance_by(10s);
    set_state("main", Live, 7s);
    clock.advance_by(2s);
    EXPECT_EQ(restarted.get_membership().stages.at(0).state, Live);
    stop_last_node();
  }
}

TEST_F(StageServiceTest, CommandsFromAPeerReachTheHistoryOfARebuiltStore) {
  set_state("main", Live, 1s);
  NodeDisk disk = take_backup(Role::Encoder, "node");
  std::vector<NodeDisk> disks;
  for (const StageState state : {Hold, Live}) {
    set_state("main", state, state == Hold ? 2s : 3s);
    disk.batches.push_back(get_last_batch());
    disks.push_back(disk);
  }
  rebuild_store();
  run_node(Role::Encoder, disks[0]);
  EXPECT_EQ(get_stage().state, Hold);
  run_node(Role::Encoder, disks[1]);
  run_node(Role::Encoder, disks[0]);
  EXPECT_EQ(list_states(), (std::vector{Live, Hold, Live}));
  EXPECT_EQ(get_stage().state, Live);

  rebuild_store();
  set_state("main", Ended, 4s);
  run_node(Role::Encoder, disks[0]);
  EXPECT_EQ(list_states(), (std::vector{Live, Hold, Ended}));
}

TEST_F(StageServiceTest, AnOldCommandFromAPeerUndoesNoCommandOfARebuiltStore) {
  set_state("main", Ended, 2s);
  const CommandBatch old_batch = get_last_batch();
  for (const StageState state : {Hold, Live}) {
    rebuild_store();
    set_state("main", state);
    MembershipFollower& relay = start_node(Role::Relay, "node");
    ASSERT_TRUE(relay.get_replica().merge_batch(old_batch));
    clock.advance_by(3s);
    EXPECT_EQ(get_stage().state, state);
    EXPECT_EQ(relay.get_membership().stages.at(0).state, state);
    stop_last_node();
  }
}

TEST_F(StageServiceTest, ARestartedEncoderRestoresALiveStageAfterARollback) {
  set_state("main", Hold, 5s);
  const auto old_entries = stores.back().entries;
  put_stage({.name = "main", .frame_rate_hz = 25});
  set_state("main", Live, 6s);
  const NodeDisk disk = take_backup(Role::Encoder, "node");
  const StageRecord expected = get_stage();
  rebuild_store(old_entries);
  ASSERT_EQ(get_stage().state, Hold);
  run_node(Role::Encoder, disk);
  EXPECT_TRUE(get_stage() == expected);
}

// The node has not reached this store before.
TEST_F(StageServiceTest, NoNodesKeyCanChangeAStage) {
  set_state("main", Hold, 5s);
  const std::vector<StageCommandId> heads = get_stage_log(get_stage().log).get_heads();
  RunId run = 0;
  for (const Role role : {Role::Encoder, Role::Archive, Role::Relay}) {
    for (const StageState state : {Live, Ended}) {
      const StageEntry entry{.parents = heads, .command = {state, {ClusterTime(6s)}}};
      const LogPoll poll{.batches =
                             sign_run(++run, make_stage_batch("main", entry).commands, role)};
      send_node_request(role, "node", control_routes::poll_log, serialize_fields(poll));
      const LegacySnapshot snapshot{.stages = {{{"main", state, ClusterTime(6s)}}}};
      send_node_request(role, "node", control_routes::import_records,
                        serialize_fields(ImportRequest{"node", format_legacy_snapshot(snapshot)}));
      clock.advance_by(1s);
      EXPECT_EQ(get_stage().state, Hold);
    }
  }
}

TEST_F(StageServiceTest, AnEstimateFollowsTheEncodersReports) {
  set_state("main", Live);
  EXPECT_EQ(get_last_time().source, TimeSource::WallClock);
  EXPECT_LT(std::chrono::abs(get_last_time().time - ClusterTime(get_wall_time())), 1s);

  ASSERT_EQ(report_time(500s), 200);
  clock.advance_by(1s);
  set_state("main", Hold);
  EXPECT_LT(std::chrono::abs(get_last_time().lower_bound - ClusterTime(501s)), 200ms);
  clock.advance_by(1min);
  set_state("main", Live);
  EXPECT_EQ(get_last_time().source, TimeSource::Report);
  EXPECT_LT(std::chrono::abs(get_last_time().time - ClusterTime(561s)), 1s);
  // The cluster time may continue from before the estimate.
  EXPECT_EQ(get_stage().state_change_time, ClusterTime(502s));

  wall_clock_offset -= 1h;
  set_state("main", Ended);
  EXPECT_EQ(get_last_time().source, TimeSource::WallClock);
}

TEST_F(StageServiceTest, AnEstimateFollowsTheLastCaptureAfterAnOutageOfTheStore) {
  ASSERT_EQ(report_time(500s), 200);
  stores.back().is_available = false;
  clock.advance_by(10s);
  stores.back().is_available = true;
  clock.advance_by(5s);
  set_state("main", Ended);
  EXPECT_GE(get_last_time().time, ClusterTime(510s));
}

}  // namespace
}  // namespace voxcast::testing_services
