#include "backbone/subscriber/media_merger.h"

#include <gmock/gmock.h>

namespace voxcast {
namespace {

using testing::ElementsAre;

class MediaMergerTest : public testing::Test {
 protected:
  SharedLayer add_layer(bool is_active_path, StreamId stream_id, Duration capture_time,
                        std::uint8_t layer_index = 0) {
    auto layer = std::make_shared<EncodedLayer>(EncodedLayer{
        .frame_id = {stream_id, ClusterTime(capture_time)}, .layer_index = layer_index});
    merger.add_layer(now, layer, is_active_path);
    return layer;
  }

  TimePoint now;
  std::vector<SharedLayer> layers;
  std::vector<AudioPacket> audio_packets;
  MediaMerger merger{
      {[this](TimePoint, const SharedLayer& layer) { layers.push_back(layer); },
       [this](TimePoint, const AudioPacket& packet) { audio_packets.push_back(packet); }}};
};

TEST_F(MediaMergerTest, ReleasesOneStreamForCaptureTimesThatAlmostMatch) {
  merger.set_frame_interval(33ms);
  add_layer(false, 2, 15ms);
  const SharedLayer fine = add_layer(true, 1, 0ms, 1);
  const SharedLayer base = add_layer(true, 1, 0ms);
  add_layer(false, 1, 0ms);
  add_layer(false, 2, 15ms, 2);
  merger.handle_timeout(now + 1s);
  EXPECT_THAT(layers, ElementsAre(base, fine));
}

TEST_F(MediaMergerTest, ReleasesHeldFramesInOrderWhenThePathChanges) {
  const SharedLayer first = add_layer(true, 1, 0ms);
  const SharedLayer second = add_layer(false, 2, 33ms);
  now += 33ms;
  const SharedLayer third = add_layer(false, 2, 66ms);
  EXPECT_FALSE(merger.is_active_path_overdue(now + 6ms));
  EXPECT_TRUE(merger.is_active_path_overdue(now + 7ms));
  merger.handle_path_change(now + 7ms);
  EXPECT_THAT(layers, ElementsAre(first, second, third));
  EXPECT_EQ(merger.get_next_timeout(), no_timeout);
}

TEST_F(MediaMergerTest, FillsInASkippedFrameWithoutChangingPath) {
  const SharedLayer skipped = add_layer(false, 2, 0ms);
  const SharedLayer next = add_layer(true, 1, 33ms);
  now = merger.get_next_timeout();
  EXPECT_FALSE(merger.is_active_path_overdue(now));
  merger.handle_timeout(now);
  EXPECT_THAT(layers, ElementsAre(next, skipped));
}

TEST_F(MediaMergerTest, ReleasesEachSourcesAudioPacketOnce) {
  const AudioPacket first{1, ClusterTime(20ms)};
  const AudioPacket other_source{2, ClusterTime(20ms)};
  const AudioPacket reordered{1, ClusterTime(0ms)};
  for (const AudioPacket& packet : {first, other_source, first, reordered, reordered}) {
    merger.add_audio(now, packet);
  }
  EXPECT_THAT(audio_packets, ElementsAre(first, other_source, reordered));
}

}  // namespace
}  // namespace voxcast
