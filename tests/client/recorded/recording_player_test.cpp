#include "client/recorded/recording_player.h"

#include <deque>

#include <gtest/gtest.h>

#include "client/display_gate.h"
#include "timeshift/test_recording.h"

namespace voxcast {
namespace {

constexpr SegmentIndex first_index = 100;
constexpr int segment_count = 14;
constexpr std::size_t voxel_count = test_sheet_edge * test_sheet_edge;

using Recording = std::map<SegmentIndex, PackedSegment>;

const Recording& get_recording() {
  static const Recording recording = [] {
    Recording segments;
    TestRecorder recorder;
    for (SegmentIndex index = first_index; index < first_index + segment_count; ++index)
      segments[index] =
          pack_segment(recorder.encode_segment(index), TestRecorder::make_audio(index));
    return segments;
  }();
  return recording;
}

// A player with a real decoder, behind a link that serves one read at a time.
class RecordingPlayerTest : public testing::Test, public PartReader {
 protected:
  struct ShownFrame {
    ClusterTime capture_time;
    TimePoint playout_time;
    int layer_count = 0;
    std::size_t point_count = 0, tile_count = 0;
    DecodedSlices slices{};
  };

  void start_read(TimePoint, const PartRead& read) override { reads_.push_back(read); }
  void cancel_read(ReadId id) override {
    if (!reads_.empty() && reads_.front().id == id) read_start_time_.reset();
    std::erase_if(reads_, [&](const PartRead& read) { return read.id == id; });
  }
  bool is_static() const override { return false; }
  std::uint32_t get_max_gap_size() const override { return 0; }

  // Returns the frames that were decoded meanwhile.
  std::vector<ShownFrame> run_for(Duration duration) {
    std::vector<ShownFrame> frames;
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      finish_due_read();
      player.handle_timeout(now);
      while (const auto packet = player.poll_audio_packet())
        audio_times.push_back(packet->capture_time);
      const DecodeJob* job = player.start_decode(now);
      if (job == nullptr) continue;
      PointCloud points;
      const Status status = decoder_.decode(job->frame, points);
      EXPECT_TRUE(status) << status.error().message;
      frames.push_back({job->frame.frame_id.capture_time, job->playout_time,
                        job->frame.units.back().layer_index + 1, points.size(),
                        job->frame.tiles.size()});
      for (const FrameUnit& unit : job->frame.units)
        frames.back().slices[unit.layer_index] |= get_slice_bit(unit.slice_index);
      player.finish_decode(static_cast<bool>(status),
                           from_seconds(seconds_per_decode_cost * get_decode_cost(job->frame)));
    }
    return frames;
  }

  static int count_full_layers() {
    return parse_head(as_byte_span(get_recording().at(first_index).at(0)), first_index)
        ->runs[0]
        .full_layer_count;
  }

  static void expect_steady_playback(std::span<const ShownFrame> frames) {
    for (std::size_t index = 1; index < frames.size(); ++index)
      EXPECT_EQ(frames[index].playout_time - frames[index - 1].playout_time,
                test_recording_interval)
          << index;
  }

  TimePoint now{1h};
  Recording recording = get_recording();
  ShowTimeline timeline{
      {{get_segment_start(first_index), get_segment_start(first_index + segment_count)}}};
  double link_rate = 10e6;  // Bytes a second.
  double seconds_per_decode_cost = 5e-9;
  std::vector<ClusterTime> audio_times;
  RecordingPlayer player{*this};

 private:
  Result<Bytes> read_bytes(const PartRead& read) const {
    if (read.part.is_timeline()) {
      const std::string text = serialize_timeline(timeline);
      return Bytes(text.begin(), text.end());
    }
    if (!recording.contains(read.part.segment_index))
      return make_error(ErrorCode::NotFound, "absent");
    const std::string text =
        recording.at(read.part.segment_index)
            .at(read.part.part_index)
            .substr(read.offset, read.size > 0 ? read.size : std::string::npos);
    return Bytes(text.begin(), text.end());
  }

  void finish_due_read() {
    if (reads_.empty() || link_rate == 0) return;
    if (!read_start_time_) read_start_time_ = now;
    Result<Bytes> bytes = read_bytes(reads_.front());
    if (bytes &&
        to_seconds(now - *read_start_time_) * link_rate < static_cast<double>(bytes->size()))
      return;
    const ReadId id = reads_.front().id;
    reads_.pop_front();
    player.handle_read_result(
        now, {id, std::move(bytes), *std::exchange(read_start_time_, std::nullopt)});
  }

  std::deque<PartRead> reads_;
  std::optional<TimePoint> read_start_time_;
  FrameDecoder decoder_;
};

TEST_F(RecordingPlayerTest, PlaysEveryFrameAndPacketToTheEndAtFullDetail) {
  player.seek_to(now, {SeekOrigin::ShowStart, 2500ms});
  const std::vector<ShownFrame> frames = run_for(13s);
  // The first is a preview of the second.
  ASSERT_EQ(frames.size(), 1 + 12 * test_frames_per_segment);
  EXPECT_EQ(frames[0].capture_time, get_segment_start(first_index + 2));
  EXPECT_EQ(frames[0].layer_count, 1);
  expect_steady_playback(std::span(frames).subspan(1));
  EXPECT_EQ(frames.back().layer_count, count_full_layers());
  EXPECT_EQ(frames.back().point_count, voxel_count);
  EXPECT_EQ(audio_times.size(), 12 * (1s / audio_packet_duration));
  EXPECT_TRUE(std::ranges::is_sorted(audio_times));
  EXPECT_EQ(player.get_state(), PlayerState::Ended);
}

TEST_F(RecordingPlayerTest, ASlowerLinkOrDecoderLowersDetailWithoutAStall) {
  const double full_rate = static_cast<double>(sum_part_sizes(recording.at(first_index)));
  for (const bool is_link_slow : {true, false}) {
    link_rate = is_link_slow ? full_rate / 3 : 10e6;
    seconds_per_decode_cost = is_link_slow ? 5e-9 : 1.5e-6;
    player.seek_to(now, {});
    const std::vector<ShownFrame> frames = run_for(13s);
    expect_steady_playback(std::span(frames).subspan(1));
    EXPECT_GT(frames.back().layer_count, 1);
    EXPECT_LT(frames.back().layer_count, count_full_layers());
  }
}

TEST_F(RecordingPlayerTest, ASlowFirstDecodeDoesNotLowerTheDetailOfBufferedSeconds) {
  const double warm_seconds_per_cost = std::exchange(seconds_per_decode_cost, 1e-5);
  player.seek_to(now, {});
  while (run_for(1ms).empty()) {
  }
  seconds_per_decode_cost = warm_seconds_per_cost;
  const std::vector<ShownFrame> frames = run_for(4s);
  for (const ShownFrame& frame : std::span(frames).subspan(test_frames_per_segment))
    EXPECT_EQ(frame.layer_count, count_full_layers());
}

TEST_F(RecordingPlayerTest, PlaysThroughAnOutageAndWaitsForALongerOne) {
  player.seek_to(now, {});
  run_for(1s);
  link_rate = 0;
  std::vector<ShownFrame> frames = run_for(6s);
  EXPECT_EQ(frames.size(), 6 * test_frames_per_segment);
  EXPECT_EQ(frames.back().layer_count, 1);
  const ClusterTime last_time = run_for(5s).back().capture_time;
  EXPECT_EQ(player.get_state(), PlayerState::Buffering);
  EXPECT_FALSE(player.get_playout_position(now));
  link_rate = 10e6;
  EXPECT_EQ(run_for(1s).at(0).capture_time, last_time + test_recording_interval);
}

TEST_F(RecordingPlayerTest, ResumesAfterAPauseWithTheNextFrameAndItsDetail) {
  player.seek_to(now, {});
  const ShownFrame last = run_for(3450ms).back();
  player.set_paused(now, true);
  EXPECT_TRUE(run_for(20s).empty());
  EXPECT_EQ(player.get_state(), PlayerState::Paused);
  player.set_paused(now, false);
  const ShownFrame next = run_for(200ms).at(0);
  EXPECT_EQ(next.capture_time, last.capture_time + test_recording_interval);
  EXPECT_EQ(next.layer_count, last.layer_count);
}

TEST_F(RecordingPlayerTest, SkipsOffAirAndMissingSecondsWithoutAPause) {
  timeline.ranges = {{get_segment_start(first_index), get_segment_start(first_index + 2)},
                     {get_segment_start(first_index + 6), get_segment_start(first_index + 10)}};
  recording.erase(first_index + 7);
  player.seek_to(now, {});
  const std::vector<ShownFrame> frames = run_for(7s);
  ASSERT_EQ(frames.size(), 1 + 5 * test_frames_per_segment);
  expect_steady_playback(std::span(frames).subspan(1));
  EXPECT_EQ(frames[1 + 2 * test_frames_per_segment].capture_time,
            get_segment_start(first_index + 6));
}

TEST_F(RecordingPlayerTest, DropsItsBufferWhenTheShowIsDeleted) {
  player.seek_to(now, {});
  run_for(2s);
  timeline.ranges.clear();
  run_for(1100ms);
  EXPECT_TRUE(run_for(2s).empty());
  EXPECT_EQ(player.get_state(), PlayerState::Failed);
  EXPECT_NE(player.get_error().find("deleted"), std::string::npos);
}

TEST_F(RecordingPlayerTest, APositionBeyondTheShowFailsAndOneBeforeItGivesItsStart) {
  player.seek_to(now, {SeekOrigin::ShowStart, 60s});
  EXPECT_TRUE(run_for(1s).empty());
  EXPECT_EQ(player.get_error(), "position 60.0 s is beyond the show's duration of 14.0 s");
  player.seek_to(now, {SeekOrigin::Live, 60s});
  EXPECT_EQ(run_for(1s).at(0).capture_time, get_segment_start(first_index));
}

TEST_F(RecordingPlayerTest, AFrameWithoutItsTopLayersKeepsItsBestColors) {
  TestRecorder recorder;
  for (auto& [index, segment] : recording)
    segment = pack_segment(
        recorder.encode_segment(index, [](int frame) { return frame == 4 ? 7 : 16; }), {});
  player.seek_to(now, {});
  const std::vector<ShownFrame> frames = run_for(15s);
  const std::span last_segment = std::span(frames).last(test_frames_per_segment);
  for (int index = 0; index < test_frames_per_segment; ++index)
    EXPECT_EQ(last_segment[index].layer_count, index == 4 ? 7 : count_full_layers()) << index;
}

TEST_F(RecordingPlayerTest, AViewerThatLooksAwayDownloadsLessDetail) {
  const auto count_layers = [&](float forward_z) {
    player.get_limits().head_pose = {.position = {0.2F, 0.2F, 1.5F}, .forward = {0, 0, forward_z}};
    player.seek_to(now, {});
    return run_for(5s).back().layer_count;
  };
  EXPECT_LT(count_layers(1), count_layers(-1));
}

TEST_F(RecordingPlayerTest, PlaysTheTilesOfAFrame) {
  std::vector<Voxel> voxels = make_sheet(48);
  for (Voxel& voxel : voxels) std::swap(voxel.y, voxel.z);
  std::vector<FrameEncoder> encoders;
  for (const StreamId id : {10, 11, 12})
    encoders.emplace_back(FrameEncoderOptions{.stream_id = id, .cell_level = 4});
  const std::array<Tile, 2> tiles = {{{1, 1, {0, 0}, {16, max_grid_extent}}, {2, 1, {16, 0}}}};
  const VoxelGrid grid{.voxel_size = 0.004};
  for (auto& [index, segment] : recording) {
    std::vector<RecordedFrame> frames;
    for (int frame_index = 0; frame_index < test_frames_per_segment; ++frame_index) {
      const ClusterTime time = get_segment_start(index) + frame_index * test_recording_interval;
      frames.push_back({*encoders[0].encode(voxels, grid, {time, 1})});
      for (const Tile& tile : tiles)
        frames.back().tiles.push_back(
            *encoders[tile.id].encode(voxels, grid, {.capture_time = time, .tile = tile}));
    }
    segment = pack_segment(frames, {});
  }
  player.seek_to(now, {});
  const ShownFrame frame = run_for(6s).back();
  EXPECT_EQ(frame.tile_count, 2);
  EXPECT_NEAR(static_cast<double>(frame.point_count), static_cast<double>(voxels.size()),
              0.1 * 48 * 48);
}

TEST(DisplayGateSeekTest, ASeekRestartsTheOrderAndOnlyARecordedFrameMayBeOld) {
  const TimePoint now{100s};
  const auto make_frame = [&](Duration capture_time, std::uint32_t seek_count, bool is_live) {
    return ScheduledFrame{.frame_id = {1, ClusterTime(capture_time)},
                          .decoded_slices = {1},
                          .local_capture_time = TimePoint(capture_time),
                          .playout_time = TimePoint(capture_time),
                          .is_live = is_live,
                          .seek_count = seek_count};
  };
  DisplayGate gate;
  EXPECT_TRUE(gate.add_frame(now, make_frame(99900ms, 0, true)));
  EXPECT_FALSE(gate.add_frame(now, make_frame(50s, 0, false)));
  EXPECT_TRUE(gate.add_frame(now, make_frame(50s, 1, false)));
  EXPECT_FALSE(gate.add_frame(now, make_frame(49s, 1, false)));
  EXPECT_EQ(gate.select_frame(now)->frame_id.capture_time, ClusterTime(50s));
  EXPECT_FALSE(gate.add_frame(now, make_frame(51s, 2, true)));
}

}  // namespace
}  // namespace voxcast
