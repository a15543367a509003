// MembershipFollower::fetch_peer_logs().
#include "control/control_fixture.h"

namespace voxcast::testing_services {
namespace {

using TicketIds = std::vector<std::string>;

const NodeRecord encoder{.name = "encoder", .role = Role::Encoder, .address = {"encoder", 1}};
const NodeRecord other_relay{.name = "relay-2", .address = {"relay-2", 1}};
const NodeRecord archive{.name = "archive", .role = Role::Archive, .address = {"archive", 1}};
const NodeRecord rig{.name = "rig", .role = Role::Rig, .address = {"rig", 1}};

class PeerLogsTest : public ControlFixture {
 protected:
  PeerLogsTest() {
    control_handler = servers.extract("control").mapped();
    node_configuration.nodes = {encoder, other_relay};
  }

  HttpResponse make_response(const TicketIds& ids, Role signer_role = Role::Operator,
                             bool is_confirmed = true) {
    std::vector<Command> commands;
    for (const std::string& id : ids) commands.push_back(make_revocation(id));
    return {.body = serialize_fields(LogPollResponse{
                .is_confirmed = is_confirmed, .batches = sign_run(++run, commands, signer_role)})};
  }

  void serve_response(const NodeRecord& node, const HttpResponse& response) {
    servers[node.name] = [=](TimePoint, const HttpRequest&, const HttpResponder& respond) {
      respond(response);
    };
  }

  void withhold_responses(const NodeRecord& node) {
    servers[node.name] = [this](TimePoint, const HttpRequest&, const HttpResponder& respond) {
      responders.push_back(respond);
    };
  }

  // Returns the relay's revocations at the completion, or nullopt if that exceeds timeout.
  std::optional<TicketIds> start_relay(Duration timeout, const NodeDisk& disk = {}) {
    MembershipFollower& relay = start_node(Role::Relay, "relay-1", disk, 0s);
    tasks.start_task(relay.fetch_peer_logs(),
                     [&](const Status&) { initial_ids = list_revoked_tickets(relay.get_log()); });
    clock.advance_by(timeout);
    return initial_ids;
  }

  HttpHandler control_handler;
  RunId run = 100;
  std::vector<HttpResponder> responders;
  std::optional<TicketIds> initial_ids;
  TaskGroup tasks;
};

TEST_F(PeerLogsTest, MergesThePeersLogsWithoutAControlNode) {
  serve_response(encoder, make_response({"a", "b"}));
  serve_response(other_relay, make_response({"a", "c"}));
  EXPECT_EQ(start_relay(300ms), (TicketIds{"a", "b", "c"}));
}

TEST_F(PeerLogsTest, DoesNotWaitForAnUnresponsivePeer) {
  withhold_responses(encoder);
  serve_response(other_relay, make_response({"a"}));
  EXPECT_EQ(start_relay(300ms), TicketIds{"a"});
}

TEST_F(PeerLogsTest, CompletesWithinASecondWithoutAnyAnswer) {
  withhold_responses(encoder);
  withhold_responses(other_relay);
  EXPECT_EQ(start_relay(1s), TicketIds());
}

TEST_F(PeerLogsTest, AsksNoPeerIfAControlNodeAnswers) {
  servers["control"] = control_handler;
  withhold_responses(encoder);
  EXPECT_EQ(start_relay(100ms), TicketIds());
  EXPECT_TRUE(responders.empty());
}

TEST_F(PeerLogsTest, TakesNoRevocationThatAPeerHasSignedItself) {
  serve_response(encoder, make_response({"a"}, Role::Encoder));
  serve_response(other_relay, make_response({"b"}, Role::Relay));
  EXPECT_EQ(start_relay(300ms), TicketIds());
}

TEST_F(PeerLogsTest, AsksASilentPeerAgainAlthoughAStaleOneHasAnswered) {
  serve_response(other_relay, make_response({}));
  start_relay(3s);
  serve_response(encoder, make_response({"a"}));
  clock.advance_by(11s);
  EXPECT_EQ(list_revoked_tickets(followers.back().get_log()), TicketIds{"a"});
}

TEST_F(PeerLogsTest, WaitsForASlowerPeerIfTheFirstHasOnlyItsOwnDisk) {
  start_node(Role::Relay, other_relay.name);
  withhold_responses(encoder);
  EXPECT_EQ(start_relay(400ms), std::nullopt);
  responders.at(0)(make_response({"a"}));
  clock.advance_by(100ms);
  EXPECT_EQ(initial_ids, TicketIds{"a"});
}

TEST_F(PeerLogsTest, TakesAnOperatorsRevocationFromARelayWithoutEtcd) {
  start_node(Role::Relay, other_relay.name, {sign_run(1, {make_revocation("a")}, Role::Operator)});
  EXPECT_EQ(start_relay(1s), TicketIds{"a"});
}

TEST_F(PeerLogsTest, AnEmptyDiskAwaitsAnArchiveNodeAlthoughAnEncoderHasAnswered) {
  node_configuration.nodes = {archive, encoder, rig};
  serve_response(encoder, make_response({}));
  serve_response(rig, make_response({"unsigned"}, Role::Rig));
  withhold_responses(archive);
  EXPECT_EQ(start_relay(400ms), std::nullopt);
  responders.at(0)(make_response({"a"}));
  clock.advance_by(100ms);
  EXPECT_EQ(initial_ids, TicketIds{"a"});
}

TEST_F(PeerLogsTest, AnEmptyDiskTakesARigsLogAlthoughARebuiltStoreHasAnswered) {
  configuration.nodes = {rig};
  rebuild_store();
  serve_response(rig, make_response({"a"}));
  EXPECT_EQ(start_relay(100ms), TicketIds{"a"});
}

TEST_F(PeerLogsTest, SilentArchiveNodesAndRigsAddNoSecondTimeout) {
  node_configuration.nodes = {archive, encoder, rig};
  for (const NodeRecord& node : {archive, encoder, rig}) withhold_responses(node);
  EXPECT_EQ(start_relay(850ms), TicketIds());
}

TEST_F(PeerLogsTest, ALongLogIsDownloadedAboutOnce) {
  node_configuration.nodes = {archive, encoder, other_relay, rig};
  const NodeDisk disk{
      sign_run(1, make_revocation_commands(make_revocations(60'000, std::string(59, 'x'))))};
  std::size_t downloaded_size = 0;
  for (const NodeRecord& node : node_configuration.nodes) {
    start_node(node.role, node.name, disk, 0s);
    servers[node.name] = [&, serve = servers[node.name]](TimePoint now, const HttpRequest& request,
                                                         const HttpResponder& respond) {
      serve(now, request, [&, respond](const HttpResponse& response) {
        downloaded_size += response.body.size();
        respond(response);
      });
    };
  }
  start_relay(2s);
  EXPECT_EQ(followers.back().get_log().get_revocations().count_revocations(), 60'000U);
  EXPECT_LT(downloaded_size, 3 * serialize_fields(disk.batches).size() / 2);
}

TEST_F(PeerLogsTest, AnIntactDiskAsksNoArchiveNodeOrRig) {
  node_configuration.nodes = {archive, encoder, rig};
  serve_response(encoder, make_response({"a"}));
  for (const NodeRecord& node : {archive, rig}) withhold_responses(node);
  EXPECT_EQ(start_relay(300ms, {sign_run(1, {make_revocation("b")})}), (TicketIds{"a", "b"}));
  EXPECT_TRUE(responders.empty());
}

}  // namespace
}  // namespace voxcast::testing_services
