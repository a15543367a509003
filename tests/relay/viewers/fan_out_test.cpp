#include "relay/viewers/fan_out.h"

#include <gtest/gtest.h>

#include <set>
#include <utility>

#include "delivery/media_receiver.h"

namespace voxcast {
namespace {

struct QueuedTransport : Transport {
  ConnectionId open_connection(TimePoint, const Address&, TransportKind, Role) override {
    return 0;
  }
  void send_message(ConnectionId, std::span<const ByteSpan> parts) override {
    messages.emplace_back(parts.front().begin(), parts.front().end());
  }
  void close_connection(ConnectionId) override {}
  std::size_t get_queued_size(ConnectionId) const override { return 0; }

  std::vector<Bytes> messages;
};

TEST(FanOut, ReturnsBetweenBatchesOfBaseLayersAndServesEveryStreamOnce) {
  constexpr std::size_t stream_count = 500;
  QueuedTransport transport;
  FanOut fan_out(transport);
  for (ConnectionId connection = 1; connection <= stream_count; ++connection)
    fan_out.start_stream(connection, 1, {});
  TimePoint now(1s);
  const auto add_frame = [&] {
    now += 33ms;
    const ClusterTime capture_time(now.time_since_epoch());
    const EncodedLayer layer{.frame_id = {1, capture_time},
                             .layer_count = 1,
                             .full_layer_count = 1,
                             .slices = {{.key_payload = Bytes(200), .point_count = 100}}};
    fan_out.add_layer(now, capture_time, {1, std::make_shared<EncodedLayer>(layer)});
  };
  const auto finish_pass = [&] {
    while (fan_out.get_next_timeout() <= now) fan_out.handle_timeout(now);
  };
  add_frame();
  finish_pass();
  ASSERT_EQ(std::exchange(transport.messages, {}).size(), stream_count);
  add_frame();
  fan_out.handle_timeout(now);
  EXPECT_GT(transport.messages.size(), 0U);
  EXPECT_LT(transport.messages.size(), stream_count / 4);
  add_frame();
  finish_pass();
  EXPECT_EQ(transport.messages.size(), 2 * stream_count);
}

// One stream with frame batching, on a link without delay. A frame has two layers and 19 packets.
class FrameBatchingTest : public testing::Test {
 protected:
  static constexpr Duration frame_interval = 33ms;
  static constexpr Duration never = 1h;
  static constexpr ConnectionId connection = 1;
  static constexpr StageId stage_id = 1;

  void SetUp() override {
    sender.set_frame_batching(true);
    run_frames(150, 10ms);
  }

  // Each frame's detail reaches the relay detail_delay after its base layer.
  void run_frames(int frame_count, Duration detail_delay, std::uint8_t layer_count = 2) {
    block_ids.clear();
    layer_ages = {};
    for (int index = 0; index < frame_count; ++index) {
      const Duration capture_time = now;
      add_layer(capture_time, 0, layer_count);
      for (; now < capture_time + frame_interval; now += 1ms) {
        if (now == capture_time + detail_delay) add_layer(capture_time, 1, layer_count);
        exchange_messages();
      }
    }
  }

  void add_layer(Duration capture_time, std::uint8_t layer_index, std::uint8_t layer_count) {
    const EncodedLayer layer{
        .frame_id = {1, ClusterTime(capture_time)},
        .layer_index = layer_index,
        .layer_count = layer_count,
        .full_layer_count = 2,
        .slices = {{.key_payload = Bytes(layer_index == 0 ? 2000 : 18'000), .point_count = 100}}};
    fan_out.add_layer(TimePoint(now), ClusterTime(now),
                      {stage_id, std::make_shared<EncodedLayer>(layer)});
  }

  void exchange_messages() {
    const TimePoint time(now);
    if (fan_out.get_next_timeout() <= time) fan_out.handle_timeout(time);
    for (const Bytes& message : std::exchange(downlink.messages, {})) {
      block_ids.insert(parse_media_packet(message).value().block_id);
      for (const ReceivedLayer& layer : receiver.handle_message(time, message).layers) {
        layer_ages.at(layer.layer_index).push_back(ClusterTime(now) - layer.frame_id.capture_time);
      }
    }
    receiver.handle_timeout(time);
    for (const Bytes& message : std::exchange(uplink.messages, {})) {
      if (has_uplink) fan_out.handle_feedback(time, connection, message);
    }
  }

  Duration now = 1s;
  QueuedTransport downlink, uplink;
  FanOut fan_out{downlink};
  MediaSender& sender = fan_out.start_stream(connection, stage_id, {});
  MediaReceiver receiver{uplink, connection, 0};
  bool has_uplink = true;
  std::set<std::uint16_t> block_ids;
  std::array<std::vector<Duration>, 2> layer_ages;  // At the receiver, by layer index.
};

TEST_F(FrameBatchingTest, SendsOneBlockAsSoonAsTheDetailArrives) {
  run_frames(10, 20ms);
  EXPECT_EQ(block_ids.size(), 10U);
  EXPECT_EQ(layer_ages[1], std::vector<Duration>(10, 20ms));

  sender.set_frame_batching(false);
  run_frames(1, 20ms);
  run_frames(10, 20ms);
  EXPECT_EQ(block_ids.size(), 20U);
  EXPECT_EQ(layer_ages[0], std::vector<Duration>(10, 0ms));
}

TEST_F(FrameBatchingTest, BaseLayerWaitsAtMostOneFrameIntervalForMissingDetail) {
  run_frames(20, never);
  ASSERT_EQ(layer_ages[0].size(), 20U);
  EXPECT_LE(std::ranges::max(layer_ages[0]), frame_interval);
  EXPECT_EQ(layer_ages[0].back(), 0ms);
}

TEST_F(FrameBatchingTest, BaseLayerOfAFrameWithoutDetailDoesNotWait) {
  run_frames(2, never, 1);
  EXPECT_EQ(layer_ages[0], std::vector<Duration>(2, 0ms));
}

TEST_F(FrameBatchingTest, EndsWhenFeedbackIsOverdue) {
  has_uplink = false;
  run_frames(4, 20ms);
  EXPECT_EQ(layer_ages[0].front(), 20ms);
  EXPECT_EQ(layer_ages[0].back(), 0ms);
}

TEST(FanOut, PacingSpreadsTheStreamsOfAFrameOverItsInterval) {
  QueuedTransport downlink;
  FanOut fan_out(downlink);
  for (ConnectionId connection = 1; connection <= 30; ++connection)
    fan_out.start_stream(connection, 1, {});
  fan_out.set_paced(true);
  const EncodedLayer layer{.frame_id = {1, ClusterTime()},
                           .layer_count = 1,
                           .full_layer_count = 1,
                           .slices = {{.key_payload = Bytes(500), .point_count = 100}}};
  fan_out.add_layer(TimePoint(), ClusterTime(), {1, std::make_shared<EncodedLayer>(layer)});
  for (TimePoint now; now < TimePoint(30ms); now += 1ms) {
    while (fan_out.get_next_timeout() <= now) fan_out.handle_timeout(now);
    ASSERT_EQ(std::exchange(downlink.messages, {}).size(), 1U);
  }
}

}  // namespace
}  // namespace voxcast
