#include <algorithm>
#include <chrono>
#include <deque>

#include "audio/audio_source.h"
#include "audio/sources/pcm_frame_reader.h"
#include "audio/sources/resampler.h"

namespace voxcast {
namespace {

// All in frames. The queue's lowest level in each window is steered to target_level.
constexpr std::size_t frames_per_millisecond = audio_sample_rate_hz / 1000;
constexpr std::size_t min_level = audio_packet_frame_count + 3 * frames_per_millisecond;
constexpr std::size_t target_level = min_level + 10 * frames_per_millisecond;
// A larger backlog, as at startup, is cut out instead of being resampled away.
constexpr std::size_t max_level = target_level + 20 * frames_per_millisecond;
constexpr std::size_t cross_fade_frame_count = 8 * frames_per_millisecond;
// Exceeds a pipe's capacity, so only a writer that is faster than real time fills the queue. The
// queue also has room for what a real-time writer may have to catch up on, to max_owed_frame_count.
constexpr std::size_t queue_capacity = 2 * audio_sample_rate_hz;
constexpr std::size_t max_owed_frame_count = 120 * audio_sample_rate_hz;

// A writer without input for this many blocks has stalled or ended.
constexpr std::size_t min_stall_block_count = 10;
// A writer with input in fewer blocks between two gaps may be writing whole clips.
constexpr std::size_t min_paced_block_count = 10;
constexpr int window_block_count = 25;
// A window with more input is part of a burst.
constexpr std::size_t max_real_time_input = 4 * window_block_count * audio_packet_frame_count;
constexpr std::size_t max_steady_growth = 10 * frames_per_millisecond;  // Of the queue in a window.
// A pause of a faster writer, or its end, stops that growth for up to three windows with input.
constexpr int min_stable_window_count = 4;
// The first of these windows may hold the end of a burst.
constexpr int min_real_time_window_count = 2;
// After this many real-time windows without an underrun, a writer has caught up.
constexpr int caught_up_window_count = 20;
constexpr double correction_time_frames = 5.0 * audio_sample_rate_hz;

class PcmStreamSource : public AudioSource {
 public:
  PcmStreamSource(PcmFrameReader reader, PcmWriterKind writer_kind)
      : reader_(std::move(reader)),
        is_live_(writer_kind == PcmWriterKind::Live),
        resampler_([this](std::span<float> output) { pop_frames(output); }) {
    // That writer may have buffered the time without a reader, and must not be blocked on it.
    if (reader_.has_earlier_writer()) surplus_frame_count_ = max_owed_frame_count;
  }

  bool read_block(ClusterTime capture_time, AudioBlock& output) override {
    if (!next_capture_time_) {
      owed_frame_count_ = (std::chrono::steady_clock::now() - open_time_) / audio_packet_duration *
                          audio_packet_frame_count;
    }
    // What was written while this process was paused is stale.
    const auto missed_count =
        (capture_time - next_capture_time_.value_or(capture_time)) / audio_packet_duration;
    add_stale_blocks(std::max<std::int64_t>(missed_count, 0));
    next_capture_time_ = capture_time + audio_packet_duration;
    if (reader_.poll_writer_end()) {
      real_time_window_count_ = 0;
      owed_frame_count_ = surplus_frame_count_ = 0;
      input_block_count_ = 0;
      was_real_time_ = false;
    }
    fill_queue();
    if (queue_.size() < min_level) {
      record_underrun();
      return false;
    }
    adjust_rate();
    return resampler_.read_block(ratio_, output);
  }

  Status get_read_status() const override { return status_; }

 private:
  struct Window {
    int block_count = 0;
    std::size_t input_frame_count = 0, lowest_level = SIZE_MAX, highest_level = 0;
    bool has_blocked_writer = false;
  };

  void add_stale_blocks(std::size_t block_count) {
    stale_frame_count_ += block_count * audio_packet_frame_count;
    owed_frame_count_ += block_count * audio_packet_frame_count;
  }

  // A slow link owes the sound of its underruns too. restart_playback() accounts for a stall.
  void record_underrun() {
    steady_window_count_ = 0;
    if (input_block_count_ > 0 && idle_block_count_ < min_stall_block_count)
      owed_frame_count_ += audio_packet_frame_count;
  }

  bool is_full() const {
    return queue_.size() >= queue_capacity + std::min(owed_frame_count_ + surplus_frame_count_,
                                                      max_owed_frame_count);
  }
  bool is_real_time() const { return real_time_window_count_ >= min_real_time_window_count; }

  void fill_queue() {
    std::size_t frame_count = 0;
    status_ = {};
    while (!is_full()) {
      const Result<std::vector<PcmFrame>> frames = reader_.read_frames();
      if (!frames) status_ = frames.error();
      if (!frames || frames->empty()) break;
      if (idle_block_count_ >= min_stall_block_count) restart_playback();
      idle_block_count_ = 0;
      for (const PcmFrame& frame : *frames) {
        queue_.push_back(frame);
        if (frame_count++ < stale_frame_count_) queue_.pop_front();
      }
    }
    if (is_live_ && is_full()) remove_frames(queue_.size() - target_level);
    window_.input_frame_count += frame_count;
    window_.has_blocked_writer |= is_full();
    if (is_full()) was_real_time_ = false;
    input_block_count_ += frame_count > 0;
    if (frame_count == 0 && !is_full()) reader_.mark_gap();
    idle_block_count_ += frame_count == 0 && queue_.size() < min_level;
    // A writer that delivers no more than real time has no backlog left: it dropped those frames.
    const bool has_backlog = frame_count > max_level && frame_count < stale_frame_count_;
    stale_frame_count_ =
        has_backlog ? stale_frame_count_ - frame_count + audio_packet_frame_count : 0;
  }

  // Drops what precedes a gap. A real-time writer may now deliver the sound of the gap itself.
  void restart_playback() {
    was_real_time_ =
        is_real_time() || (was_real_time_ && input_block_count_ >= min_paced_block_count);
    if (was_real_time_) {
      add_stale_blocks(idle_block_count_);
    } else if (input_block_count_ > 0) {
      // The writer's rate is unknown, and can be measured only if a backlog does not block it.
      owed_frame_count_ += idle_block_count_ * audio_packet_frame_count;
    }
    input_block_count_ = 0;
    queue_.clear();
    resampler_.discard_input();
    window_ = {};
    real_time_window_count_ = 0;
  }

  // Only a live or real-time writer has a backlog. What any other has queued is played in full.
  void adjust_rate() {
    window_.lowest_level = std::min(window_.lowest_level, queue_.size());
    window_.highest_level = std::max(window_.highest_level, queue_.size());
    if (++window_.block_count < window_block_count) return;
    const Window window = std::exchange(window_, {});
    ratio_ = 1;
    if (window.has_blocked_writer || window.input_frame_count > max_real_time_input) {
      real_time_window_count_ = steady_window_count_ = 0;
      if (is_live_ && window.lowest_level > max_level)
        remove_frames(window.lowest_level - target_level);
    } else if (window.input_frame_count > 0) {
      // A late write lowers only the lowest level.
      const bool is_growing = window.highest_level > previous_highest_level_ + max_steady_growth;
      previous_highest_level_ = window.highest_level;
      ++real_time_window_count_;
      if (++steady_window_count_ == caught_up_window_count) owed_frame_count_ = 0;
      if (window.lowest_level <= max_level) {
        ratio_ -=
            (static_cast<double>(window.lowest_level) - target_level) / correction_time_frames;
      } else if (is_live_) {
        remove_frames(window.lowest_level - target_level);
      } else if (is_real_time()) {
        cut_backlog(window.lowest_level - target_level, is_growing);
      }
    }
  }

  // A queue that keeps growing beyond what the writer owes may be that of a faster writer. It is
  // not blocked, so that it shows whether it returns to real time.
  void cut_backlog(std::size_t frame_count, bool is_growing) {
    stable_window_count_ = is_growing ? 0 : stable_window_count_ + 1;
    const bool may_be_fast =
        is_growing || (surplus_frame_count_ > 0 && stable_window_count_ < min_stable_window_count);
    surplus_frame_count_ = may_be_fast && frame_count > owed_frame_count_ ? frame_count : 0;
    if (surplus_frame_count_ > 0) return;
    remove_frames(frame_count);
    owed_frame_count_ -= std::min(owed_frame_count_, frame_count);
    previous_highest_level_ -= frame_count;
    steady_window_count_ = 0;
  }

  void remove_frames(std::size_t frame_count) {
    for (std::size_t index = 0; index < cross_fade_frame_count; ++index) {
      const float weight = static_cast<float>(index) / cross_fade_frame_count;
      for (int channel = 0; channel < audio_channel_count; ++channel) {
        std::int16_t& sample = queue_[frame_count + index][channel];
        sample = static_cast<std::int16_t>(weight * sample + (1 - weight) * queue_[index][channel]);
      }
    }
    queue_.erase(queue_.begin(), queue_.begin() + frame_count);
  }

  void pop_frames(std::span<float> output) {
    std::ranges::fill(output, 0.0F);
    for (auto sample = output.begin(); sample != output.end() && !queue_.empty();
         queue_.pop_front()) {
      for (const std::int16_t value : queue_.front()) *sample++ = value / 32768.0F;
    }
  }

  PcmFrameReader reader_;
  bool is_live_;
  std::chrono::steady_clock::time_point open_time_ = std::chrono::steady_clock::now();
  Status status_;
  std::deque<PcmFrame> queue_;
  std::optional<ClusterTime> next_capture_time_;
  std::size_t stale_frame_count_ = 0;    // To drop from the next input.
  std::size_t owed_frame_count_ = 0;     // The largest backlog that a real-time writer may have.
  std::size_t surplus_frame_count_ = 0;  // A backlog that was not cut.
  std::size_t idle_block_count_ = 0;
  Resampler resampler_;
  double ratio_ = 1;
  Window window_;
  int stable_window_count_ = 0;             // With a backlog that did not grow.
  std::size_t previous_highest_level_ = 0;  // Of the last window with input and no burst.
  int real_time_window_count_ = 0;          // With input, since the last burst, gap or writer.
  int steady_window_count_ = 0;             // With input, since the last burst or underrun.
  std::size_t input_block_count_ = 0;       // Since the last gap or writer.
  bool was_real_time_ = false;              // At the last gap.
};

}  // namespace

std::unique_ptr<AudioSource> make_pcm_stream_source(int file_descriptor,
                                                    PcmWriterKind writer_kind) {
  return std::make_unique<PcmStreamSource>(PcmFrameReader(file_descriptor), writer_kind);
}

Result<std::unique_ptr<AudioSource>> open_pcm_pipe_source(const std::filesystem::path& path) {
  Result<PcmFrameReader> reader = PcmFrameReader::open_pipe(path);
  VOXCAST_RETURN_IF_ERROR(reader);
  return {std::make_unique<PcmStreamSource>(*std::move(reader), PcmWriterKind::Unknown)};
}

}  // namespace voxcast
