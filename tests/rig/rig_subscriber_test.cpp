#include "rig/rig_subscriber.h"

#include "cluster/virtual_network.h"
#include "rig/rig_messages.h"
#include "rig/rig_server.h"

namespace voxcast {
namespace {

RigImage make_row_image() {
  RigImage image{.calibration = {.width = 100, .height = 1}};
  for (int column = 0; column < 100; ++column) image.append_sample(column, 0, 1000, {});
  return image;
}

class RowImageSource : public ImageSource {
  Result<RigImage> read_image(ClusterTime) override { return make_row_image(); }
};

class SwitchedAudioSource : public AudioSource {
 public:
  bool read_block(ClusterTime, AudioBlock& output) override {
    output.fill(0.5F);
    block_count += has_signal;
    return has_signal;
  }

  Status get_read_status() const override { return status; }

  Status status;
  bool has_signal = false;
  std::size_t block_count = 0;
};

// The part of an encoder that faces the rigs.
class SubscriberNode : public ConnectionHandler {
 public:
  explicit SubscriberNode(Transport& transport)
      : timebase(transport, "encoder", {.wall_clock_offset = 1'800'000'000s}),
        subscriber(
            transport, timebase,
            {.stage = "main",
             .handle_frame = [this](TimePoint,
                                    const CapturedFrame& frame) { frames.push_back(frame); },
             .handle_audio = [this](TimePoint,
                                    const AudioPacket& packet) { packets.push_back(packet); }}) {}

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override {
    if (!subscriber.handle_connected(now, connection, peer))
      timebase.handle_connected(now, connection, peer);
  }
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override {
    if (!subscriber.handle_message(now, connection, message))
      timebase.handle_message(now, connection, message);
  }
  void handle_closed(TimePoint now, ConnectionId connection, const Error&) override {
    if (!subscriber.handle_closed(now, connection)) timebase.handle_closed(now, connection);
  }
  void handle_timeout(TimePoint now) override {
    timebase.handle_timeout(now);
    subscriber.handle_timeout(now);
  }
  TimePoint get_next_timeout() const override {
    return std::min(timebase.get_next_timeout(), subscriber.get_next_timeout());
  }

  Timebase timebase;
  RigSubscriber subscriber;
  std::vector<CapturedFrame> frames;
  std::vector<AudioPacket> packets;
};

class RigSubscriberTest : public testing::Test {
 protected:
  void SetUp() override {
    encoder_host_.set_handler(&encoder_);
    encoder_.timebase.set_membership(encoder_host_.get_time(), membership_);
    encoder_.subscriber.set_membership(encoder_host_.get_time(), membership_);
    rig_host_.clock_offset = 77s;
    start_rig({.image_source = std::make_shared<RowImageSource>()});
    network_.run_for(5s);
  }

  void start_rig(RigServerOptions options) {
    options.node_name = "rig";
    rig_host_.set_handler(&rig_.emplace(rig_host_, options));
    rig_->set_membership(rig_host_.get_time(), membership_);
  }

  std::size_t count_frames_during(Duration duration) {
    encoder_.frames.clear();
    network_.run_for(duration);
    return encoder_.frames.size();
  }

  RigStatus get_rig_status() const { return encoder_.subscriber.get_status().at(0); }
  ClusterTime get_cluster_time() const {
    return encoder_.timebase.get_cluster_time(encoder_host_.get_time());
  }

  VirtualNetwork network_;
  VirtualNetwork::Host& encoder_host_ =
      network_.add_host({.name = "encoder", .role = Role::Encoder});
  VirtualNetwork::Host& rig_host_ =
      network_.add_host({.name = "rig", .role = Role::Rig, .stage = "main"});
  Membership membership_{{encoder_host_.record, rig_host_.record}, {{.name = "main"}}};
  SubscriberNode encoder_{encoder_host_};
  std::optional<RigServer> rig_;
};

TEST_F(RigSubscriberTest, ReceivesFramesAtTheStagesRate) {
  EXPECT_EQ(count_frames_during(2s), 60U);
  EXPECT_EQ(get_rig_status().health, RigHealth::Healthy);
}

TEST_F(RigSubscriberTest, RigAppliesACorrectionAndGetsItBackAfterLosingItsDisk) {
  RigCorrection correction{.is_misaligned = true, .version = 1};
  correction.geometry[pose_parameter_count] = 0.005F;
  encoder_.subscriber.propose_corrections(encoder_host_.get_time(), {{"rig", correction}});
  for (int run = 0; run < 2; ++run) {
    ASSERT_GT(count_frames_during(5s), 0U);
    EXPECT_EQ(get_rig_status().health, RigHealth::Misaligned);
    EXPECT_EQ(encoder_.frames.back().images[0].depths[0], 1005);
    EXPECT_EQ(encoder_.frames.back().calibrations[0].correction, correction);
    start_rig({.image_source = std::make_shared<RowImageSource>()});
  }
}

// Three further rigs capture at the stage's frame times, and "rig" at other times.
class CameraTimingTest : public RigSubscriberTest {
 protected:
  void run_camera(double frame_rate_hz, Duration offset) {
    for (const char* name : {"rig-a", "rig-b", "rig-c"}) {
      if (others_.contains(name)) continue;
      VirtualNetwork::Host& host =
          network_.add_host({.name = name, .role = Role::Rig, .stage = "main"});
      membership_.nodes.push_back(host.record);
      RigServer& server =
          others_
              .try_emplace(name, host,
                           RigServerOptions{.node_name = name,
                                            .image_source = std::make_shared<RowImageSource>()})
              .first->second;
      host.set_handler(&server);
      server.set_membership(host.get_time(), membership_);
    }
    for (NodeRecord& node : membership_.nodes) node.has_images = node.role == Role::Rig;
    encoder_.timebase.set_membership(encoder_host_.get_time(), membership_);
    encoder_.subscriber.set_membership(encoder_host_.get_time(), membership_);
    start_rig({});
    network_.run_for(6s - get_cluster_time().time_since_epoch() % 1s + offset);
    for (int index = 0; index < 5 * frame_rate_hz; ++index) {
      if (index == 3 * frame_rate_hz) encoder_.frames.clear();
      rig_->publish_image(rig_host_.get_time(), rig_host_.get_time(), make_row_image());
      network_.run_for(from_seconds(1 / frame_rate_hz));
    }
  }

  std::map<NodeName, RigServer> others_;
};

TEST_F(CameraTimingTest, ReportsASlowCameraAndOmitsItFromEveryFrame) {
  for (const double frame_rate_hz : {25, 15, 5}) {
    run_camera(frame_rate_hz, 0ms);
    EXPECT_EQ(get_rig_status().health, RigHealth::Slow) << frame_rate_hz;
    EXPECT_NEAR(encoder_.frames.size(), 60, 1);
    for (const CapturedFrame& frame : encoder_.frames) ASSERT_EQ(frame.images.size(), 3U);
    run_camera(30, 0ms);
    EXPECT_EQ(get_rig_status().health, RigHealth::Healthy);
    EXPECT_EQ(encoder_.frames.back().images.size(), 4U);
  }
}

TEST_F(CameraTimingTest, JudgesAFastCameraByTheImagesNearestToTheFrames) {
  for (const double frame_rate_hz : {60, 90, 120}) {
    run_camera(frame_rate_hz, 0ms);
    EXPECT_EQ(get_rig_status().health, RigHealth::Healthy) << frame_rate_hz;
    EXPECT_TRUE(encoder_.frames.back().calibrations[0].is_comparable) << frame_rate_hz;
  }
  run_camera(60, 7ms);
  EXPECT_EQ(get_rig_status().health, RigHealth::Unsynchronized);
}

TEST(CameraTiming, JudgesGenlockAtARateThatIsNoMultipleOfTheStages) {
  for (const Duration offset : {0ms, 7ms}) {
    CameraTiming timing;
    for (int index = 1; index < 300; ++index) {
      const ClusterTime capture_time(from_seconds(index / 30.0) + offset);
      timing.add_capture(capture_time, 20, true);
      timing.add_frame_offset(capture_time, ClusterTime(from_seconds((index - 1) / 30.0)), 20);
    }
    EXPECT_EQ(timing.is_synchronized(), offset == 0ms);
  }
}

TEST_F(CameraTimingTest, ReportsAFasterCameraThatMatchesOnlyEverySecondFrame) {
  run_camera(45, 0ms);
  EXPECT_EQ(get_rig_status().health, RigHealth::Unsynchronized);
}

TEST_F(CameraTimingTest, ReportsACameraWithoutGenlock) {
  run_camera(30, 10ms);
  EXPECT_EQ(get_rig_status().health, RigHealth::Unsynchronized);
  EXPECT_FALSE(encoder_.frames.back().calibrations[0].is_comparable);
  EXPECT_EQ(encoder_.subscriber.get_status().at(1).health, RigHealth::Healthy);
}

TEST_F(RigSubscriberTest, ReceivesAudioBehindAQueuedImageButNotOnAStalledSocket) {
  start_rig({.audio_source = make_music_source()});
  network_.run_for(5s);
  RigImage image{.calibration = {.width = 1000, .height = 100}};
  for (int index = 0; index < 100'000; ++index)
    image.append_sample(index % 1000, index / 1000, 1000, {});
  rig_host_.max_message_size = SIZE_MAX;
  ASSERT_TRUE(rig_->publish_image(rig_host_.get_time(), rig_host_.get_time(), image));
  const auto count_packets = [&](std::size_t queued_size) {
    rig_host_.queued_size = queued_size;
    network_.run_for(10ms);
    encoder_.packets.clear();
    network_.run_for(200ms);
    return encoder_.packets.size();
  };
  EXPECT_EQ(count_packets(400'000), 10U);
  EXPECT_EQ(count_packets(4'000'000), 0U);
}

TEST_F(RigSubscriberTest, ReportsACutOffRigAndReconnects) {
  network_.isolate_host("rig");
  network_.run_for(10s);
  EXPECT_EQ(get_rig_status().health, RigHealth::Dead);
  network_.heal_partitions();
  EXPECT_GT(count_frames_during(1200ms), 0U);
  EXPECT_EQ(get_rig_status().health, RigHealth::Healthy);
}

TEST_F(RigSubscriberTest, ReconnectsPromptlyAfterAShortCut) {
  for (Duration cut_duration = 650ms; cut_duration < 1300ms; cut_duration += 100ms) {
    network_.isolate_host("rig");
    network_.run_for(cut_duration);
    network_.heal_partitions();
    EXPECT_GT(count_frames_during(320ms), 0U) << to_milliseconds(cut_duration);
  }
}

TEST_F(RigSubscriberTest, StampsAPublishedImageOnTheClusterTimebase) {
  start_rig({});
  EXPECT_FALSE(rig_->publish_image(rig_host_.get_time(), rig_host_.get_time(), {}));
  network_.run_for(3s);
  const TimePoint now = rig_host_.get_time();
  EXPECT_FALSE(rig_->publish_image(now, now + 1s, {}));
  const ClusterTime timestamp = rig_->publish_image(now, now - 30ms, {}).value();
  EXPECT_LT(std::chrono::abs(get_cluster_time() - 30ms - timestamp), 1ms);
  EXPECT_FALSE(rig_->publish_image(now, now - 31ms, {}));
  ASSERT_EQ(count_frames_during(100ms), 1U);
  EXPECT_EQ(encoder_.frames[0].capture_time, timestamp);
}

TEST_F(RigSubscriberTest, RejectsTimestampsFromTheFutureAndExpiredOnes) {
  rig_->publish_audio({1, get_cluster_time() + 1h, {0}});
  network_.run_for(10ms);
  EXPECT_EQ(get_rig_status().health, RigHealth::ClockAhead);
  rig_->publish_audio({1, get_cluster_time() - 1s, {0}});
  network_.run_for(10ms);
  EXPECT_EQ(get_rig_status().health, RigHealth::Late);
  EXPECT_TRUE(encoder_.packets.empty());

  const TimePoint future = rig_host_.get_time() + 1h;
  ASSERT_TRUE(rig_->publish_image(future, future, {}));
  network_.run_for(200ms);
  EXPECT_LT(encoder_.frames.back().capture_time, get_cluster_time());
  EXPECT_EQ(get_rig_status().rejected_message_count, 2U);
}

TEST_F(RigSubscriberTest, ReceivesContiguousAudioThroughAShortPause) {
  start_rig({.audio_source = make_music_source()});
  network_.run_for(2s);
  rig_host_.pause_for(100ms);
  network_.run_for(500ms);
  ASSERT_GT(encoder_.packets.size(), 50U);
  EXPECT_EQ(encoder_.packets.back().capture_time - encoder_.packets.front().capture_time,
            (std::ssize(encoder_.packets) - 1) * audio_packet_duration);
}

TEST_F(RigSubscriberTest, DelayedAudioIsSentOnTimeWhenItsSourceStopsAndNeverLater) {
  const auto source = std::make_shared<SwitchedAudioSource>();
  start_rig({.image_source = std::make_shared<RowImageSource>(),
             .audio_source = source,
             .audio_delay = 500ms});
  network_.run_for(2s);
  for (const bool is_paused : {false, true}) {
    source->has_signal = true;
    network_.run_for(1s);
    source->has_signal = false;
    if (is_paused) rig_host_.pause_for(1s);
    network_.run_for(3s);
    if (!is_paused) {
      EXPECT_EQ(encoder_.packets.size(), source->block_count);
    }
    encoder_.packets.clear();
    source->has_signal = true;
    network_.run_for(400ms);
    EXPECT_EQ(encoder_.packets.size(), 0U) << is_paused;
  }
}

TEST_F(RigSubscriberTest, RigReportsABriefFailureOfItsAudioSourceForSeconds) {
  const auto source = std::make_shared<SwitchedAudioSource>();
  start_rig({.image_source = std::make_shared<RowImageSource>(), .audio_source = source});
  source->status = make_error(ErrorCode::Io, "cannot read");
  network_.run_for(2s);
  source->status = {};
  network_.run_for(9s);
  EXPECT_EQ(rig_->get_status().source_error, "cannot read");
  network_.run_for(2s);
  EXPECT_EQ(rig_->get_status().source_error, "");
}

TEST_F(RigSubscriberTest, RigSubsamplesOnRequestAndTakesADeadRigsShare) {
  membership_.nodes.push_back(
      network_.add_host({.name = "rig-dead", .role = Role::Rig, .stage = "main"}).record);
  encoder_.subscriber.set_membership(encoder_host_.get_time(), membership_);
  start_rig({});
  network_.run_for(3s);
  const RigImage image = make_row_image();
  for (const std::uint32_t limit : {20U, unlimited_sample_count}) {
    encoder_.subscriber.limit_images(encoder_host_.get_time(),
                                     {.max_sample_count = limit, .fallback_sample_count = 20});
    network_.run_for(100ms);
    ASSERT_TRUE(rig_->publish_image(rig_host_.get_time(), rig_host_.get_time(), image));
    ASSERT_EQ(count_frames_during(150ms), 1U);
    EXPECT_EQ(encoder_.frames[0].images[0].depths.size(), std::min(limit, 100U));
  }
}

TEST_F(RigSubscriberTest, StalledEncoderFindsABoundedBacklogOfFullImages) {
  const auto renew_lease = [&] {
    encoder_.subscriber.limit_images(encoder_host_.get_time(), {.fallback_sample_count = 20});
  };
  const auto count_full_frames = [&] {
    return std::ranges::count(encoder_.frames, false, &CapturedFrame::is_subsampled);
  };
  for (int tick = 0; tick < 20; ++tick) {
    renew_lease();
    network_.run_for(50ms);
  }
  EXPECT_EQ(count_full_frames(), std::ssize(encoder_.frames));

  EXPECT_EQ(count_frames_during(1s), 30U);
  EXPECT_LE(count_full_frames(), 5);
  EXPECT_EQ(encoder_.frames.back().images[0].depths.size(), 20U);
  renew_lease();
  network_.run_for(50ms);
  EXPECT_FALSE(encoder_.frames.back().is_subsampled);
}

TEST_F(RigSubscriberTest, RigSkipsFramesOnRequest) {
  encoder_.subscriber.limit_images(encoder_host_.get_time(), {.max_frame_rate_hz = 10});
  network_.run_for(100ms);
  EXPECT_EQ(count_frames_during(2s), 20U);
  EXPECT_EQ(get_rig_status().health, RigHealth::Healthy);
}

TEST_F(RigSubscriberTest, SocketDelayCountsABusyEncoderButNotASlowCamera) {
  start_rig({});
  network_.run_for(3s);
  for (const Duration busy_duration : {0ms, 20ms}) {
    encoder_host_.pause_for(busy_duration);
    ASSERT_TRUE(rig_->publish_image(rig_host_.get_time(), rig_host_.get_time() - 200ms, {}));
    network_.run_for(busy_duration + 2ms);
    EXPECT_LT(std::chrono::abs(encoder_.subscriber.get_socket_delay() - busy_duration), 2ms);
  }
}

TEST(RigMessagesTest, RejectsEveryTruncation) {
  const Bytes subscribe = make_rig_subscribe_message({});
  for (std::size_t size = 0; size <= subscribe.size(); ++size) {
    EXPECT_EQ(parse_rig_subscribe_message(ByteSpan(subscribe).first(size)).has_value(),
              size == subscribe.size());
  }
  const Bytes heartbeat = make_rig_heartbeat_message({});
  for (std::size_t size = 0; size <= heartbeat.size(); ++size) {
    EXPECT_EQ(parse_rig_heartbeat_message(ByteSpan(heartbeat).first(size)).has_value(),
              size == heartbeat.size());
  }
}

TEST_F(RigSubscriberTest, OnlyAnEncoderMaySubscribe) {
  for (const Role role : {Role::Viewer, Role::Relay, Role::Encoder}) {
    const ConnectionId connection = 1000 + static_cast<int>(role);
    rig_->handle_connected(rig_host_.get_time(), connection,
                           {.kind = TransportKind::WebSocket, .role = role});
    rig_->handle_message(rig_host_.get_time(), connection, make_rig_subscribe_message({}));
    EXPECT_EQ(rig_->get_status().subscriber_count, role == Role::Encoder ? 2U : 1U);
  }
}

}  // namespace
}  // namespace voxcast
