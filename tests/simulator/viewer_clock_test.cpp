// Checks a ViewerClock against the cluster's true time, with the samples of production relays.
#include "client/viewer_clock.h"

#include "relay/relay_cluster_fixture.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

struct ClockedViewer : TestViewer {
  using TestViewer::TestViewer;
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override {
    TestViewer::handle_message(now, connection, message);
    if (const auto pong = parse_message<ClockPong>(message))
      clock.add_sample(now, connection, pong->clock);
    if (const auto update = parse_message<ClockErrorUpdate>(message); update && !drops_updates)
      clock.set_relay_error(connection, update->error_bound);
  }

  ViewerClock clock;
  bool drops_updates = false;
};

class ViewerClockTest : public RelayClusterFixture {
 protected:
  // Steps relay-0, and through it the encoder, by 150 ms while the viewer's downlink takes 420 ms.
  // Returns the viewer's upper bound minus the cluster's time, 3 s later.
  double measure_margin_after_step_ms(bool is_standby, bool drops_updates) {
    start_cluster(1, 1);
    add_viewer("relay-0");
    ClockedViewer& viewer =
        viewer_.emplace(network.add_host({"viewer", Role::Viewer, "near"}), "relay-0");
    viewer.drops_updates = drops_updates;
    network.run_for(3ms);
    EXPECT_FALSE(
        is_refusal(request_join(viewer, {.is_standby = is_standby, .ticket = issue_ticket()})));
    network.run_for(3s);
    network.get_delay = [](const NodeRecord&, const NodeRecord& destination) {
      return destination.name == "viewer" ? 420ms : 1ms;
    };
    network.run_for(2s);

    const ClusterTime step_time = get_cluster_time() + 150ms;
    connect_peer("relay-0", Role::Archive)
        .send_message(TimebaseRequest{{}, {.is_synchronized = true, .time = step_time}});
    network.run_for(3s);
    EXPECT_GE(get_cluster_time(), step_time + 2990ms);
    const TimePoint now = viewer.host.get_time();
    return to_milliseconds(viewer.clock.get_cluster_time(now) + viewer.clock.get_error_bound(now) +
                           unreported_clock_error - get_cluster_time());
  }

 private:
  std::optional<ClockedViewer> viewer_;
};

TEST_F(ViewerClockTest, BoundCoversAStepBehindASlowDownlink) {
  EXPECT_NEAR(measure_margin_after_step_ms(false, false), 10, 10);
}

TEST_F(ViewerClockTest, BoundOfAStandbyCoversAStepBehindASlowDownlink) {
  EXPECT_NEAR(measure_margin_after_step_ms(true, false), 10, 10);
}

TEST_F(ViewerClockTest, BoundCoversAStepWhoseReportIsLost) {
  const double margin_ms = measure_margin_after_step_ms(false, true);
  VOXCAST_EXPECT_FAILURE("DISPLAY-3", [&] { EXPECT_GE(margin_ms, 0); });
}

TEST_F(ViewerClockTest, CountsARiseThatArrivesFirstFromAnotherRelay) {
  ViewerClock clock;
  const TimePoint start_time(1h);
  for (const ConnectionId session : {1, 2})
    clock.add_sample(start_time + 200ms, session, {start_time, ClusterTime(1h), 0ms});
  clock.record_media(start_time + 200ms, 1, true);
  const TimePoint now = start_time + 1s;
  const Duration initial_error = clock.get_error_bound(now);
  clock.set_relay_error(2, 75ms);
  clock.record_media(now, 2, true);
  const double rise_ms = to_milliseconds(clock.get_error_bound(now) - initial_error);
  VOXCAST_EXPECT_FAILURE("DISPLAY-2", [&] { EXPECT_NEAR(rise_ms, 75, 1); });
}

// A viewer of 0.1.0 applies the last error_bound of any session to the frames of its primary.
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
  const Duration error_bound = viewer.response.value().clock.value().error_bound;
  VOXCAST_EXPECT_FAILURE("LIVE-16", [&] { EXPECT_LT(to_milliseconds(error_bound), 10); });
}

}  // namespace
}  // namespace voxcast
