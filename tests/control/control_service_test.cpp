#include "control/control_service.h"

#include "control/control_fixture.h"
#include "control/remote_store.h"
#include "control/transaction_codec.h"

namespace voxcast::testing_services {
namespace {

using Names = std::vector<std::string>;

Names list_node_names(const Membership& membership) {
  Names names;
  for (const NodeRecord& node : membership.nodes) names.push_back(node.name);
  return names;
}

class ControlServiceTest : public ControlFixture {};

TEST_F(ControlServiceTest, ANodeRegistersAndFollowsChanges) {
  const MembershipFollower& relay = start_node(Role::Relay, "relay");
  EXPECT_EQ(list_node_names(get_stored()), (Names{"configured", "relay"}));
  ASSERT_EQ(send_request(control_routes::remove_node, "configured")->status, 200);
  clock.advance_by(20ms);
  EXPECT_EQ(list_node_names(relay.get_membership()), Names{"relay"});
  EXPECT_EQ(send_request(control_routes::remove_node, "configured")->status, 404);
}

TEST_F(ControlServiceTest, ALargeClusterAppliesASeriesOfJoinsInFewStepsButAStageAtOnce) {
  for (int index = 0; index < 1000; ++index)
    configuration.nodes.push_back({.name = "relay-" + std::to_string(index), .address = {"a", 1}});
  rebuild_store();
  const MembershipFollower& relay = start_node(Role::Relay, "relay");
  int change_count = 0;
  handle_change = [&] { ++change_count; };
  for (RunId run = 1; run <= 100; ++run) {
    const NodeRecord node{.name = "added-" + std::to_string(run), .address = {"a", 1}};
    store_batches(sign_run(run, {make_node_command(get_stored_log(), node, min_command_time)}));
  }
  EXPECT_LE(change_count, 7);
  store_batches(
      sign_run(101, {make_settings_command(get_stored_log(), {"side"}, min_command_time)}));
  EXPECT_TRUE(relay.get_membership() == get_stored());
}

TEST_F(ControlServiceTest, RefusesInvalidRevocations) {
  const std::string target = control_routes::revoke_tickets;
  EXPECT_EQ(send_node_request(Role::Rig, "rig", target, serialize_fields(make_revocations(1))),
            403);
  for (const std::vector<Revocation>& revocations :
       {{}, {{""}}, make_revocations(1, "\xff"), make_revocations(101)})
    EXPECT_EQ(send_request(target, serialize_fields(revocations))->status, 400);
  EXPECT_EQ(send_request(target, "c")->status, 400);
}

TEST_F(ControlServiceTest, AnOutageKeepsTheLastViewAndAnEmptyStoreIsRefilled) {
  const MembershipFollower& relay = start_node(Role::Relay, "relay");
  const Membership expected = relay.get_membership();
  stores.back().is_available = false;
  clock.advance_by(1s);
  EXPECT_FALSE(relay.is_connected());
  EXPECT_TRUE(relay.get_membership() == expected);

  rebuild_store();
  EXPECT_TRUE(relay.is_connected());
  EXPECT_TRUE(get_stored() == expected);
}

TEST_F(ControlServiceTest, SimultaneousPollsShareOneReadOfTheStore) {
  constexpr int poll_count = 200;
  int answer_count = 0;
  stores.back().read_entry_count = 0;
  for (int index = 0; index < poll_count; ++index) {
    services.back().handle_request(
        {.target = control_routes::poll_log,
         .body = serialize_fields(LogPoll{.summary = CommandLog::Summary()}),
         .peer_role = Role::Relay},
        [&](const HttpResponse& response) { answer_count += response.status == 200; });
  }
  clock.advance_by(50ms);
  EXPECT_EQ(answer_count, poll_count);
  // Two keys each for the periodic and the shared read.
  EXPECT_LE(stores.back().read_entry_count, 4U);
}

TEST_F(ControlServiceTest, ARelayRestoresRevocationsSettingsAndRemovals) {
  start_node(Role::Relay, "relay");
  revoke_tickets({"refunded"});
  ASSERT_EQ(send_request(control_routes::remove_node, "configured")->status, 200);
  store_batches(sign_run(1, {make_settings_command(get_stored_log(), {"side"}, min_command_time)}));
  const Membership expected = get_stored();
  ASSERT_EQ(expected.stages.size(), 2U);
  rebuild_store();
  EXPECT_TRUE(get_stored() == expected);
  EXPECT_EQ(list_revoked_tickets(get_stored_log()), Names{"refunded"});
}

TEST_F(ControlServiceTest, OneNodeRestoresALongRevocationListAndOnlyOneIsAskedForIt) {
  const NodeDisk disk{
      sign_run(1, make_revocation_commands(make_revocations(20'000, std::string(30, 'x'))))};
  std::size_t uploaded_size = 0;
  const HttpHandler serve_request = servers["control"];
  servers["control"] = [&](TimePoint now, const HttpRequest& request,
                           const HttpResponder& respond) {
    uploaded_size += request.body.size();
    serve_request(now, request, respond);
  };
  for (int index = 0; index < 10; ++index)
    start_node(Role::Relay, "relay-" + std::to_string(index), disk, 0s);
  clock.advance_by(500ms);
  EXPECT_EQ(get_stored_log().get_revocations().count_revocations(), 20'000U);
  EXPECT_LT(uploaded_size, 3 * serialize_fields(disk.batches).size());
  const MembershipFollower& new_relay = start_node(Role::Relay, "new", {}, 200ms);
  EXPECT_EQ(new_relay.get_log().get_revocations().count_revocations(), 20'000U);
}

TEST_F(ControlServiceTest, ARunningNodeNeverDropsARegisteredPeer) {
  const MembershipFollower& encoder = start_node(Role::Encoder, "encoder");
  const MembershipFollower& rig = start_node(Role::Rig, "rig");
  handle_change = [&] {
    EXPECT_EQ(encoder.get_membership().nodes.size(), 3U);
    EXPECT_EQ(rig.get_membership().nodes.size(), 3U);
  };
  rebuild_store();
  EXPECT_EQ(get_stored().nodes.size(), 3U);
}

TEST_F(ControlServiceTest, AnOldCopyDoesNotUndoALaterRemoval) {
  const NodeDisk backup = take_backup(Role::Relay, "relay");
  rebuild_store();
  ASSERT_EQ(send_request(control_routes::remove_node, "configured")->status, 200);
  EXPECT_EQ(list_node_names(start_node(Role::Relay, "relay", backup).get_membership()),
            Names{"relay"});
  EXPECT_EQ(list_node_names(get_stored()), Names{"relay"});
}

TEST_F(ControlServiceTest, TheConfigurationOfARebuiltStoreOutranksAnEarlierConfiguration) {
  start_node(Role::Relay, "relay");
  configuration.stages[0].frame_rate_hz = 25;
  rebuild_store();
  EXPECT_EQ(followers.back().get_membership().stages.at(0).frame_rate_hz, 25);
}

TEST_F(ControlServiceTest, AnAlteredCopyIsRefusedWithoutEndlessRetries) {
  NodeDisk disk{sign_run(1, {make_revocation("refunded")})};
  disk.batches[0].commands[0] = make_revocation("paid");
  EXPECT_TRUE(start_node(Role::Relay, "relay", disk).is_connected());
  EXPECT_TRUE(list_revoked_tickets(get_stored_log()).empty());
  request_count = 0;
  clock.advance_by(10s);
  EXPECT_LE(request_count, 6);
}

// As after the expiry of the signer's certificate, or the replacement of the CA.
TEST_F(ControlServiceTest, ABackupWhoseSignatureIsNoLongerValidIsImportedAndSignedAgain) {
  NodeDisk backup{sign_run(1, {make_revocation("refunded")})};
  backup.batches[0].signature = "old";
  const MembershipFollower& archive = start_node(Role::Archive, "archive", backup);
  EXPECT_TRUE(archive.has_unsigned_records());
  ASSERT_EQ(import_node_records("archive"), 200);
  EXPECT_FALSE(archive.has_unsigned_records());
  clock.advance_by(11s);
  CommandLog log = make_test_log();
  copy_missing_commands(get_stored_log(), log);
  EXPECT_EQ(list_revoked_tickets(log), Names{"refunded"});
}

TEST_F(ControlServiceTest, ARelayWritesAnOperatorsRevocationToTheStoreAfterARestart) {
  MembershipFollower& relay = start_node(Role::Relay, "relay");
  ASSERT_TRUE(relay.get_replica().merge_batch(
      sign_run(1, {make_revocation("refunded")}, Role::Operator)[0]));
  start_node(Role::Relay, "relay", stop_last_node());
  EXPECT_EQ(list_revoked_tickets(get_stored_log()), Names{"refunded"});
}

TEST_F(ControlServiceTest, AnEncodersOrArchiveNodesKeyCannotRevokeATicket) {
  for (const Role role : {Role::Encoder, Role::Archive}) {
    const NodeName name(get_role_name(role));
    send_node_request(
        role, name, control_routes::poll_log,
        serialize_fields(LogPoll{.batches = sign_run(1, {make_revocation("a")}, role)}));
    send_node_request(
        role, name, control_routes::import_records,
        serialize_fields(ImportRequest{name,
                                       format_legacy_snapshot({.revoked_tickets = {"b"}}),
                                       {},
                                       sign_run(2, {make_revocation("c")}, role)}));
    send_node_request(role, name, control_routes::revoke_tickets,
                      serialize_fields(make_revocations(1)));
  }
  EXPECT_TRUE(list_revoked_tickets(get_stored_log()).empty());
}

// The signature covers the known commands only through the receiver's own hash of them.
TEST_F(ControlServiceTest, ANodeSavesNoAlteredCopyOfAKnownCommand) {
  const std::vector<CommandBatch> run = sign_run(1, {make_revocation("a"), make_revocation("b")});
  const CommandBatch altered{
      run[0].first_id, {make_revocation("forged"), run[1].commands[0]}, run[1].signature};
  MemoryLogStorage storage({});
  LogReplica replica(make_test_log(), &storage);
  ASSERT_TRUE(replica.merge_batch(run[0]));
  ASSERT_TRUE(replica.merge_batch(altered));
  EXPECT_TRUE(storage.disk.batches == run);

  // A restart reads two files, so it may merge the batches in another order.
  CommandLog loaded = make_test_log();
  merge_trusted_batches(loaded, {storage.disk.batches.rbegin(), storage.disk.batches.rend()});
  EXPECT_EQ(list_revoked_tickets(loaded), (Names{"a", "b"}));
}

TEST_F(ControlServiceTest, AGenuineCheckpointAuthenticatesNoForgedRecordOfItsRuns) {
  CommandLog log = make_test_log();
  const Command settings = make_settings_command(log, {"side"}, min_command_time);
  ASSERT_TRUE(log.merge_batch(sign_run(1, {settings})[0]));
  const CommandBatch checkpoint = sign_run(2, plan_record_checkpoint(log).commands)[0];
  const Command removal =
      make_removal_command(log, {CommandKind::StageSettings, "main"}, get_wall_time());
  const ImportRequest request{
      .holder_name = "relay",
      .foreign_batches = {sign_run(1, {removal}, Role::Relay)[0], checkpoint}};
  ASSERT_EQ(send_node_request(Role::Relay, "relay", control_routes::import_records,
                              serialize_fields(request)),
            200);
  EXPECT_NE(find_stage(get_stored(), "main"), nullptr);
  EXPECT_NE(find_stage(get_stored(), "side"), nullptr);
}

TEST_F(ControlServiceTest, AnUnsignedBackupCannotRefuseTheTicketsThatAreStillValid) {
  const Command checkpoint{
      .key = {CommandKind::RevocationCheckpoint},
      .payload = serialize_fields(Checkpoint{.expiry_horizon = get_wall_time() + 100h})};
  start_node(Role::Encoder, "encoder", {sign_run(1, {checkpoint}, Role::Encoder)});
  EXPECT_EQ(import_node_records("encoder"), 400);
  EXPECT_EQ(get_stored_log().get_revocations().get_expiry_horizon(), 0s);
}

TEST_F(ControlServiceTest, ADownloadThatNeverEndsKeepsNoStageOffAirForLong) {
  MembershipFollower& encoder = start_node(Role::Encoder, "encoder");
  encoder.get_replica().set_links({.has_store_connection = true, .download_count = 1});
  store_batches(sign_run(
      1, {make_settings_command(get_stored_log(), {"main", StageState::Live}, min_command_time)}));
  clock.advance_by(2s);
  EXPECT_EQ(encoder.get_membership().stages.at(0).state, StageState::Rehearsal);
  clock.advance_by(1s);
  EXPECT_EQ(encoder.get_membership().stages.at(0).state, StageState::Live);
}

TEST_F(ControlServiceTest, ABackupOnAMachineWithAnotherNameRestoresNoLostMachine) {
  revoke_tickets({"refunded"});
  ASSERT_EQ(send_request(control_routes::remove_node, "configured")->status, 200);
  store_batches(sign_run(1, {make_settings_command(get_stored_log(), {"side"}, min_command_time)}));
  NodeDisk backup = take_backup(Role::Archive, "lost");
  rebuild_store();
  // The second start reads what the first has saved.
  for (int start_count = 0; start_count < 2; ++start_count, backup = stop_last_node()) {
    const MembershipFollower& archive = start_node(Role::Archive, "new", backup);
    for (const Membership& membership : {archive.get_membership(), get_stored()}) {
      EXPECT_EQ(list_node_names(membership), Names{"new"});
      EXPECT_EQ(membership.stages.size(), 2U);
    }
    EXPECT_EQ(list_revoked_tickets(get_stored_log()), Names{"refunded"});
  }
}

TEST_F(ControlServiceTest, AnExpiryOutlastsARebuild) {
  TaskGroup tasks;
  tasks.start_task(services.back().remove_expired_node("configured"));
  start_node(Role::Relay, "relay");
  rebuild_store();
  EXPECT_EQ(list_node_names(get_stored()), Names{"relay"});
}

TEST_F(ControlServiceTest, ACheckpointDropsExpiredRevocationsFromTheStoreAndTheNodesDisks) {
  start_node(Role::Relay, "relay");
  std::vector<Revocation> revocations = make_revocations(10'000, std::string(30, 'x'));
  for (Revocation& revocation : revocations) revocation.expiry_time = get_wall_time() + 5min;
  store_batches(sign_run(1, make_revocation_commands(revocations)));
  revoke_tickets({"permanent"});
  clock.advance_by(4min);
  EXPECT_EQ(list_revoked_tickets(followers.back().get_log()).size(), 10'001U);
  clock.advance_by(7min);
  EXPECT_EQ(list_revoked_tickets(followers.back().get_log()), Names{"permanent"});
  EXPECT_LT(serialize_fields(stop_last_node().batches).size(), 10'000U);
  std::size_t stored_size = 0;
  for (const auto& [key, entry] : stores.back().entries) stored_size += entry.value.size();
  EXPECT_LT(stored_size, 10'000U);
}

TEST_F(ControlServiceTest, OneControlNodesClockExpiresNoRevocation) {
  for (const char* name : {"control-1", "control-2", "control-3"})
    configuration.nodes.push_back({.name = name, .role = Role::Control});
  rebuild_store();
  std::vector<Revocation> revocations = make_revocations(10'000, std::string(30, 'x'));
  for (Revocation& revocation : revocations) revocation.expiry_time = get_wall_time() + 24h;
  store_batches(sign_run(1, make_revocation_commands(revocations)));
  start_control_node("control-2", 48h);
  clock.advance_by(30s);
  EXPECT_EQ(list_revoked_tickets(get_stored_log()).size(), 10'000U);
  start_control_node("control-3", 48h);
  clock.advance_by(30s);
  EXPECT_TRUE(list_revoked_tickets(get_stored_log()).empty());
}

TEST_F(ControlServiceTest, RefusesTransactionsAtOnceDuringAnOutage) {
  stores.back().is_available = false;
  clock.advance_by(1s);
  int status = 0;
  services.back().handle_request({.target = control_routes::archive_transaction,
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
  RemoteStore remote_store(operator_client, {{"slow"}});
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

TEST_F(ControlServiceTest, OnlyArchiveNodesReachTheManifestAndNothingElse) {
  const auto execute = [&](Role role, const Transaction& transaction) {
    return send_node_request(role, "control", control_routes::archive_transaction,
                             serialize_transaction(transaction));
  };
  const std::string key = std::string(control_routes::archive_key_prefix) + "key";
  EXPECT_EQ(execute(Role::Archive, {.puts = {{key, "\xff\xfe"}}}), 200);
  EXPECT_EQ(stores.back().entries.at(key).value, "\xff\xfe");
  EXPECT_EQ(execute(Role::Relay, {.reads = {{key}}}), 403);
  EXPECT_EQ(execute(Role::Archive, {.puts = {{"/voxcast/membership/version"}}}), 403);
  EXPECT_EQ(execute(Role::Archive, {.deletes = {{key, "/voxcast/z"}}}), 403);
  EXPECT_EQ(execute(Role::Archive, {.reads = {{key, std::string(1, '\0')}}}), 403);
}

TEST_F(ControlServiceTest, ACertificateAllowsOnlyItsOwnRecord) {
  const std::string record =
      format_membership_json(NodeRecord{"relay-2", Role::Relay, "", {"a", 1}});
  EXPECT_EQ(send_node_request(Role::Relay, "relay-2", control_routes::register_node, record), 200);
  EXPECT_EQ(send_node_request(Role::Relay, "relay-1", control_routes::register_node, record), 403);
  EXPECT_EQ(send_node_request(Role::Rig, "relay-2", control_routes::register_node, record), 403);
  EXPECT_EQ(send_node_request(Role::Relay, "relay-2", control_routes::remove_node, "relay-2"), 403);
  for (const char* target : {control_routes::get_membership, control_routes::poll_log})
    EXPECT_EQ(send_node_request(Role::Viewer, "viewer", target, ""), 403);
}

}  // namespace
}  // namespace voxcast::testing_services
