#include <gtest/gtest.h>

#include "delivery/test_session.h"

namespace voxcast {
namespace {

class ViewerSenderTest : public testing::Test, public TestSession {};

TEST_F(ViewerSenderTest, FollowsTheDeltaChainAtFullDetailWithOneFeedbackPerFrame) {
  run_for(1500ms);
  const std::size_t initial_feedback_count = uplink.sent_message_count;
  const SessionSummary summary = run_for(2s);
  EXPECT_NEAR(summary.frame_rate_hz, 30, 0.6);
  EXPECT_EQ(summary.min_layer_count, test_layer_count);
  EXPECT_LT(summary.max_age, 140ms);
  EXPECT_EQ(played_frames.back().key_unit_count, 1);
  EXPECT_LE(uplink.sent_message_count - initial_feedback_count, 62u);
  EXPECT_EQ(sender->get_status().sent_size, downlink.sent_size);
  EXPECT_EQ(sender->get_status().repair_packet_count, 0u);
  EXPECT_NEAR(sender->get_status().capacity_mbps, 50, 2);
  EXPECT_GE(received_audio.size(), 168u);
}

TEST_F(ViewerSenderTest, NeedsOneFeedbackMessageForSeveralFramesOfASlowStream) {
  sender->set_rate_limit(1.8);
  run_for(2s);
  const std::size_t initial_feedback_count = uplink.sent_message_count;
  const SessionSummary summary = run_for(2s);
  EXPECT_NEAR(summary.frame_rate_hz, 30, 0.6);
  EXPECT_GE(summary.min_layer_count, 2);
  EXPECT_LE(uplink.sent_message_count - initial_feedback_count, 21u);
  EXPECT_EQ(sender->get_status().repair_packet_count, 0u);
}

TEST(ViewerSender, UsesThreeQuartersOfASteadyLinkAndHoldsItsLevel) {
  for (const double rate_mbps : {5.0, 7.0, 9.0, 11.0, 14.0}) {
    TestSession session;
    session.downlink.rate_mbps = rate_mbps;
    session.run_for(3s);
    const std::size_t first_index = session.played_frames.size();
    const SessionSummary summary = session.run_for(2s);
    EXPECT_GT(summary.downlink_mbps, 0.75 * rate_mbps);
    EXPECT_LT(summary.downlink_mbps, 0.95 * rate_mbps);
    for (const PlayedFrame& frame : std::span(session.played_frames).subspan(first_index)) {
      ASSERT_EQ(frame.slices, session.played_frames.back().slices) << rate_mbps;
    }
  }
}

TEST(ViewerSender, BoundsTheFreezeOfARateDropAndRestoresDetailOnBothTransports) {
  for (const TransportKind kind : {TransportKind::Datagram, TransportKind::WebSocket}) {
    TestSession session({.transport_kind = kind});
    session.run_for(2s);
    session.downlink.rate_mbps = 4;
    EXPECT_LE(session.run_for(1s).max_interval, 300ms);
    EXPECT_GT(session.run_for(2s).frame_rate_hz, 29);
    EXPECT_LT(session.downlink.drain_time - session.now, 50ms);
    session.downlink.rate_mbps = 50;
    session.run_for(1s);
    EXPECT_EQ(session.run_for(1s).min_layer_count, test_layer_count);
  }
}

TEST_F(ViewerSenderTest, CutsDetailWhileALinkIsStillFading) {
  downlink.rate_mbps = 24;
  downlink.delay = uplink.delay = 35ms;
  run_for(3s);
  while (downlink.rate_mbps > 3) {
    --downlink.rate_mbps;
    run_for(10ms);
  }
  EXPECT_LE(run_for(2s).max_interval, 200ms);
}

TEST_F(ViewerSenderTest, LowersTheFrameRateOnALinkSlowerThanTheBaseLayer) {
  downlink.rate_mbps = 0.6;
  run_for(10s);
  EXPECT_GT(run_for(5s).frame_rate_hz, 15);
}

TEST(ViewerSender, ResumesFramesAfterALinkWasSlowerThanTheAudio) {
  for (const double rate_mbps : {0.02, 0.05, 0.08, 0.12}) {
    TestSession session;
    session.downlink.rate_mbps = rate_mbps;
    session.run_for(10s);
    session.downlink.rate_mbps = 50;
    session.run_for(std::max(session.downlink.drain_time - session.now, 0us) + 1s);
    EXPECT_GT(session.run_for(1s).frame_rate_hz, 27) << rate_mbps;
  }
}

TEST_F(ViewerSenderTest, DoesNotOverestimateALinkThatDeliversInBatches) {
  downlink.rate_mbps = 8;
  downlink.batch_interval = 12ms;
  run_for(4s);
  const SessionSummary summary = run_for(4s);
  EXPECT_NEAR(summary.downlink_mbps, 6.8, 0.8);
  EXPECT_GE(summary.min_layer_count, 5);
}

TEST_F(ViewerSenderTest, RepairsRandomLossWithoutLoweringDetail) {
  downlink.loss_probability = uplink.loss_probability = 0.03;
  run_for(4s);
  const SessionSummary summary = run_for(5s);
  EXPECT_GT(summary.frame_rate_hz, 29);
  EXPECT_GT(summary.mean_layer_count, test_layer_count - 0.3);
  EXPECT_GT(sender->get_status().lost_packet_count, 100u);
  EXPECT_GT(sender->get_status().repair_packet_count, 0u);
}

TEST_F(ViewerSenderTest, FeedbackOnRandomLossDoesNotQueueInASlowUplink) {
  downlink.loss_probability = 0.05;
  uplink.rate_mbps = 0.2;
  for (int second = 0; second < 8; ++second) {
    run_for(1s);
    EXPECT_LT(uplink.drain_time - now, 150ms);
  }
  EXPECT_GT(run_for(1s).frame_rate_hz, 27);
}

TEST(ViewerSender, ABaseLayerWaitsForItsDetailOnlyIfItHasTimeToSpare) {
  for (const Duration delay : {15ms, 240ms}) {
    TestSession session;
    session.downlink.delay = session.uplink.delay = delay;
    session.sender->set_frame_batching(true);
    session.run_for(6s);
    EXPECT_EQ(session.sender->get_base_layer_wait() > 0us, delay == 15ms);
  }
}

TEST_F(ViewerSenderTest, DoesNotTreatReorderingAsLoss) {
  downlink.reorder_probability = 0.1;
  run_for(2s);
  const std::uint64_t initial_repair_count = sender->get_status().repair_packet_count;
  EXPECT_EQ(run_for(2s).min_layer_count, test_layer_count);
  EXPECT_EQ(sender->get_status().repair_packet_count, initial_repair_count);
}

TEST_F(ViewerSenderTest, SendsOnlyBaseLayerAndAudioWhileFeedbackIsLost) {
  run_for(2s);
  uplink.loss_probability = 1;
  EXPECT_LT(run_for(1s).max_interval, 100ms);
  received_audio.clear();
  const SessionSummary summary = run_for(25s);
  EXPECT_GT(summary.frame_rate_hz, 29.9);
  EXPECT_LT(summary.downlink_mbps, 1);
  EXPECT_NEAR(received_audio.size(), 1250, 2);
  uplink.loss_probability = 0;
  run_for(1s);
  EXPECT_EQ(run_for(1s).min_layer_count, test_layer_count);
}

TEST(ViewerSender, SendsEveryLayerAtLowFrameRates) {
  for (const int frame_rate_hz : {1, 2, 3, 5}) {
    TestSession session;
    session.frame_stride = 30 / frame_rate_hz;
    session.run_for(10s);
    const SessionSummary summary = session.run_for(5s);
    EXPECT_NEAR(summary.frame_rate_hz, frame_rate_hz, 0.01);
    EXPECT_EQ(summary.min_layer_count, test_layer_count) << frame_rate_hz;
  }
}

TEST_F(ViewerSenderTest, RecoversFromAnOutageOfTheDownlink) {
  run_for(2s);
  downlink.loss_probability = 1;
  run_for(20s);
  downlink.loss_probability = 0;
  EXPECT_GT(run_for(1s).frame_rate_hz, 25);
  EXPECT_EQ(run_for(1s).min_layer_count, test_layer_count);
}

TEST_F(ViewerSenderTest, SettlesBelowAPolicer) {
  downlink.policer_mbps = 6;
  run_for(3s);
  const SessionSummary summary = run_for(10s);
  EXPECT_GT(summary.frame_rate_hz, 29);
  EXPECT_GT(summary.downlink_mbps, 4);
  EXPECT_LT(summary.downlink_mbps, 6.6);
  EXPECT_GT(summary.mean_layer_count, 4.8);
}

TEST_F(ViewerSenderTest, ReclaimsAThirdOfTheLinkBehindAQueueThatDoesNotDrain) {
  downlink.rate_mbps = 20;
  run_for(2s);
  for (int step = 0; step < 20; ++step) {
    downlink.delay += 10ms;
    run_for(50ms);
  }
  run_for(3s);
  EXPECT_NEAR(run_for(2s).downlink_mbps, 6.5, 1);
  downlink.delay -= 200ms;
  run_for(4s);
  EXPECT_EQ(run_for(1s).min_layer_count, test_layer_count);
}

TEST_F(ViewerSenderTest, SendsNoDetailIntoAQueueThatOutlastsFramesAndResumesWithoutFeedback) {
  run_for(2s);
  downlink.delay += max_frame_age;
  run_for(2s);
  EXPECT_LT(run_for(1s).downlink_mbps, 1);
  downlink.delay -= max_frame_age;
  uplink.loss_probability = 1;
  run_for(1s);
  EXPECT_GT(run_for(1s).frame_rate_hz, 18);
}

TEST_F(ViewerSenderTest, RestoresDetailAfterAStepInRoundTripTime) {
  run_for(2s);
  downlink.delay = uplink.delay = 90ms;
  EXPECT_GT(run_for(4s).frame_rate_hz, 27);
  EXPECT_EQ(run_for(1s).min_layer_count, test_layer_count);
}

// Half of this round trip, as clock error, would leave no time for detail.
TEST_F(ViewerSenderTest, UsesTheDeadlineOfAViewerWithASmallClockErrorOnALongPath) {
  downlink.delay = uplink.delay = 180ms;
  run_for(10s);
  const SessionSummary summary = run_for(2s);
  EXPECT_GT(summary.frame_rate_hz, 29);
  EXPECT_EQ(summary.min_layer_count, test_layer_count);
}

TEST_F(ViewerSenderTest, FollowsADecoderThatSlowsAndRecovers) {
  decode_nanoseconds_per_point = 90;
  run_for(3s);
  const Duration initial_age = played_frames.back().age;
  decode_nanoseconds_per_point *= 4;
  run_for(300ms);
  EXPECT_GE(run_for(1s).frame_rate_hz, 27);
  EXPECT_LT(run_for(3s).mean_layer_count, test_layer_count - 0.5);
  EXPECT_LT(played_frames.back().age, initial_age + 34ms);
  decode_nanoseconds_per_point /= 4;
  run_for(3s);
  EXPECT_EQ(played_frames.back().slices[test_layer_count - 1], 0xff);
}

TEST_F(ViewerSenderTest, CatchesUpWithinHalfASecondOfADecoderSlowingThreefold) {
  decode_nanoseconds_per_point = 90;
  run_for(3s);
  const Duration initial_age = played_frames.back().age;
  decode_nanoseconds_per_point *= 3;
  run_for(500ms);
  EXPECT_LT(run_for(1s).max_age, initial_age + max_playout_lateness + 40ms);
}

TEST_F(ViewerSenderTest, SendsKeyFormsIfTheDeltasDecodeTooSlowly) {
  decode_nanoseconds_per_point = 130;
  run_for(4s);
  EXPECT_EQ(played_frames.back().slices[test_layer_count - 1], 0xff);
  EXPECT_EQ(played_frames.back().key_unit_count, 36);
}

TEST_F(ViewerSenderTest, SendsKeyFormsOnTheFirstFrameOfANewStream) {
  run_for(2s);
  stream_id = 2;
  EXPECT_EQ(run_for(1s).min_layer_count, test_layer_count);
  const auto first = std::ranges::find(
      played_frames, 2u, [](const PlayedFrame& frame) { return frame.frame_id.stream_id; });
  EXPECT_EQ(first[0].key_unit_count, 36);
  EXPECT_EQ(first[1].key_unit_count, 1);
}

TEST_F(ViewerSenderTest, ResumesWithTheMissedBaseLayersAndThePreviousDetail) {
  run_for(2s);
  downlink.loss_probability = 1;
  run_for(70ms);
  downlink.loss_probability = 0;
  const std::size_t first_index = played_frames.size();
  replace_sender();
  run_for(500ms);
  const auto frames = std::span(played_frames).subspan(first_index - 1);
  for (std::size_t index = 1; index < frames.size(); ++index) {
    EXPECT_EQ(frames[index].frame_id.capture_time - frames[index - 1].frame_id.capture_time,
              test_frame_interval);
  }
  EXPECT_LE(std::ranges::count_if(
                frames,
                [](const PlayedFrame& frame) { return frame.layer_count < test_layer_count - 1; }),
            2);
}

TEST_F(ViewerSenderTest, ResumesWithoutAQueueOnALinkThatDroppedDuringTheFailover) {
  run_for(2s);
  downlink.rate_mbps = 8;
  replace_sender();
  EXPECT_LT(run_for(500ms).max_interval, 100ms);
  EXPECT_LT(downlink.drain_time - now, 50ms);
}

TEST_F(ViewerSenderTest, ResumesAViewerWithAPoseAtItsRateAndNotAtThatOfItsTopLayer) {
  downlink.rate_mbps = 6;
  head_pose = {.position = {-3.5F, 0.5F, 0.7F}, .field_of_view_rad = 0.3F};
  run_for(3s);
  const double previous_mbps = run_for(1s).downlink_mbps;
  ASSERT_EQ(played_frames.back().layer_count, test_layer_count);
  replace_sender();
  EXPECT_NEAR(run_for(100ms).downlink_mbps, previous_mbps, 2);
}

TEST_F(ViewerSenderTest, KeepsItsLevelThroughAStageSwitch) {
  run_for(2s);
  store = {};
  stream_id = 2;
  switch_channel(1);
  played_frames.clear();
  EXPECT_EQ(run_for(500ms).min_layer_count, test_layer_count);
  EXPECT_EQ(played_frames.at(0).frame_id.stream_id, 2u);
}

TEST_F(ViewerSenderTest, PlaysOnWhileOnlyBaseLayersReachTheRelay) {
  run_for(2s);
  source_layer_count = 1;
  EXPECT_LT(run_for(1s).max_interval, 90ms);
  source_layer_count = test_layer_count;
  run_for(300ms);
  EXPECT_EQ(played_frames.back().layer_count, test_layer_count);
}

// The long round trip gives the viewer a margin, and so a distant deadline.
TEST_F(ViewerSenderTest, DoesNotWaitUntilTheDeadlineForLayersThatWereOmittedUpstream) {
  downlink.delay = uplink.delay = 70ms;
  run_for(6s);
  const Duration steady_age = run_for(1s).max_age;
  for (int count = 0; count < 20; ++count) {
    source_layer_count = test_layer_count - 1;
    run_for(test_frame_interval);
    source_layer_count = test_layer_count;
    EXPECT_LE(run_for(10 * test_frame_interval).max_age, steady_age + 1ms);
  }
}

TEST_F(ViewerSenderTest, RestoresDetailWithoutAQueueIfTheLinkDroppedWhileItWasMissingUpstream) {
  run_for(3s);
  source_layer_count = 1;
  run_for(300ms);
  downlink.rate_mbps = 10;
  run_for(700ms);
  source_layer_count = test_layer_count;
  EXPECT_LT(run_for(500ms).downlink_mbps, 9);
  EXPECT_LT(downlink.drain_time - now, 50ms);
  run_for(4s);
  EXPECT_GT(run_for(1s).downlink_mbps, 7.5);
}

TEST_F(ViewerSenderTest, ObeysRateLimitsDownToTheBaseLayerAndReportsItsDemand) {
  sender->set_rate_limit(6);
  run_for(2s);
  EXPECT_NEAR(run_for(1s).downlink_mbps, 5.5, 0.5);
  EXPECT_NEAR(sender->get_status().demand_mbps, 15.5, 0.5);
  bandwidth_limit_kbps = 3000;
  run_for(500ms);
  EXPECT_NEAR(run_for(1s).downlink_mbps, 2.6, 0.4);
  sender->set_rate_limit(sender->get_status().base_layer_mbps);
  EXPECT_GT(run_for(1s).frame_rate_hz, 29);
  EXPECT_EQ(played_frames.back().layer_count, 1);
}

TEST_F(ViewerSenderTest, SkipsFramesButNoAudioBelowTheRateOfTheBaseLayer) {
  sender->set_rate_limit(0.7);
  run_for(2s);
  received_audio.clear();
  const SessionSummary summary = run_for(2s);
  EXPECT_LE(summary.downlink_mbps, 0.7);
  EXPECT_GT(summary.frame_rate_hz, 16);
  EXPECT_LT(summary.max_interval, 100ms);
  EXPECT_NEAR(received_audio.size(), 100, 3);
  EXPECT_GT(sender->get_status().skipped_frame_count, 40u);
}

TEST_F(ViewerSenderTest, SendsOnlyWhatTheViewersPointLimitAllows) {
  run_for(2s);
  max_point_count = 40'000;  // Layer 5 has 32,000 points.
  run_for(40ms);
  EXPECT_LE(std::popcount(played_frames.back().slices[6]), 2);
  run_for(1s);
  const SessionSummary summary = run_for(1s);
  EXPECT_GE(summary.min_layer_count, 6);
  EXPECT_LT(summary.downlink_mbps, 7);
}

TEST_F(ViewerSenderTest, PadsABacklogOfBaseLayersIntoOneBatchAtALayerLimitOfOne) {
  sender->set_layer_limit(1);
  run_for(1s);
  std::vector<Bytes> messages;
  CallbackTransport transport([&](Bytes message) { messages.push_back(std::move(message)); });
  make_media_sender(transport, 1, store,
                    {.layer_limit = 1, .resume_point = ResumePoint{get_cluster_time() - 160ms}})
      ->send_base_layers(now);

  CallbackTransport feedback_transport([](const Bytes&) {});
  MediaReceiver receiver(feedback_transport, 1, 0);
  std::size_t layer_count = 0;
  for (const Bytes& message : messages) {
    EXPECT_EQ(message.size() == max_downlink_message_size, &message != &messages.back());
    for (const ReceivedLayer& layer : receiver.handle_message(now, message).layers) {
      const auto& frames = store.get_frames();
      const Bytes& expected =
          frames[frames.get_end_index() - 3 + layer_count++].layers[0]->slices[0].key_payload;
      EXPECT_TRUE(std::ranges::equal(layer.units[0].payload, expected));
    }
  }
  EXPECT_EQ(layer_count, 3U);
}

TEST_F(ViewerSenderTest, NeverSendsMediaFromBeforeTheEarliestCaptureTime) {
  downlink.loss_probability = 0.1;
  run_for(1s);
  sender->set_earliest_capture_time(ClusterTime::max());
  EXPECT_EQ(run_for(1s).downlink_mbps, 0);
  played_frames.clear();
  received_audio.clear();
  const ClusterTime live_since = get_cluster_time();
  sender->set_earliest_capture_time(live_since);
  run_for(1s);
  EXPECT_GE(played_frames.at(0).frame_id.capture_time, live_since);
  ASSERT_FALSE(received_audio.empty());
  for (const AudioPacket& packet : received_audio) EXPECT_GE(packet.capture_time, live_since);
}

TEST_F(ViewerSenderTest, WithholdsFineSlicesOutsideTheViewAndSharpensAfterATurn) {
  head_pose = {.position = {0, 0.5F, 1}, .forward = {-1, 0, 0}, .field_of_view_rad = 1};
  run_for(2s);
  EXPECT_EQ(played_frames.back().slices[3], 1);
  // The slice just outside the view is near enough to count, and the farthest one hardly does.
  EXPECT_EQ(played_frames.back().slices[7] & ~0x11, 0x0e);
  EXPECT_EQ(played_frames.back().slices[6] & ~0x10, 0x0f);
  EXPECT_EQ(played_frames.back().slices[4] & ~0x10, 0x0f);
  head_pose->forward = {1, 0, 0};
  run_for(250ms);
  EXPECT_EQ(played_frames.back().slices[7] & ~0x08, 0xf0);
  EXPECT_EQ(played_frames.back().slices[4] & ~0x08, 0xf0);
  head_pose = {.position = {0, 0.5F, 30}};
  run_for(250ms);
  EXPECT_EQ(played_frames.back().layer_count, 4);
}

TEST(ViewerSender, StopsWritingToAWebSocketThatIsNotRead) {
  TestSession session({.transport_kind = TransportKind::WebSocket});
  session.run_for(1s);
  session.sender_transport.queued_size = 1 << 20;
  session.run_for(100ms);
  EXPECT_EQ(session.run_for(1s).downlink_mbps, 0);
}

TEST_F(ViewerSenderTest, KeepsFifteenFramesASecondIfTheyFitTheAllowance) {
  has_audio = false;
  sender->set_layer_limit(1);
  run_for(1s);
  const double limit_mbps = 0.7 * run_for(2s).downlink_mbps;
  sender->set_rate_limit(limit_mbps);
  run_for(1s);
  const SessionSummary summary = run_for(3s);
  EXPECT_GE(summary.frame_rate_hz, 15);
  EXPECT_LE(summary.downlink_mbps, limit_mbps);
}

// The session checks every payload. Those of blocks for one viewer come through padding, summed
// parity, and repairs after the block was recycled.
TEST(ViewerSender, AViewerWithAPoseGetsIntactPayloadsOnALossyLink) {
  TestSession session;
  session.head_pose = HeadPose{{0, 1, 2}};
  session.downlink.loss_probability = 0.04;
  session.downlink.delay = session.uplink.delay = 30ms;
  session.run_for(3s);
  const SessionSummary summary = session.run_for(4s);
  EXPECT_GT(summary.frame_rate_hz, 29);
  EXPECT_GT(summary.downlink_mbps, 8);
  EXPECT_GT(session.sender->get_status().parity_size, 0u);
  EXPECT_GT(session.sender->get_status().repair_packet_count, 0u);
}

}  // namespace
}  // namespace voxcast
