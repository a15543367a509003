#include "delivery/sender/block_transmitter.h"

#include <gtest/gtest.h>

#include "codec/frame_units.h"
#include "delivery/test_media.h"

namespace voxcast {
namespace {

class BlockTransmitterTest : public testing::Test {
 protected:
  void add_block(std::size_t fragment_count, bool is_urgent) {
    EncodedLayer layer = *make_test_layer(1, 0, is_urgent ? 0 : 1);
    layer.slices[0].key_payload.resize(fragment_count * fragment_size - fragment_size / 2);
    store.add_layer({}, test_start_time, std::make_shared<EncodedLayer>(layer));
    BlockContent content{.frame_index = 0};
    content.add_unit(make_frame_unit(layer, 0, Form::Key));
    transmitter.add_block(content,
                          {.expiry_time = TimePoint(300ms), .repair_deadline = TimePoint(200ms)});
  }

  // Reports the last packet as received and all others as lost.
  bool report_loss(TimePoint now, std::uint32_t packet_count) {
    return transmitter.handle_feedback(now,
                                       {.arrivals = {{initial_sequence_number + packet_count - 1}},
                                        .gaps = {{initial_sequence_number, packet_count - 1}}});
  }

  std::vector<int> block_indexes;
  CallbackTransport transport{[this](const Bytes& message) {
    block_indexes.push_back(parse_media_packet(message).value().block_id - initial_block_id);
  }};
  FrameStore store;
  BlockTransmitter transmitter{transport, 1, TransportKind::Datagram, store, 0};
  Pacing slow_pacing{.rate = 100.0 * full_packet_size, .burst_packet_count = 2};
  Pacing fast_pacing{.rate = max_link_capacity};
};

TEST_F(BlockTransmitterTest, SendsUrgentBlocksAheadOfPacedOnesAndDropsExpiredOnes) {
  add_block(10, false);
  EXPECT_EQ(transmitter.send_due_packets(TimePoint(0ms), slow_pacing), TimePoint(20ms));
  add_block(2, true);
  transmitter.send_due_packets(TimePoint(1ms), slow_pacing);
  transmitter.send_due_packets(TimePoint(20ms), slow_pacing);
  EXPECT_EQ(transmitter.send_due_packets(TimePoint(301ms), slow_pacing), no_timeout);
  EXPECT_EQ(block_indexes, (std::vector{0, 0, 1, 1, 0, 0}));
}

TEST_F(BlockTransmitterTest, PacesAnUrgentBlockThatExceedsOneBurst) {
  slow_pacing.burst_packet_count = 1;
  add_block(3, true);
  EXPECT_EQ(transmitter.send_due_packets(TimePoint(0ms), slow_pacing), TimePoint(10ms));
  EXPECT_EQ(transmitter.send_due_packets(TimePoint(10ms), slow_pacing), TimePoint(20ms));
  EXPECT_EQ(block_indexes.size(), 2u);
}

TEST_F(BlockTransmitterTest, RepeatsTheBaseLayerOfASparseFrameOnce) {
  add_block(1, true);
  add_block(1, false);
  EXPECT_EQ(transmitter.send_due_packets(TimePoint(0ms), slow_pacing), TimePoint(16ms));
  for (const Duration time : {16ms, 33ms})
    transmitter.send_due_packets(TimePoint(time), slow_pacing);
  EXPECT_EQ(block_indexes, (std::vector{0, 1, 0}));
}

TEST_F(BlockTransmitterTest, DoesNotRepeatABaseLayerWithNoDetailOrMuchDetail) {
  add_block(1, true);
  for (const Duration time : {0ms, 16ms})
    transmitter.send_due_packets(TimePoint(time), slow_pacing);
  add_block(3, false);
  for (const Duration time : {17ms, 37ms})
    transmitter.send_due_packets(TimePoint(time), slow_pacing);
  EXPECT_EQ(block_indexes, (std::vector{0, 1, 1, 1}));
}

TEST_F(BlockTransmitterTest, DoesNotMeasureTheCapacityFromPacketsThatItSpaced) {
  slow_pacing = {.rate = 250.0 * full_packet_size, .burst_packet_count = 1, .forms_trains = false};
  add_block(2, true);
  for (const Duration time : {0ms, 4ms}) transmitter.send_due_packets(TimePoint(time), slow_pacing);
  EXPECT_TRUE(transmitter.handle_feedback(
      TimePoint(30ms), {.arrivals = {{initial_sequence_number, 0, 1200},
                                     {initial_sequence_number + 1, 4000, 1400}}}));
  EXPECT_EQ(transmitter.get_link().capacity, max_link_capacity);
}

TEST_F(BlockTransmitterTest, DropsOnlyUnsentLayersAboveALimit) {
  add_block(10, false);
  transmitter.drop_unsent_layers(2);
  EXPECT_EQ(transmitter.get_unsent_size(), 10 * full_packet_size);
  transmitter.drop_unsent_layers(1);
  EXPECT_EQ(transmitter.get_unsent_size(), 0u);
  EXPECT_EQ(transmitter.get_abandoned_layers().size(), 1u);
}

TEST_F(BlockTransmitterTest, DoesNotSendARepairThatWouldArriveLate) {
  add_block(4, true);
  transmitter.send_due_packets(TimePoint(0ms), fast_pacing);
  EXPECT_TRUE(report_loss(TimePoint(150ms), 4));
  transmitter.send_due_packets(TimePoint(150ms), fast_pacing);
  EXPECT_EQ(block_indexes.size(), 4u);
}

TEST_F(BlockTransmitterTest, RepairsARepeatedGapOnce) {
  add_block(4, true);
  transmitter.send_due_packets(TimePoint(0ms), fast_pacing);
  for (const Duration time : {20ms, 30ms}) {
    EXPECT_TRUE(report_loss(TimePoint(time), 4));
    transmitter.send_due_packets(TimePoint(time), fast_pacing);
  }
  EXPECT_EQ(block_indexes.size(), 7u);
}

TEST_F(BlockTransmitterTest, BoundsTheRepairsThatFeedbackCanCause) {
  add_block(50, true);
  for (int round = 0; round < 100; ++round) {
    transmitter.send_due_packets(TimePoint(1ms), fast_pacing);
    report_loss(TimePoint(1ms), static_cast<std::uint32_t>(block_indexes.size()));
  }
  EXPECT_LT(block_indexes.size(), 125u);
}

TEST_F(BlockTransmitterTest, RejectsFeedbackForUnsentPacketsOrAnotherChannel) {
  add_block(4, true);
  transmitter.send_due_packets(TimePoint(0ms), fast_pacing);
  EXPECT_FALSE(report_loss(TimePoint(20ms), 5));
  EXPECT_FALSE(transmitter.handle_feedback(TimePoint(20ms), {.channel = 1}));
}

}  // namespace
}  // namespace voxcast
