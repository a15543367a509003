#include "delivery/sender/parity_policy.h"

#include <gtest/gtest.h>

#include "delivery/test_session.h"

namespace voxcast {
namespace {

constexpr LinkState test_link{.min_round_trip_time = 60ms};

// Returns a policy that has seen one gap of gap_length in every period packets.
ParityPolicy make_policy(int gap_length, int period, const LinkState& link = test_link) {
  ParityPolicy policy;
  for (int index = 0; index < 200; ++index) {
    policy.add_packets(period);
    policy.add_gap(gap_length, link);
  }
  return policy;
}

// Returns the fraction of blocks that a two-state Gilbert channel leaves unrecoverable.
double measure_failures(double loss, double gap_length, std::uint32_t fragment_count,
                        std::uint32_t row_count) {
  constexpr int block_count = 20'000;
  Random random(1);
  int failure_count = 0;
  bool is_lost = false;
  for (int block_index = 0; block_index < block_count; ++block_index) {
    std::uint32_t lost_count = 0;
    for (std::uint32_t index = 0; index < fragment_count + row_count; ++index) {
      is_lost =
          random.draw_bernoulli(is_lost ? 1 - 1 / gap_length : loss / (1 - loss) / gap_length);
      lost_count += is_lost ? 1 : 0;
    }
    failure_count += lost_count > row_count ? 1 : 0;
  }
  return static_cast<double>(failure_count) / block_count;
}

TEST(ParityPolicy, ChoosesEnoughRowsForAChannelAndLessThanTwiceThat) {
  for (const int gap_length : {1, 3}) {
    for (const std::uint32_t fragment_count : {10, 100}) {
      const std::uint32_t row_count =
          make_policy(gap_length, 40 * gap_length).choose_row_count(fragment_count, 0ms, test_link);
      EXPECT_LT(measure_failures(0.025, gap_length, fragment_count, row_count), 0.004);
      EXPECT_GT(measure_failures(0.025, gap_length, fragment_count, row_count / 2), 0.004);
    }
  }
}

TEST(ParityPolicy, ReliesOnTheRetransmissionsThatFitTheLifetime) {
  ParityPolicy policy = make_policy(1, 30);
  const std::uint32_t row_count = policy.choose_row_count(50, 100ms, test_link);
  EXPECT_LT(policy.choose_row_count(50, 150ms, test_link), row_count);
  EXPECT_EQ(policy.choose_row_count(50, 350ms, test_link), 0u);
  policy.set_options({.max_repair_delay = 40ms});
  EXPECT_EQ(policy.choose_row_count(50, 350ms, test_link), row_count);
  EXPECT_EQ(make_policy(2, 2000).choose_row_count(100, 150ms, test_link), 0u);
}

TEST(ParityPolicy, KeepsThePacketLimitOverAllGroups) {
  ParityPolicy policy = make_policy(1, 20);
  policy.set_options({.max_packet_count = 7});
  EXPECT_EQ(policy.choose_row_count(100, 0ms, test_link), 7u);
  EXPECT_EQ(policy.choose_row_count(300, 0ms, test_link), 2u);
}

TEST(ParityPolicy, IgnoresOutagesAndCongestiveLoss) {
  for (const ParityPolicy& policy :
       {make_policy(100, 2000), make_policy(1, 4), make_policy(1, 30, {.standing_delay = 80ms})})
    EXPECT_EQ(policy.choose_row_count(50, 0ms, test_link), 0u);
}

TEST(ParityPolicy, ExpectsLongBurstsOnlyOnABurstyPath) {
  // 0.025 * (5 / 6)^17 is just above 0.001.
  EXPECT_NEAR(make_policy(6, 240).get_max_burst_length(), 17, 1);
  EXPECT_EQ(make_policy(1, 40).get_max_burst_length(), 0);
  EXPECT_EQ(ParityPolicy().get_max_burst_length(), 0);
}

TEST(Parity, RepairsALongBackboneWithoutRetransmissionsAndEndsWithTheLoss) {
  TestSession session({.mode = SenderMode::Backbone});
  session.downlink.rate_mbps = 1000;
  session.downlink.delay = session.uplink.delay = 100ms;
  const double clean_mbps = session.run_for(2s).downlink_mbps;
  session.downlink.loss_probability = 0.03;
  session.run_for(1s);
  const MediaSenderStatus initial_status = session.sender->get_status();
  session.received_layers.clear();
  EXPECT_LT(session.run_for(2s).downlink_mbps, 1.2 * clean_mbps);
  EXPECT_EQ(std::ssize(session.received_layers), 60 * test_layer_count);
  const MediaSenderStatus status = session.sender->get_status();
  EXPECT_LT(10 * (status.repair_packet_count - initial_status.repair_packet_count),
            status.lost_packet_count - initial_status.lost_packet_count);
  session.downlink.loss_probability = 0;
  session.run_for(6s);
  const std::uint64_t parity_size = session.sender->get_status().parity_size;
  session.run_for(1s);
  EXPECT_EQ(session.sender->get_status().parity_size, parity_size);
}

TEST(ParityPolicy, CoversRareLossOnlyWhereARetransmissionIsTooLate) {
  ParityPolicy policy;
  policy.set_options({.max_repair_delay = 40ms, .covers_rare_loss = true});
  const auto choose_row_count = [&](Duration round_trip_time) {
    LinkState link;
    link.min_round_trip_time = round_trip_time;
    return policy.choose_row_count(20, 500ms, link);
  };
  policy.add_packets(20'000);
  EXPECT_EQ(choose_row_count(280ms), 0U);
  policy.add_gap(1, {});
  policy.add_packets(100'000);
  EXPECT_EQ(choose_row_count(280ms), 1U);
  EXPECT_EQ(choose_row_count(10ms), 0U);
  policy.add_packets(100'000);
  EXPECT_EQ(choose_row_count(280ms), 0U);
}

TEST(Parity, LossBurstsDoNotMultiplyThePacketsOfABaseOnlySubscription) {
  TestSession session({.mode = SenderMode::Backbone});
  session.downlink.rate_mbps = 1000;
  const auto count_base_only_packets = [&] {
    session.sender->set_layer_limit(1);
    session.run_for(200ms);
    const std::size_t initial_count = session.downlink.sent_message_count;
    session.run_for(500ms);
    session.sender->set_layer_limit(max_layer_count);
    return session.downlink.sent_message_count - initial_count;
  };
  const std::size_t clean_count = count_base_only_packets();
  // The end of each frame is lost, as in a full socket buffer.
  session.downlink.policer_mbps = 0.9 * session.run_for(1s).downlink_mbps;
  session.run_for(1s);
  session.downlink.policer_mbps = VirtualLink::unlimited_mbps;
  const std::size_t count = count_base_only_packets();
  EXPECT_GT(count, clean_count + 10);
  EXPECT_LE(count, 4 * clean_count);
}

class ViewerParityTest : public testing::Test, public TestSession {
 protected:
  ViewerParityTest() {
    downlink.delay = uplink.delay = 100ms;
    downlink.loss_probability = 0.03;
  }
};

TEST_F(ViewerParityTest, KeepsFramesWholeWhereARetransmissionIsLate) {
  run_for(6s);
  const SessionSummary summary = run_for(3s);
  EXPECT_GT(summary.frame_rate_hz, 29.5);
  EXPECT_GT(summary.mean_layer_count, test_layer_count - 0.3);
}

TEST_F(ViewerParityTest, FitsTheBudget) {
  bandwidth_limit_kbps = 8000;
  run_for(6s);
  const std::uint64_t initial_size = sender->get_status().parity_size;
  EXPECT_LT(run_for(3s).downlink_mbps, 8.4);
  EXPECT_GT(sender->get_status().parity_size - initial_size, 3 * to_bytes_per_second(1));
}

TEST_F(ViewerParityTest, AudioSurvivesALostFrameAndIsYieldedOnce) {
  run_for(4s);
  downlink.loss_probability = 0;
  run_for(200ms);
  received_audio.clear();
  uplink.loss_probability = 1;  // Prevents retransmissions.
  downlink.loss_probability = 1;
  run_for(test_frame_interval + 10ms);
  downlink.loss_probability = 0;
  run_for(300ms);
  std::ranges::sort(received_audio, {}, &AudioPacket::capture_time);
  ASSERT_GT(received_audio.size(), 14u);
  for (std::size_t index = 1; index < received_audio.size(); ++index) {
    EXPECT_EQ(received_audio[index].capture_time - received_audio[index - 1].capture_time,
              audio_packet_duration);
  }
}

TEST_F(ViewerParityTest, RepeatsNoAudioFromBeforeTheEarliestCaptureTime) {
  run_for(4s);
  sender->set_earliest_capture_time(ClusterTime::max());
  run_for(500ms);
  received_audio.clear();
  const ClusterTime earliest_time = get_cluster_time();
  sender->set_earliest_capture_time(earliest_time);
  run_for(500ms);
  ASSERT_FALSE(received_audio.empty());
  for (const AudioPacket& packet : received_audio) EXPECT_GE(packet.capture_time, earliest_time);
}

TEST_F(ViewerParityTest, IsNotSentByARelayThatLimitsTheViewer) {
  sender->set_rate_limit(1.4);
  run_for(4s);
  EXPECT_EQ(sender->get_status().parity_size, 0u);
}

}  // namespace
}  // namespace voxcast
