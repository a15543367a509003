#include "node/status_group.h"

#include <gtest/gtest.h>

#include "cluster/virtual_services.h"

namespace voxcast::testing_services {
namespace {

class StatusGroupTest : public testing::Test {
 protected:
  StatusGroupTest() {
    clock.machines = {&timer};
    for (int index = 0; index < 200; ++index) {
      const NodeName name = "node-" + std::to_string(index);
      nodes.push_back(
          {name, index < 197 ? Role::Relay : Role::Encoder, index % 2 ? "a" : "b", {name}});
      servers[name] = [=, this](TimePoint, const HttpRequest& request, HttpResponder respond) {
        operator_request_count += request.peer_role == Role::Operator;
        if (request.target != group_status_route) return respond({.body = name});
        tasks.start_task(
            serve_group_status(relay_client, timer, request.body),
            [=](Result<std::string> body) { respond(make_http_response(std::move(body))); });
      };
    }
  }

  // Returns the nodes without their own status.
  std::vector<NodeName> list_unreachable_nodes() {
    std::vector<Result<std::string>> statuses;
    tasks.start_task(fetch_statuses(operator_client, timer, nodes, 1500ms),
                     [&](auto result) { statuses = std::move(result); });
    clock.advance_by(3100ms);
    std::vector<NodeName> names;
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      if (!statuses.at(index) || *statuses[index] != nodes[index].name)
        names.push_back(nodes[index].name);
    }
    return names;
  }

  VirtualClock clock;
  TaskTimer timer;
  VirtualHttpClient::Servers servers;
  VirtualHttpClient operator_client{clock, servers, Role::Operator, "operator"};
  VirtualHttpClient relay_client{clock, servers, Role::Relay, "relay"};
  std::vector<NodeRecord> nodes;
  int operator_request_count = 0;
  TaskGroup tasks;
};

TEST_F(StatusGroupTest, TheOperatorAsksOneRelayOfEachGroup) {
  EXPECT_TRUE(list_unreachable_nodes().empty());
  EXPECT_EQ(operator_request_count, 8 + 3);
}

TEST_F(StatusGroupTest, ADeadRelayCostsNoOtherRelaysStatus) {
  const std::vector<NodeName> dead_names = {"node-0", "node-5", "node-199"};
  for (const NodeName& name : dead_names) servers.erase(name);
  EXPECT_EQ(list_unreachable_nodes(), dead_names);
}

}  // namespace
}  // namespace voxcast::testing_services
