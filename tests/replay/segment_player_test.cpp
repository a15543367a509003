#include "replay/segment_player.h"

#include <algorithm>
#include <ctime>
#include <thread>

#include <gtest/gtest.h>

#include "archive/archive_routes.h"
#include "archive/test_tiles.h"
#include "audio/opus_codec.h"
#include "codec/frame_decoder.h"
#include "codec/frame_encoder.h"
#include "codec/frame_units.h"
#include "core/random.h"

namespace voxcast {
namespace {

constexpr std::uint16_t edge_length = 160;
constexpr int frame_count = 5;

Duration measure_thread_cpu_time(const auto& action) {
  timespec start{}, end{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &start);
  action();
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &end);
  return from_seconds(static_cast<double>(end.tv_sec - start.tv_sec) +
                      1e-9 * static_cast<double>(end.tv_nsec - start.tv_nsec));
}

// Frame N is a noisy wall of edge_length + N rows.
Segment make_recorded_segment() {
  Segment segment{.key = {"main", 7}};
  const ClusterTime start_time = get_interval_start(segment.key.interval_index);
  FrameEncoder frame_encoder;
  Random random(1);
  for (int index = 0; index < frame_count; ++index) {
    std::vector<Voxel> voxels;
    for (std::uint16_t y = 0; y < edge_length + index; ++y) {
      for (std::uint16_t x = 0; x < edge_length; ++x)
        voxels.push_back({x, y, 100, {static_cast<std::uint8_t>(random.draw_bits()), 0, 0}});
    }
    segment.frames.push_back(
        *frame_encoder.encode(voxels, {}, {start_time + index * segment_duration / frame_count}));
  }
  AudioEncoder audio_encoder;
  for (Duration offset{}; offset < segment_duration; offset += audio_packet_duration)
    segment.audio_packets.push_back({1, start_time + offset, audio_encoder.encode_block({})});
  return segment;
}

TEST(SegmentPlayer, PlaysASecondWithSoundButNoFrame) {
  Segment segment = make_recorded_segment();
  segment.frames.clear();
  SegmentPlayer player(0.004);
  ASSERT_TRUE(player.add_segment(segment));
  EXPECT_EQ(player.get_added_count(), 1U);
}

// Its recording would otherwise have frames without sound, which count as missing sound.
TEST(SegmentPlayer, SendsSoundWithTheFramesOfItsLead) {
  SegmentPlayer player(0.004);
  ASSERT_TRUE(player.add_segment(make_recorded_segment()));
  const ClusterTime time = get_interval_start(1000);
  AudioBlock block;
  block.fill(1);
  EXPECT_EQ(player.read_block(time, block), static_cast<bool>(player.read_image(time)));
  EXPECT_EQ(block, AudioBlock());
}

TEST(SegmentPlayer, PlaysTheVoxelsOfAllTiles) {
  TiledStage stage;
  Segment segment = stage.capture_second({"main", 7}).cut_segments(7).at(0);
  segment.audio_packets.clear();
  SegmentPlayer player(unit_grid.voxel_size);
  ASSERT_TRUE(player.add_segment(segment));
  player.close_queue();
  std::size_t sample_count = 0;
  for (IntervalIndex index = 1000; sample_count == 0 && !player.is_finished(); ++index) {
    std::this_thread::sleep_for(1ms);
    sample_count = player.read_image(get_interval_start(index) + 500ms)->depths.size();
  }
  EXPECT_EQ(sample_count, stage.get_voxel_count());
}

TEST(SegmentPlayer, QueuesMoreThanTheTimeoutOfARead) {
  const Segment segment{.audio_packets = {AudioPacket()}};
  SegmentPlayer player(0.004);
  auto feeder = std::async(std::launch::async, [&] {
    for (Duration queued{}; queued <= archive_routes::transfer_timeout; queued += segment_duration)
      player.add_segment(segment);
  });
  EXPECT_EQ(feeder.wait_for(20s), std::future_status::ready);
  player.close_queue();
}

// The rig's thread also sends the audio, which viewers conceal if a decode delays it.
TEST(SegmentPlayer, PlaysEveryFrameAndAudioPacketWithoutDecodingFramesOnTheReadingThread) {
  const Segment segment = make_recorded_segment();
  // Both times are the least for one frame, which an interruption of the thread does not raise.
  Duration decode_time = Duration::max();
  FrameDecoder decoder;
  PointCloud points;
  for (const ArchivedFrame& frame : segment.frames) {
    const auto decode_frame = [&] {
      ASSERT_TRUE(decoder.decode(make_frame_units(frame, Form::Delta), points));
    };
    decode_time = std::min(decode_time, measure_thread_cpu_time(decode_frame));
  }
  SegmentPlayer player(VoxelGrid().voxel_size);
  ASSERT_TRUE(player.add_segment(segment));
  player.close_queue();

  // The segment plays in the first interval that starts after it is decoded.
  ClusterTime start_time = get_interval_start(1000);
  AudioBlock block;
  for (; !player.read_recorded_block(start_time, block); start_time += segment_duration) {
    ASSERT_FALSE(player.is_finished());
    std::this_thread::sleep_for(1ms);
  }
  Duration read_time = Duration::max();
  for (int index = 0; index < frame_count; ++index) {
    Result<RigImage> image = RigImage();
    read_time =
        std::min(read_time, measure_thread_cpu_time([&] {
                   image = player.read_image(start_time + index * segment_duration / frame_count);
                 }));
    ASSERT_TRUE(image);
    EXPECT_EQ(std::ssize(image->depths), edge_length * (edge_length + index));
  }
  EXPECT_LT(read_time.count(), decode_time.count());
  for (Duration offset = audio_packet_duration; offset < segment_duration;
       offset += audio_packet_duration)
    EXPECT_TRUE(player.read_recorded_block(start_time + offset, block)) << offset.count();
  EXPECT_FALSE(player.read_recorded_block(start_time + 2 * segment_duration, block));
  EXPECT_TRUE(player.is_finished());
}

}  // namespace
}  // namespace voxcast
