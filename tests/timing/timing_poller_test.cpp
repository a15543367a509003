#include "timing/timing_poller.h"

#include <gtest/gtest.h>

#include "timing/fake_timing_client.h"

namespace voxcast {
namespace {

struct TimingPollerTest : testing::Test {
  void poll_relay() {
    poller.poll_node("relay-1", Role::Relay, {},
                     [this](TimingUpdate update) { updates.push_back(std::move(update)); });
  }
  void exchange_document(const TimingDocument& document) {
    poll_relay();
    client.send_document("relay-1", document);
  }

  FakeTimingClient client;
  TimingPoller poller{client};
  std::vector<TimingUpdate> updates;
};

TEST_F(TimingPollerTest, DeliversFramesAndContinuesAtTheLastEndTime) {
  const FrameTiming frame{"main",
                          {~StreamId{0}, ClusterTime(4s)},
                          {1ms, 2ms},
                          3,
                          4,
                          5ms,
                          6ms,
                          7ms,
                          "encoder-1",
                          8,
                          {{9ms, {10, ClusterTime(4s), 2, 11ms, 12ms, 13ms, 14ms, 15ms}}}};
  exchange_document({.end_time = ClusterTime(5s), .frames = {frame}});
  EXPECT_EQ(updates.at(0).frames, std::vector{frame});
  exchange_document({});  // A restarted node has no timebase yet.
  poll_relay();
  poll_relay();
  ASSERT_EQ(client.requests.size(), 1U);
  EXPECT_EQ(client.requests.begin()->second.first, "5000000");
}

TEST_F(TimingPollerTest, SubtractsResourceTotalsOnlyWithinOneProcess) {
  exchange_document({.resource_totals = {.duration = 10s, .user_time = 3s}});
  exchange_document({.resource_totals = {.duration = 12s, .user_time = 4s}});
  exchange_document({.resource_totals = {.duration = 1s, .user_time = 5s}});
  EXPECT_EQ(updates.at(0).resource_use, std::nullopt);
  EXPECT_EQ(updates.at(1).resource_use, (ResourceUse{.duration = 2s, .user_time = 1s}));
  EXPECT_EQ(updates.at(2).resource_use, std::nullopt);
}

TEST_F(TimingPollerTest, IgnoresFailuresAndRemovedNodes) {
  const std::string negative_duration =
      format_timing_document({.resource_totals = {.duration = -1s}});
  for (const std::string& body : {std::string("{}"), std::string("["), negative_duration}) {
    poll_relay();
    client.answer_request("relay-1", HttpResponse{.body = body});
  }
  poll_relay();
  client.answer_request("relay-1", make_error(ErrorCode::Timeout, "no response"));
  poll_relay();
  poller.remove_nodes_if([](const NodeName&) { return true; });
  client.send_document("relay-1", {});
  EXPECT_TRUE(updates.empty());
  exchange_document({});
  EXPECT_EQ(updates.size(), 1U);
}

}  // namespace
}  // namespace voxcast
