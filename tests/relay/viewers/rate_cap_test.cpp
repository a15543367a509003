#include "relay/access_fixture.h"

namespace voxcast {
namespace {

// Full detail takes about 12 Mbit/s.
class RateCapTest : public AccessFixture {
 protected:
  void SetUp() override {
    full_layer_count = 7;
    fine_layer_size = 8000;
    start_cluster(1, 2);
  }

  TestViewer& join_with_cap(std::uint32_t max_kbps) {
    const std::string ticket = issue_ticket();
    verifier.tickets[ticket].max_kbps = max_kbps;
    return join_viewer("relay-0", {.ticket = ticket});
  }
  void set_stage_cap(double max_viewer_mbps) {
    membership.stages[0].max_viewer_mbps = max_viewer_mbps;
    broadcast_membership();
  }
  double measure_mbps(const NodeName& relay = "relay-0") {
    wait_until_stable(8s);
    const std::uint64_t sent_size = relays[relay]->get_status().sessions.sent_size;
    network.run_for(2s);
    return static_cast<double>(relays[relay]->get_status().sessions.sent_size - sent_size) * 4e-6;
  }
};

TEST_F(RateCapTest, AStagesCapAppliesToViewersThatAreWatching) {
  join_with_cap(0);
  EXPECT_GT(measure_mbps(), 11);
  set_stage_cap(5);
  EXPECT_NEAR(measure_mbps(), 4, 1);
  set_stage_cap(0);
  EXPECT_GT(measure_mbps(), 11);
}

TEST_F(RateCapTest, TheLowerCapApplies) {
  join_with_cap(5000);
  set_stage_cap(9);
  EXPECT_NEAR(measure_mbps(), 4, 1);
  set_stage_cap(3);
  EXPECT_NEAR(measure_mbps(), 2, 1);
}

TEST_F(RateCapTest, TheMachinesCapLowersATicketsCapAndNeverRaisesIt) {
  join_with_cap(5000);
  machine_cap_mbps = 9;
  EXPECT_NEAR(measure_mbps(), 4, 1);
  machine_cap_mbps = 3;
  EXPECT_NEAR(measure_mbps(), 2, 1);
  machine_cap_mbps = 0;
  EXPECT_NEAR(measure_mbps(), 4, 1);
}

TEST_F(RateCapTest, TheMachinesCapAppliesToAViewerWithoutAnother) {
  join_with_cap(0);
  machine_cap_mbps = 5;
  EXPECT_NEAR(measure_mbps(), 4, 1);
}

TEST_F(RateCapTest, ATicketsCapSurvivesAFailover) {
  const std::string resume_token = join_with_cap(5000).response->resume_token;
  kill_node("relay-0");
  join_viewer("relay-1", {.resume_token = resume_token});
  EXPECT_NEAR(measure_mbps("relay-1"), 4, 1);
}

TEST_F(RateCapTest, RepairsCountTowardTheCap) {
  network.should_drop = [random = Random(1)](const NodeRecord&, const NodeRecord& destination,
                                             ByteSpan message) mutable {
    return destination.role == Role::Viewer && is_media_message(get_message_type(message)) &&
           random.draw_bernoulli(0.04);
  };
  fine_layer_size = 3000;
  join_with_cap(4000);
  EXPECT_NEAR(measure_mbps(), 3, 1);
}

TEST_F(RateCapTest, NoCapCostsABaseLayer) {
  const TestViewer& viewer = join_with_cap(1);
  EXPECT_LT(measure_mbps(), 0.3);
  EXPECT_GE(viewer.frames.size(), 60U);
  EXPECT_LT(viewer.compute_max_freeze_ms(), 50);
}

TEST_F(RateCapTest, CappedViewersDoNotOverloadARelayThatCarriesTheirRate) {
  admission.egress_mbps = 20;
  start_node("relay-0");
  set_stage_cap(3);
  network.run_for(3s);
  for (int index = 0; index < 4; ++index) join_with_cap(0);
  EXPECT_LT(measure_mbps(), 12);
  EXPECT_FALSE(relays["relay-0"]->get_status().load.is_overloaded());
}

}  // namespace
}  // namespace voxcast
