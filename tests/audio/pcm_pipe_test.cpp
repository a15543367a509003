#include <fcntl.h>
#include <unistd.h>

#include <gtest/gtest.h>

#include "audio/audio_source.h"
#include "audio/test_signal.h"
#include "runtime/file_descriptor.h"
#include "runtime/temporary_directory.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

constexpr std::size_t frame_size = 4, block_size = frame_size * audio_packet_frame_count;

// A named pipe and its writer. The left channel has the tone, and the right one counts the
// writer's blocks, from 1.
class PcmPipeTest : public testing::Test {
 protected:
  void SetUp() override { start_writer(); }

  void start_writer() {
    writer_ = FileDescriptor();
    writer_ = FileDescriptor(open((directory_ / "sound.pcm").c_str(), O_WRONLY | O_NONBLOCK));
    unwritten_.clear();
  }

  void generate_blocks(int block_count) {
    for (int index = 0; index < block_count * audio_packet_frame_count; ++index, ++frame_count_) {
      const std::int16_t frame[] = {
          static_cast<std::int16_t>(32768 * sample_tone(frame_count_ / 48000.0)),
          static_cast<std::int16_t>(1 + frame_count_ / audio_packet_frame_count)};
      unwritten_.append(reinterpret_cast<const char*>(frame), sizeof(frame));
    }
  }

  void write_bytes(std::size_t max_size = SIZE_MAX) {
    const ssize_t size =
        write(writer_.get(), unwritten_.data(), std::min(max_size, unwritten_.size()));
    unwritten_.erase(0, std::max<ssize_t>(size, 0));
  }

  // The writer fills the pipe and keeps it open.
  void restart_source() {
    write_bytes();
    source_.reset();
    source_ = *open_pcm_pipe_source(directory_ / "sound.pcm");
  }

  // Returns the blocks with a signal among the next block_count. Before each, the writer generates
  // generated_count blocks and writes up to max_size bytes.
  std::vector<AudioBlock> run_blocks(int block_count, int generated_count,
                                     std::size_t max_size = SIZE_MAX) {
    std::vector<AudioBlock> blocks;
    for (; block_count > 0; --block_count, time_ += audio_packet_duration) {
      generate_blocks(generated_count);
      write_bytes(max_size);
      if (AudioBlock block; source_->read_block(time_, block)) blocks.push_back(block);
    }
    return blocks;
  }

  static double get_block_number(const AudioBlock& block) { return 32768 * block.back(); }
  double get_lag_block_count(const AudioBlock& block) const {
    return 1.0 * frame_count_ / audio_packet_frame_count - get_block_number(block);
  }
  void expect_current_tone(const AudioBlock& block) const {
    EXPECT_NEAR(measure_signal(block).rms, tone_rms, 0.03);
    EXPECT_LT(measure_signal(block).max_step, 1.3 * tone_max_step);
    EXPECT_NEAR(get_lag_block_count(block), 1, 2);
  }

  TemporaryDirectory directory_;
  std::unique_ptr<AudioSource> source_ = *open_pcm_pipe_source(directory_ / "sound.pcm");
  FileDescriptor writer_;
  std::string unwritten_;
  int frame_count_ = 0;
  ClusterTime time_{1'800'000'000s};
};

TEST_F(PcmPipeTest, LiveWriterThatIsFasterThanRealTimeDoesNotFallBehind) {
  const FileDescriptor reader(open((directory_ / "sound.pcm").c_str(), O_RDONLY | O_NONBLOCK));
  // In 20 blocks of time: 5% fast, twice real time, and a burst.
  for (const int surplus_block_count : {1, 20, 100}) {
    source_ = make_pcm_stream_source(reader.get(), PcmWriterKind::Live);
    std::vector<AudioBlock> blocks;
    for (int index = 0; index < 40; ++index) {
      if (surplus_block_count == 1) generate_blocks(1);
      blocks = run_blocks(20, 1 + surplus_block_count / 20);
    }
    // The surplus of two windows of 25 blocks can be queued.
    EXPECT_LT(get_lag_block_count(blocks.back()), 3 + 2.5 * surplus_block_count)
        << surplus_block_count;
  }
}

TEST_F(PcmPipeTest, WriterThatEndsWithinAFrameDoesNotShiftTheNextOne) {
  for (const int idle_block_count : {0, 20}) {
    for (const std::size_t partial_size : {1, 2, 3}) {
      SCOPED_TRACE(testing::Message() << idle_block_count << " " << partial_size);
      run_blocks(10, 1);
      run_blocks(1, 1, block_size - frame_size + partial_size);
      start_writer();
      run_blocks(idle_block_count, 0);
      expect_current_tone(run_blocks(10, 1).back());
    }
  }
}

TEST_F(PcmPipeTest, FeedThatIsCutWithinASampleMayResumeOrRestartOnTheSameDescriptor) {
  for (const bool does_restart : {false, true}) {
    for (const std::size_t partial_size : {1, 3}) {
      SCOPED_TRACE(testing::Message() << does_restart << " " << partial_size);
      run_blocks(10, 1);
      run_blocks(1, 1, block_size - frame_size + partial_size);
      run_blocks(20, 0, 0);
      if (does_restart) unwritten_.clear();
      expect_current_tone(run_blocks(10, 1).back());
    }
  }
}

TEST_F(PcmPipeTest, FeedThatIsCutBetweenTwoSamplesAndRestartsKeepsItsChannels) {
  run_blocks(10, 1);
  run_blocks(1, 1, block_size - frame_size / 2);
  run_blocks(20, 0, 0);
  unwritten_.clear();
  const std::vector<AudioBlock> blocks = run_blocks(10, 1);
  ASSERT_FALSE(blocks.empty());
  // The sound must be intact apart from the swap.
  AudioBlock swapped_block = blocks.back();
  for (std::size_t index = 0; index < swapped_block.size(); index += 2)
    std::swap(swapped_block[index], swapped_block[index + 1]);
  expect_current_tone(swapped_block);
  VOXCAST_EXPECT_FAILURE("CLIENT-8", [&] { expect_current_tone(blocks.back()); });
}

TEST_F(PcmPipeTest, RealTimeWriterIsCurrentAfterAStall) {
  run_blocks(100, 1);
  run_blocks(300, 1, 0);
  const double stall_end_number = frame_count_ / 960.0;
  const std::vector<AudioBlock> blocks = run_blocks(100, 1);
  // The stage may have been on hold during the stall.
  for (const AudioBlock& block : blocks) EXPECT_GT(get_block_number(block), stall_end_number - 1);
  expect_current_tone(blocks.back());
}

TEST_F(PcmPipeTest, RealTimeWriterIsCurrentAfterTwoStalls) {
  run_blocks(100, 1);
  run_blocks(20, 1, 0);
  run_blocks(35, 1);
  run_blocks(300, 1, 0);
  const double stall_end_number = frame_count_ / 960.0;
  const std::vector<AudioBlock> blocks = run_blocks(100, 1);
  EXPECT_GT(get_block_number(blocks.front()), stall_end_number - 1);
  expect_current_tone(blocks.back());
}

TEST_F(PcmPipeTest, RealTimeWriterIsCurrentAfterAStallInItsFirstSecond) {
  run_blocks(15, 1);
  run_blocks(300, 1, 0);
  expect_current_tone(run_blocks(150, 1).back());
}

TEST_F(PcmPipeTest, ClipsOnOneDescriptorArePlayedInFull) {
  for (const int block_count : {15, 200, 50, 300}) {
    generate_blocks(block_count);
    EXPECT_NEAR(run_blocks(600, 0).size(), block_count, 2);
  }
}

TEST_F(PcmPipeTest, RealTimeWriterIsCurrentAfterASlowLink) {
  constexpr std::size_t block_size = 4 * std::size_t{audio_packet_frame_count};
  for (const std::size_t max_size : {block_size / 2, block_size / 20, block_size * 3 / 4}) {
    SCOPED_TRACE(max_size);
    run_blocks(100, 1);
    run_blocks(900, 1, max_size);
    expect_current_tone(run_blocks(200, 1).back());
  }
}

TEST_F(PcmPipeTest, RealTimeWriterIsCurrentAfterCatchingUpSlowly) {
  run_blocks(100, 1);
  run_blocks(300, 1, 0);
  expect_current_tone(run_blocks(1400, 1, 5 * std::size_t{audio_packet_frame_count}).back());
}

TEST_F(PcmPipeTest, RealTimeWriterIsCurrentAfterAnInitialBacklogAtTwiceItsRate) {
  generate_blocks(250);
  expect_current_tone(run_blocks(400, 1, 8 * std::size_t{audio_packet_frame_count}).back());
}

TEST_F(PcmPipeTest, RealTimeWriterWithJitterIsCurrentAfterAnInitialBacklog) {
  generate_blocks(150);
  AudioBlock block{};
  for (int second = 0; second < 10; ++second) {
    run_blocks(2, 1, 0);
    block = run_blocks(48, 1, 12 * std::size_t{audio_packet_frame_count}).back();
  }
  EXPECT_LT(get_lag_block_count(block), 10);
}

TEST_F(PcmPipeTest, RealTimeWriterIsCurrentAfterAnInitialBurst) {
  generate_blocks(250);
  const AudioBlock block = run_blocks(400, 1).back();
  EXPECT_NEAR(measure_signal(block).rms, tone_rms, 0.03);
  EXPECT_LE(get_lag_block_count(block), 253);
  VOXCAST_EXPECT_FAILURE("T10-2", [&] { expect_current_tone(block); });
}

TEST_F(PcmPipeTest, RealTimeWriterThatOutlastsTheSourceIsCurrent) {
  generate_blocks(250);
  restart_source();
  expect_current_tone(run_blocks(400, 1).back());
}

TEST_F(PcmPipeTest, FastWriterThatOutlastsTheSourceLosesNothing) {
  generate_blocks(500);
  restart_source();
  EXPECT_NEAR(run_blocks(600, 0).size(), 500, 2);
}

TEST_F(PcmPipeTest, ModeratelyFastWriterLosesNothingInAPauseOfAnyLength) {
  constexpr std::size_t max_size = 5 * std::size_t{audio_packet_frame_count};
  int block_count = 0;
  for (const int pause_block_count : {0, 3, 13, 26, 40, 63}) {
    run_blocks(pause_block_count, 2, 0);
    const AudioBlock block = run_blocks(208, 2, max_size).back();
    block_count += pause_block_count + 208;
    EXPECT_NEAR(get_block_number(block), block_count, 2) << pause_block_count;
  }
}

TEST_F(PcmPipeTest, ModeratelyFastWriterThatPausesLosesNothing) {
  constexpr std::size_t max_size = 5 * std::size_t{audio_packet_frame_count};
  run_blocks(200, 2, max_size);
  run_blocks(8, 2, 0);
  const AudioBlock block = run_blocks(92, 2, max_size).back();
  EXPECT_NEAR(get_block_number(block), 300, 2);
}

TEST_F(PcmPipeTest, WriterAtTwiceRealTimeIsPlayedToItsEnd) {
  run_blocks(305, 2);
  EXPECT_NEAR(run_blocks(400, 0).size(), 305, 2);
}

TEST_F(PcmPipeTest, WriterAtTwiceRealTimeLosesNothing) {
  const std::vector<AudioBlock> blocks = run_blocks(400, 2);
  EXPECT_NEAR(get_block_number(blocks.back()), 400, 2);
}

TEST_F(PcmPipeTest, RealTimeWriterIsCurrentAfterCatchingUpInBursts) {
  run_blocks(100, 1);
  run_blocks(300, 1, 0);
  for (int burst = 0; burst < 25; ++burst) {
    run_blocks(1, 1);
    run_blocks(1, 1, 0);
  }
  expect_current_tone(run_blocks(100, 1).back());
}

TEST_F(PcmPipeTest, NextWriterDoesNotPlayTheRestOfTheLastOne) {
  run_blocks(1, 1, block_size);
  std::int16_t silence[2 * 3 * audio_packet_frame_count] = {};
  run_blocks(20, 0);
  start_writer();
  ASSERT_GT(write(writer_.get(), silence, sizeof(silence)), 0);
  EXPECT_EQ(measure_signal(run_blocks(1, 0).at(0)).peak, 0);
}

TEST_F(PcmPipeTest, FastWriterIsPlayedFromStartToEnd) {
  run_blocks(100, 1);
  for (const int block_count : {50, 300}) {
    start_writer();
    run_blocks(100, 0);
    generate_blocks(block_count);
    EXPECT_NEAR(run_blocks(400, 0).size(), block_count, 2);
  }
}

TEST_F(PcmPipeTest, ReportsAFailedRead) {
  const FileDescriptor unreadable(open(directory_.get_path().c_str(), O_RDONLY));
  source_ = make_pcm_stream_source(unreadable.get());
  EXPECT_TRUE(run_blocks(1, 0).empty());
  EXPECT_FALSE(source_->get_read_status());
}

}  // namespace
}  // namespace voxcast
