#include "client/viewer_client.h"
#include "relay/access_fixture.h"
#include "rig/rig_server.h"

namespace voxcast {
namespace {

// relay-1 and encoder-1 play on, partitioned from the other nodes.
class PartitionedStageTest : public AccessFixture {
 protected:
  PartitionedStageTest() {
    start_cluster(2, 2);
    partition_nodes({"relay-1", "encoder-1"});
    viewer = &add_viewer("relay-1");
    network.run_for(3s);
    EXPECT_TRUE(is_playing(*viewer));
  }

  StageProof fetch_proof() {
    TestViewer& source = add_viewer("relay-0");
    source.send_message(StageProofRequest{});
    network.run_for(10ms);
    return source.stage_proof;
  }

  bool is_playing_after(const StageProof& proof) {
    viewer->send_message(proof);
    network.run_for(100ms);
    return is_playing(*viewer);
  }

  void start_rig() {
    auto& host =
        network.add_host({.name = "rig", .role = Role::Rig, .region = "near", .stage = "main"});
    membership.nodes.push_back(host.record);
    load_log("rig");
    attach_handler("rig", rig.emplace(host, RigServerOptions{.node_name = "rig"}));
    rig->set_membership(host.get_time(), membership);
    broadcast_membership();
  }

  TestViewer* viewer = nullptr;
  std::optional<RigServer> rig;
};

TEST_F(PartitionedStageTest, OneClientsStandbySessionCarriesEachChange) {
  auto& host = network.add_host({"client", Role::Viewer, "near"});
  ViewerClient client(host, {.relay_addresses = {{"relay-1", 1}}, .ticket = issue_ticket()});
  host.set_handler(&client);
  client.start(host.get_time());
  network.run_for(3s);
  for (const StageState state : {StageState::Hold, StageState::Live}) {
    set_stage_state(state, "relay-0");
    network.run_for(200ms);
    EXPECT_EQ(is_playing(*viewer), state == StageState::Live);
  }
}

TEST_F(PartitionedStageTest, RigCarriesAChangeFromAnotherEncoderOrFromItsMembership) {
  start_rig();
  network.run_for(1s);

  set_stage_state(StageState::Hold, "encoder-0");
  network.run_for(200ms);
  EXPECT_FALSE(is_playing(*viewer));
  set_stage_state(StageState::Live, "rig");
  network.run_for(200ms);
  EXPECT_TRUE(is_playing(*viewer));
}

TEST_F(PartitionedStageTest, RelayIgnoresAnUnsignedStaleOrSupersededProof) {
  set_stage_state(StageState::Hold, "relay-0");
  const StageProof stale_hold = fetch_proof();
  network.run_for(4s);
  EXPECT_TRUE(is_playing_after({"unsigned"}));
  EXPECT_TRUE(is_playing_after(stale_hold));

  set_stage_state(StageState::Live, "relay-0");
  const StageProof superseded_live = fetch_proof();
  set_stage_state(StageState::Hold, "relay-0");
  EXPECT_FALSE(is_playing_after(fetch_proof()));
  EXPECT_FALSE(is_playing_after(superseded_live));
}

// The author's own log has the forged command, so it uses every path to pass that on.
TEST_F(PartitionedStageTest, NeitherARelayNorARigCanAuthorAState) {
  network.heal_partitions();
  start_rig();
  network.run_for(2s);
  set_stage_state(StageState::Hold, "encoder-0");
  network.run_for(1s);

  const StageEntry forged{.id = 1,
                          .parents = get_stage_log(membership.stages[0].log).get_heads(),
                          .command = {StageState::Live, {get_cluster_time()}}};
  send_stage_command("relay-0", "main", forged, Role::Relay);
  send_stage_command("rig", "main", forged, Role::Rig);
  network.run_for(2s);
  EXPECT_FALSE(is_playing_after(fetch_proof()));
  for (const auto& [name, encoder] : encoders) {
    for (const EncoderStageStatus& status : encoder->get_status().stages)
      EXPECT_EQ(status.state.state, StageState::Hold) << name;
  }
}

TEST_F(PartitionedStageTest, ALostCommandIsSentAgain) {
  network.should_drop = [](const NodeRecord&, const NodeRecord&, ByteSpan message) {
    return get_message_type(message) == MessageType::LogPage;
  };
  set_stage_state(StageState::Hold, "relay-0");
  network.run_for(2s);
  EXPECT_TRUE(is_playing(*viewer));
  network.heal_partitions();
  network.run_for(2s);
  EXPECT_FALSE(is_playing(*viewer));
}

}  // namespace
}  // namespace voxcast
