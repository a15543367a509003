// Checks the clock samples that production relays give a viewer of 0.1.0.
#include "relay/relay_cluster_fixture.h"

namespace voxcast {
namespace {

using ViewerClockTest = RelayClusterFixture;

// A viewer of 0.1.0 applies the last error_bound of any session to the frames of its primary.
// It ignores a sample in which that is negative, and rejects a message with a further field.
TEST_F(ViewerClockTest, DistantStandbyWidensNoBoundOfAnOldViewer) {
  network.get_delay = [](const NodeRecord& source, const NodeRecord& destination) {
    return source.region == destination.region ? 1ms : 200ms;
  };
  start_cluster(1, 1, 1);
  network.run_for(5s);
  TestViewer& viewer = connect_peer("relay-1");
  const JoinRequest request{.version = 3, .is_standby = true, .ticket = issue_ticket()};
  ASSERT_EQ(request_join(viewer, request), JoinResult::Standby);
  network.run_for(5s);
  ASSERT_EQ(request_join(viewer, request), JoinResult::Standby);
  EXPECT_LT(viewer.response.value().clock.value().error_bound, 0us);

  ASSERT_EQ(request_join(viewer, {.version = 3, .ticket = request.ticket}), JoinResult::Admitted);
  EXPECT_NEAR(to_milliseconds(viewer.response.value().clock.value().error_bound), 190, 10);
  EXPECT_FALSE(viewer.response.value().relay_time.value);
}

}  // namespace
}  // namespace voxcast
