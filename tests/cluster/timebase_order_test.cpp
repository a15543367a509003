#include "cluster/timebase_order.h"

#include <map>

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(TimebaseOrder, ListsTheNodesWhoseFirstSourceIsTheEncoder) {
  Membership membership;
  for (const auto& [role, count] : {std::pair(Role::Encoder, 10), std::pair(Role::Rig, 12),
                                    std::pair(Role::Archive, 3), std::pair(Role::Relay, 200)}) {
    for (int index = 0; index < count; ++index)
      membership.nodes.push_back({std::string(get_role_name(role)) + std::to_string(index), role});
  }
  const std::vector<const NodeRecord*> nodes = rank_timebase_nodes(membership);
  std::map<NodeName, std::vector<NodeName>> children;
  for (std::size_t index = 10 + 12; index < nodes.size(); ++index)
    children[nodes[order_timebase_sources(nodes, index).front()]->name].push_back(
        nodes[index]->name);
  for (const NodeRecord* encoder : std::span(nodes).first(10))
    EXPECT_EQ(list_timebase_children(membership, encoder->name), children[encoder->name]);
}

}  // namespace
}  // namespace voxcast
