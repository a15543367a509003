#include "control/revocation_catch_up.h"

#include <optional>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "cluster/virtual_services.h"
#include "control/control_service.h"
#include "control/test_signature.h"

namespace voxcast::testing_services {
namespace {

const NodeRecord encoder{.name = "encoder", .role = Role::Encoder, .address = {"encoder", 1}};
const NodeRecord own_relay{.name = "relay-1", .address = {"relay-1", 1}};
const NodeRecord other_relay{.name = "relay-2", .address = {"relay-2", 1}};
const NodeRecord archive{.name = "archive", .role = Role::Archive, .address = {"archive", 1}};
const NodeRecord rig{.name = "rig", .role = Role::Rig, .address = {"rig", 1}};
const Membership membership{.nodes = {encoder, own_relay, other_relay}};
using TicketIds = std::vector<std::string>;

class RevocationCatchUpTest : public testing::Test {
 protected:
  void serve_revocations(const NodeRecord& node, const TicketIds& ids, bool is_signed = true) {
    MembershipSnapshot cache{.revision = 1, .membership = {.revoked_tickets = ids}};
    const SnapshotSigner forger{[](std::string_view) { return std::string("forged"); }};
    cache.signed_copies = {*format_signed_snapshot(cache, is_signed ? signer : forger)};
    servers[node.name] = [cache](TimePoint, const HttpRequest&, const HttpResponder& respond) {
      respond({.body = format_membership_json(cache)});
    };
  }

  void withhold_responses(const NodeRecord& node) {
    servers[node.name] = [this](TimePoint, const HttpRequest&, const HttpResponder& respond) {
      responders.push_back(respond);
    };
  }

  // Returns the relay's revocations at the completion, or nullopt if that exceeds timeout.
  std::optional<TicketIds> start_relay(Duration timeout) {
    follower.emplace(
        client, std::vector<Address>{{"control"}}, own_relay, CachedMembership{disk},
        MembershipFollowerCallbacks{.handle_change = [] {},
                                    .get_cluster_time = [] { return ClusterTime(100s); }});
    catch_up.emplace(client, *follower, own_relay.name, signer,
                     [this] { initial_ids = follower->get_membership().revoked_tickets; });
    clock.machines = {&service, &*follower, &*catch_up};
    clock.advance_by(timeout);
    return initial_ids;
  }

  MembershipSnapshot disk{.membership = membership};
  VirtualClock clock;
  MemoryStore store{clock};
  ControlService service{store, {.store_id = "id", .membership = membership}};
  VirtualHttpClient::Servers servers;
  VirtualHttpClient client{clock, servers, Role::Relay, own_relay.name};
  std::vector<HttpResponder> responders;
  SnapshotSigner signer = make_test_signer();
  std::optional<MembershipFollower> follower;
  std::optional<RevocationCatchUp> catch_up;
  std::optional<TicketIds> initial_ids;
};

TEST_F(RevocationCatchUpTest, MergesThePeersListsWithoutAControlNode) {
  serve_revocations(encoder, {"a", "b"});
  serve_revocations(other_relay, {"a", "c"});
  EXPECT_EQ(start_relay(300ms), (TicketIds{"a", "b", "c"}));
}

TEST_F(RevocationCatchUpTest, DoesNotWaitForAnUnresponsivePeer) {
  withhold_responses(encoder);
  serve_revocations(other_relay, {"a"});
  EXPECT_EQ(start_relay(300ms), TicketIds{"a"});
}

TEST_F(RevocationCatchUpTest, CompletesWithinASecondWithoutAnyAnswer) {
  withhold_responses(encoder);
  withhold_responses(other_relay);
  EXPECT_EQ(start_relay(1s), TicketIds());
}

TEST_F(RevocationCatchUpTest, AsksNoPeerIfAControlNodeAnswers) {
  servers["control"] = [this](TimePoint, HttpRequest request, HttpResponder responder) {
    service.handle_request(std::move(request), std::move(responder));
  };
  withhold_responses(encoder);
  EXPECT_EQ(start_relay(100ms), TicketIds());
  EXPECT_TRUE(responders.empty());
}

TEST_F(RevocationCatchUpTest, TakesUnsignedRevocationsOnlyFromAnEncoder) {
  serve_revocations(encoder, {"a"}, false);
  serve_revocations(other_relay, {"b"}, false);
  EXPECT_EQ(start_relay(300ms), TicketIds{"a"});
}

TEST_F(RevocationCatchUpTest, AsksASilentPeerAgainAlthoughAStaleOneHasAnswered) {
  serve_revocations(other_relay, {});
  start_relay(3s);
  serve_revocations(encoder, {"a"});
  clock.advance_by(11s);
  EXPECT_EQ(follower->get_membership().revoked_tickets, TicketIds{"a"});
}

TEST_F(RevocationCatchUpTest, WaitsForASlowerPeerIfTheFirstHasOnlyItsOwnDisk) {
  const MembershipFollower stale_follower(
      client, {{"control"}}, other_relay, {{.revision = 1, .membership = membership}},
      {.handle_change = [] {}, .get_cluster_time = [] { return ClusterTime(100s); }});
  servers[other_relay.name] = [&](TimePoint, const HttpRequest& request,
                                  const HttpResponder& respond) {
    respond({.body = format_peer_revocations(stale_follower, request.body)});
  };
  withhold_responses(encoder);
  EXPECT_EQ(start_relay(400ms), std::nullopt);
  responders.at(0)({.body = format_membership_json(MembershipSnapshot{
                        .revision = 2, .membership = {.revoked_tickets = {"a"}}})});
  clock.advance_by(100ms);
  EXPECT_EQ(initial_ids, TicketIds{"a"});
}

TEST_F(RevocationCatchUpTest, TakesAnOperatorsRevocationFromARelayWithoutEtcd) {
  MembershipFollower peer(
      client, {{"control"}}, other_relay, {{.revision = 1, .membership = membership}},
      {.handle_change = [] {}, .get_cluster_time = [] { return ClusterTime(100s); }});
  ASSERT_TRUE(peer.add_signed_revocations(
      {*format_signed_snapshot({.membership = {.revoked_tickets = {"a"}}}, signer)}, signer));
  EXPECT_TRUE(peer.is_cacheable());
  servers[other_relay.name] = [&](TimePoint, const HttpRequest& request,
                                  const HttpResponder& respond) {
    respond({.body = format_peer_revocations(peer, request.body)});
  };
  EXPECT_EQ(start_relay(1s), TicketIds{"a"});
}

TEST_F(RevocationCatchUpTest, AnEmptyDiskAwaitsAnArchiveNodeAlthoughAnEncoderHasAnswered) {
  disk.membership.nodes = {archive, encoder, own_relay, rig};
  serve_revocations(encoder, {});
  serve_revocations(rig, {"unsigned"}, false);
  withhold_responses(archive);
  EXPECT_EQ(start_relay(400ms), std::nullopt);
  serve_revocations(archive, {"a"});
  servers[archive.name](clock.now, {}, responders.at(0));
  clock.advance_by(100ms);
  EXPECT_EQ(initial_ids, TicketIds{"a"});
}

TEST_F(RevocationCatchUpTest, AnEmptyDiskTakesARigsListAlthoughARebuiltStoreHasAnswered) {
  TaskGroup tasks;
  tasks.start_task(service.keep_node_registered(rig));
  clock.machines = {&service};
  clock.advance_by(2s);
  servers["control"] = [&](TimePoint, HttpRequest request, HttpResponder responder) {
    service.handle_request(std::move(request), std::move(responder));
  };
  serve_revocations(rig, {"a"});
  EXPECT_EQ(start_relay(100ms), TicketIds{"a"});
}

TEST_F(RevocationCatchUpTest, SilentArchiveNodesAndRigsAddNoSecondTimeout) {
  disk.membership.nodes = {archive, encoder, own_relay, rig};
  for (const NodeRecord& node : {archive, encoder, rig}) withhold_responses(node);
  EXPECT_EQ(start_relay(850ms), TicketIds());
}

TEST_F(RevocationCatchUpTest, AnIntactDiskAsksNoArchiveNodeOrRig) {
  disk = {.revision = 1, .membership = {.nodes = {archive, encoder, own_relay, rig}}};
  serve_revocations(encoder, {"a"});
  for (const NodeRecord& node : {archive, rig}) withhold_responses(node);
  EXPECT_EQ(start_relay(300ms), TicketIds{"a"});
  EXPECT_TRUE(responders.empty());
}

}  // namespace
}  // namespace voxcast::testing_services
