#include "operator/command_confirmation.h"

#include <gtest/gtest.h>

#include "cluster/virtual_services.h"
#include "control/membership_follower.h"

namespace voxcast::testing_services {
namespace {

// In their source order, relay N is the parent of the relays 4N + 2 to 4N + 5.
class CommandConfirmationTest : public testing::Test {
 protected:
  CommandConfirmationTest() {
    clock.machines = {&timer};
    for (int index = 0; index < 1000; ++index) {
      const NodeName name = "relay-" + std::to_string(index);
      relays.push_back({.name = name, .address = {name}});
    }
    std::ranges::sort(relays, {},
                      [](const NodeRecord& node) { return compute_source_order({}, node); });
    for (std::size_t index = 0; index < relays.size(); ++index) {
      servers[relays[index].name] = [=, this](TimePoint, const HttpRequest&,
                                              const HttpResponder& respond) {
        ++request_count;
        if (index == pending_index)
          return respond(make_http_response(make_error(ErrorCode::NotFound, "")));
        std::vector<NodeName> names;
        add_subtree(index, names);
        respond({.body = serialize_fields(names)});
      };
    }
  }

  void add_subtree(std::size_t index, std::vector<NodeName>& names) const {
    if (index >= relays.size() || index == pending_index || !servers.contains(relays[index].name))
      return;
    names.push_back(relays[index].name);
    for (std::size_t offset = 2; offset < 6; ++offset) add_subtree(4 * index + offset, names);
  }

  Confirmation confirm_within(Duration duration) {
    std::optional<Confirmation> confirmation;
    tasks.start_task(confirm_command(client, timer, membership, relays, {1, 1}),
                     [&](Confirmation result) { confirmation = std::move(result); });
    clock.advance_by(duration);
    return confirmation.value();
  }

  VirtualClock clock;
  TaskTimer timer;
  VirtualHttpClient::Servers servers;
  VirtualHttpClient client{clock, servers, Role::Operator, "operator"};
  Membership membership;
  std::vector<NodeRecord> relays;
  std::size_t pending_index = SIZE_MAX;
  int request_count = 0;
  TaskGroup tasks;
};

TEST_F(CommandConfirmationTest, AsksOnlyTheRoots) {
  const Confirmation confirmation = confirm_within(20ms);
  EXPECT_TRUE(confirmation.unreachable_nodes.empty() && confirmation.pending_nodes.empty());
  EXPECT_EQ(request_count, 2);
}

TEST_F(CommandConfirmationTest, ReportsADeadRootAndAPendingRelayButNoneBelowThem) {
  servers.erase(relays[0].name);
  pending_index = 7;
  const Confirmation confirmation = confirm_within(3s);
  EXPECT_EQ(confirmation.unreachable_nodes, std::vector{relays[0]});
  EXPECT_EQ(confirmation.pending_nodes, std::vector{relays[7]});
  EXPECT_LE(request_count, 40);
}

}  // namespace
}  // namespace voxcast::testing_services
