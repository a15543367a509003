#include <set>

#include <gtest/gtest.h>

#include "delivery/test_session.h"

namespace voxcast {
namespace {

class BackboneSenderTest : public testing::Test, public TestSession {
 protected:
  BackboneSenderTest() : TestSession({.mode = SenderMode::Backbone}) { downlink.rate_mbps = 1000; }

  std::ptrdiff_t count_layers(int layer_index) const {
    return std::ranges::count(received_layers, layer_index, &EncodedLayer::layer_index);
  }
};

TEST_F(BackboneSenderTest, DeliversEveryLayerOnceAndUnchangedThroughLossAndReordering) {
  downlink.delay = uplink.delay = 40ms;
  downlink.loss_probability = uplink.loss_probability = 0.05;
  downlink.reorder_probability = uplink.reorder_probability = 0.05;
  run_for(3040ms);
  source_layer_count = 0;
  has_audio = false;
  run_for(1s);
  EXPECT_EQ(received_audio.size(), 150u);
  for (int layer_index = 0; layer_index < test_layer_count; ++layer_index)
    EXPECT_EQ(count_layers(layer_index), 90);
  for (const SharedLayer& layer : received_layers) {
    const auto frame_index = (layer->frame_id.capture_time - test_start_time) / test_frame_interval;
    ASSERT_TRUE(*layer == *make_test_layer(1, static_cast<int>(frame_index), layer->layer_index));
  }
  EXPECT_EQ(sender->get_next_timeout(), no_timeout);
}

TEST_F(BackboneSenderTest, RepairsTheLastFrameBeforeThePublisherGoesIdle) {
  has_audio = false;
  downlink.loss_probability = 1;
  run_for(70ms);
  source_layer_count = 0;
  downlink.loss_probability = 0;
  run_for(500ms);
  EXPECT_EQ(std::ssize(received_layers), test_layer_count);
}

TEST(BackboneSender, SendsTheBaseAndTheLastLayerAtOnceAndMergesTheLayersBetween) {
  std::set<std::uint16_t> block_ids;
  CallbackTransport transport([&](const Bytes& message) {
    block_ids.insert(parse_media_packet(message).value().block_id);
  });
  FrameStore store;
  const auto sender = make_media_sender(transport, 1, store, {.mode = SenderMode::Backbone});
  std::vector<std::size_t> block_counts;
  for (int layer_index = 0; layer_index < test_layer_count; ++layer_index) {
    const TimePoint now(layer_index * 1ms);
    store.add_layer(now, test_start_time, make_test_layer(1, 0, layer_index));
    sender->send_pending(now);
    block_counts.push_back(block_ids.size());
  }
  EXPECT_EQ(block_counts, (std::vector<std::size_t>{1, 1, 1, 2, 2, 2, 3, 4}));
}

TEST_F(BackboneSenderTest, AppliesARaisedLayerLimitToTheNewestFrame) {
  sender->set_layer_limit(1);
  run_for(1040ms);
  EXPECT_EQ(received_layers.size(), 30u);
  source_layer_count = 0;
  sender->set_layer_limit(max_layer_count);
  run_for(100ms);
  EXPECT_EQ(count_layers(0), 30);
  EXPECT_EQ(count_layers(test_layer_count - 1), 1);
}

TEST_F(BackboneSenderTest, ResumesFromTheNewestFrameWithoutABacklog) {
  sender->set_earliest_capture_time(ClusterTime::max());
  run_for(1040ms);
  source_layer_count = 0;
  sender->set_earliest_capture_time(ClusterTime::min());
  run_for(100ms);
  ASSERT_EQ(std::ssize(received_layers), test_layer_count);
  EXPECT_EQ(received_layers[0]->frame_id.capture_time, get_test_capture_time(29));
}

TEST_F(BackboneSenderTest, OmitsTopLayersOnASlowLinkAndKeepsTheBaseFresh) {
  downlink.rate_mbps = 15;
  run_for(3s);
  received_layers.clear();
  for (int step = 0; step < 30; ++step) {
    run_for(100ms);
    EXPECT_LT(downlink.drain_time - now, 250ms);
  }
  EXPECT_NEAR(count_layers(0), 90, 6);
  EXPECT_NEAR(count_layers(3), 90, 20);
}

TEST_F(BackboneSenderTest, KeepsTheQueueOfANarrowLinkShortAndRestoresAllLayersAfterwards) {
  run_for(1s);
  for (const double rate_mbps : {20, 8, 3}) {
    downlink.rate_mbps = rate_mbps;
    run_for(3s);
    received_layers.clear();
    std::vector<Duration> delays;
    for (int step = 0; step < 1000; ++step) {
      run_for(10ms);
      delays.push_back(downlink.drain_time - now);
    }
    std::ranges::sort(delays);
    EXPECT_LT(to_milliseconds(delays[500]), 60) << rate_mbps;
    EXPECT_LT(to_milliseconds(delays[990]), 150) << rate_mbps;
    EXPECT_NEAR(count_layers(0), 300, 6);
    EXPECT_GT(count_layers(1), 200);
  }
  downlink.rate_mbps = 1000;
  run_for(4s);
  received_layers.clear();
  run_for(1s);
  EXPECT_EQ(count_layers(test_layer_count - 1), 30);
}

TEST_F(BackboneSenderTest, SendsAllLayersOnARouteThatHasBecomeLonger) {
  run_for(1s);
  downlink.delay += 80ms;
  run_for(5s);
  received_layers.clear();
  run_for(1s);
  EXPECT_EQ(count_layers(test_layer_count - 1), 30);
}

}  // namespace
}  // namespace voxcast
