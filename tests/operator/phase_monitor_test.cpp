#include "operator/phase_monitor.h"

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "timing/fake_timing_client.h"

namespace voxcast {
namespace {

using testing::HasSubstr;

struct PhaseMonitorTest : testing::Test {
  void poll_nodes(int poll_count = 1) {
    for (int index = 0; index < poll_count; ++index) monitor.poll_nodes(now += 1s, membership);
  }

  Membership membership{.nodes = {{.name = "encoder-1", .role = Role::Encoder},
                                  {.name = "relay-1", .role = Role::Relay}},
                        .stages = {{.name = "main"}}};
  FakeTimingClient client;
  PhaseMonitor monitor{client};
  TimePoint now;
};

TEST_F(PhaseMonitorTest, JoinsARelaysFrameWithALaterResponseOfItsEncoder) {
  const FrameId frame_id{7, ClusterTime(100s)};
  const ViewerTiming viewer{90ms, {0, frame_id.capture_time, 1, 99ms, 99ms, 99ms, 99ms, 99ms}};
  poll_nodes();
  client.send_document("relay-1", {.frames = {{.stage = "main",
                                               .frame_id = frame_id,
                                               .layer_ages = {90ms},
                                               .report_count = 3,
                                               .viewers = {viewer}}}});
  poll_nodes();
  EXPECT_THAT(monitor.describe_phases("main"), testing::IsEmpty());
  client.send_document("encoder-1",
                       {.frames = {{.stage = "main", .frame_id = frame_id, .layer_ages = {50ms}}}});
  poll_nodes();

  const nlohmann::json backbone =
      monitor.describe_phases("main").at(static_cast<int>(Phase::Backbone));
  EXPECT_EQ(backbone["name"], "backbone");
  EXPECT_EQ(backbone["p99_seconds"], 0.04);
  poll_nodes(PhaseMonitor::window_poll_count);
  EXPECT_THAT(monitor.describe_phases("main"), testing::IsEmpty());
  const std::string metrics = monitor.format_metrics();
  EXPECT_THAT(metrics, HasSubstr(R"(_bucket{phase="backbone",stage="main",le="0.03"} 0)"));
  EXPECT_THAT(metrics, HasSubstr(R"(_bucket{phase="backbone",stage="main",le="0.04"} 3)"));
  EXPECT_THAT(metrics, HasSubstr(R"(_sum{phase="backbone",stage="main"} 0.12)"));

  membership.stages.clear();
  poll_nodes();
  EXPECT_THAT(monitor.format_metrics(), testing::Not(HasSubstr("main")));
}

TEST_F(PhaseMonitorTest, PollsABoundedSampleOfRelaysThatChanges) {
  for (int index = 2; index <= 2000; ++index)
    membership.nodes.push_back({.name = "relay-" + std::to_string(index), .role = Role::Relay});
  poll_nodes(2);
  EXPECT_EQ(client.requests.size(), PhaseMonitor::max_relay_count + 1);
  now += 1min;
  poll_nodes();
  EXPECT_GT(client.requests.size(), PhaseMonitor::max_relay_count * 3 / 2);
  EXPECT_EQ(client.requests.count("encoder-1"), 1U);
}

}  // namespace
}  // namespace voxcast
