#include "encoder/backlog_encoder.h"

#include <gtest/gtest.h>

#include "delivery/test_media.h"
#include "rig/capture_backlog.h"
#include "rig/rig_messages.h"
#include "rig/sources/point_cloud_image.h"

namespace voxcast {
namespace {

constexpr Duration capture_interval = 100ms;

// Queues one layer for each frame.
class QueueingPipeline : public StagePipeline {
 public:
  explicit QueueingPipeline(std::vector<SharedLayer>& layers) : layers_(layers) {}

  void submit_frame(CapturedFrame frame, const FrameParameters&) override {
    layers_.push_back(std::make_shared<EncodedLayer>(
        EncodedLayer{.frame_id = {1, frame.capture_time}, .layer_count = 1}));
  }

 private:
  std::vector<SharedLayer>& layers_;
};

// One rig at 10 fps, and its encoder on connection 1.
class BacklogEncoderTest : public testing::Test {
 protected:
  void SetUp() override { start_rig(1 << 20); }

  void start_rig(std::size_t max_size) {
    backlog.emplace(rig_transport_, max_size).add_encoder(1, "b");
  }

  void run_for(Duration duration, bool has_encoder) {
    Bytes image;
    serialize_rig_image(make_point_cloud_image({}, 0.004), image);
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      if (now.time_since_epoch() % capture_interval == 0us) {
        const ClusterTime time(now.time_since_epoch());
        backlog->add_capture(now, time, make_rig_image_header(time), image);
        const AudioPacket packet{1, time, {1}};
        backlog->add_capture(now, time, make_rig_audio_header(packet), packet.payload);
        if (has_other_encoder) backlog->record_contact(now, 2);
        if (has_encoder) {
          backlog->record_contact(now, 1);
          QueueingPipeline(layers_).submit_frame({time}, {});
        }
      }
      if (has_encoder) run_encoder();
    }
  }

  TimePoint now{10s};
  std::optional<CaptureBacklog> backlog;
  bool has_other_encoder = false;
  std::map<int, std::size_t> media_counts;  // By second.

 private:
  void run_encoder() {
    for (const Bytes& message : std::exchange(requests_, {}))
      backlog->handle_request(now, 1, *parse_message<RigBacklogRequest>(message));
    for (const Bytes& message : std::exchange(responses_, {}))
      encoder_.handle_message(now, 1, "rig", message);
    for (const SharedLayer& layer : std::exchange(layers_, {}))
      EXPECT_EQ(encoder_.handle_layer(now, layer),
                layer->frame_id.capture_time != ClusterTime(now.time_since_epoch()));
    encoder_.handle_timeout(now, false);
  }

  std::vector<Bytes> requests_, responses_;
  std::vector<SharedLayer> layers_;
  CallbackTransport rig_transport_{
      [this](Bytes message) { responses_.push_back(std::move(message)); }};
  CallbackTransport encoder_transport_{
      [this](Bytes message) { requests_.push_back(std::move(message)); }};
  BacklogEncoder encoder_{
      encoder_transport_,
      {.frame_rate_hz = 10},
      [this](const StageRecord&) { return std::make_unique<QueueingPipeline>(layers_); },
      [this](TimePoint, const std::vector<RecordedContent>& media) {
        media_counts[static_cast<int>(get_content_time(media.at(0)).time_since_epoch() / 1s)] =
            media.size();
      }};
};

TEST_F(BacklogEncoderTest, EncodesEveryCaptureOfAnOutageOnce) {
  run_for(5s, true);
  EXPECT_TRUE(media_counts.empty());
  run_for(3s, false);
  run_for(4s, true);
  for (const int second : {15, 16, 17}) EXPECT_EQ(media_counts[second], 20U);
  media_counts.clear();
  run_for(8s, true);
  EXPECT_TRUE(media_counts.empty());
}

TEST_F(BacklogEncoderTest, ASecondOutageDuringTheFetchLosesNothing) {
  run_for(1s, true);
  run_for(3s, false);
  run_for(2070ms, true);
  ASSERT_TRUE(media_counts.contains(10) && !media_counts.contains(13));
  run_for(6930ms, false);
  run_for(10s, true);
  for (const int second : {11, 12, 13, 16, 19, 22}) EXPECT_EQ(media_counts[second], 20U) << second;
}

TEST_F(BacklogEncoderTest, ARigDropsTheOldestCapturesOverItsLimit) {
  start_rig(20'000);
  run_for(1s, true);
  run_for(100s, false);
  run_for(5s, true);
  EXPECT_FALSE(media_counts.contains(11));
  EXPECT_EQ(media_counts[110], 20U);
}

TEST_F(BacklogEncoderTest, ARigKeepsNothingOfAnEndedStage) {
  run_for(1s, true);
  backlog->suspend_recording();
  run_for(3s, false);
  run_for(5s, true);
  EXPECT_TRUE(media_counts.empty());
}

TEST_F(BacklogEncoderTest, OnlyTheFirstRunningEncoderGetsTheBacklog) {
  backlog->add_encoder(2, "a");
  run_for(1s, true);
  run_for(3s, false);
  has_other_encoder = true;
  run_for(5s, true);
  EXPECT_TRUE(media_counts.empty());
  has_other_encoder = false;
  run_for(5s, true);
  EXPECT_EQ(media_counts[12], 20U);
}

}  // namespace
}  // namespace voxcast
