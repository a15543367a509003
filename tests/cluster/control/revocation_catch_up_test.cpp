#include "cluster/control/revocation_catch_up.h"

#include <optional>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "cluster/control/control_service.h"
#include "cluster/virtual_services.h"

namespace voxcast::testing_services {
namespace {

const NodeRecord encoder{.name = "encoder", .role = Role::Encoder, .address = {"encoder", 1}};
const NodeRecord own_relay{.name = "relay-1", .address = {"relay-1", 1}};
const NodeRecord other_relay{.name = "relay-2", .address = {"relay-2", 1}};
const Membership membership{.nodes = {encoder, own_relay, other_relay}};
using TicketIds = std::vector<std::string>;

class RevocationCatchUpTest : public testing::Test {
 protected:
  void serve_revocations(const NodeRecord& node, const TicketIds& ids) {
    servers[node.name] = [ids](TimePoint, const HttpRequest&, const HttpResponder& respond) {
      const MembershipSnapshot snapshot{.membership = {.revoked_tickets = ids}};
      respond({.body = format_membership_json(snapshot)});
    };
  }

  void withhold_responses(const NodeRecord& node) {
    servers[node.name] = [this](TimePoint, const HttpRequest&, const HttpResponder& respond) {
      responders.push_back(respond);
    };
  }

  // Returns the relay's revocations at the completion, or nullopt if that exceeds timeout.
  std::optional<TicketIds> start_relay(Duration timeout) {
    MembershipFollower follower(
        client, {{"control"}}, own_relay, {{.membership = membership}},
        {.handle_change = [] {}, .get_cluster_time = [] { return ClusterTime(100s); }});
    std::optional<TicketIds> ids;
    RevocationCatchUp catch_up(client, follower, own_relay.name,
                               [&] { ids = follower.get_membership().revoked_tickets; });
    clock.machines = {&service, &follower, &catch_up};
    clock.advance_by(timeout);
    clock.machines.clear();
    return ids;
  }

  VirtualClock clock;
  MemoryStore store{clock};
  ControlService service{store, {.store_id = "id", .membership = membership}};
  VirtualHttpClient::Servers servers;
  VirtualHttpClient client{clock, servers, Role::Relay, own_relay.name};
  std::vector<HttpResponder> responders;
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

}  // namespace
}  // namespace voxcast::testing_services
