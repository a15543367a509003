#include "relay/relay_cluster_fixture.h"

namespace voxcast {
namespace {

using ReusedAddressTest = RelayClusterFixture;

TEST_F(ReusedAddressTest, OneEncoderDoesNotServeAsBothPrimaryAndStandby) {
  start_cluster(3, 1);
  add_viewer("relay-0");
  const NodeName lost_name = get_ranked_name(Role::Encoder, 0);
  const NodeName successor_name = get_ranked_name(Role::Encoder, 1);
  kill_node(lost_name);
  std::ranges::find(membership.nodes, lost_name, &NodeRecord::name)->address =
      find_node(membership, successor_name)->address;
  broadcast_membership();
  network.run_for(5s);
  EXPECT_EQ(get_parent_name("relay-0"), successor_name);
  EXPECT_EQ(encoders[successor_name]->get_status().stages.at(0).subscribers.size(), 1U);
  EXPECT_EQ(encoders[get_ranked_name(Role::Encoder, 2)]->get_status().stages.size(), 1U);
}

}  // namespace
}  // namespace voxcast
