#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <deque>

#include "audio/audio_source.h"
#include "audio/sources/resampler.h"

namespace voxcast {
namespace {

using PcmFrame = std::array<std::int16_t, audio_channel_count>;

// All in frames. The queue's lowest level in each window is steered to target_level.
constexpr std::size_t frames_per_millisecond = audio_sample_rate_hz / 1000;
constexpr std::size_t min_level = audio_packet_frame_count + 3 * frames_per_millisecond;
constexpr std::size_t target_level = min_level + 10 * frames_per_millisecond;
// A larger backlog, as at startup, is cut out instead of being resampled away.
constexpr std::size_t max_level = target_level + 20 * frames_per_millisecond;
constexpr std::size_t cross_fade_frame_count = 8 * frames_per_millisecond;
// Exceeds a pipe's capacity, so only a writer that is faster than real time fills the queue.
constexpr std::size_t queue_capacity = 2 * audio_sample_rate_hz;

constexpr int window_block_count = 25;
constexpr double correction_time_frames = 5.0 * audio_sample_rate_hz;

class PcmStreamSource : public AudioSource {
 public:
  PcmStreamSource(int file_descriptor, bool owns_descriptor)
      : file_descriptor_(file_descriptor),
        owns_descriptor_(owns_descriptor),
        resampler_([this](std::span<float> output) { pop_frames(output); }) {}
  ~PcmStreamSource() override {
    if (owns_descriptor_) close(file_descriptor_);
  }

  bool read_block(ClusterTime capture_time, AudioBlock& output) override {
    // What was written while this process was paused is stale.
    const auto missed_count =
        (capture_time - next_capture_time_.value_or(capture_time)) / audio_packet_duration;
    stale_frame_count_ += missed_count * audio_packet_frame_count;
    next_capture_time_ = capture_time + audio_packet_duration;
    fill_queue();
    if (queue_.size() < min_level) return false;
    adjust_rate();
    return resampler_.read_block(ratio_, output);
  }

 private:
  void fill_queue() {
    std::size_t frame_count = 0;
    pollfd request{.fd = file_descriptor_, .events = POLLIN};
    while (queue_.size() < queue_capacity && poll(&request, 1, 0) > 0) {
      const ssize_t size =
          read(file_descriptor_, &input_[input_size_], input_.size() - input_size_);
      if (size <= 0) {
        has_ended_ = size == 0;
        break;
      }
      has_ended_ = false;
      ByteSpan bytes(input_.data(), input_size_ + size);
      for (; bytes.size() >= sizeof(PcmFrame); bytes = bytes.subspan(sizeof(PcmFrame))) {
        std::memcpy(&queue_.emplace_back(), bytes.data(), sizeof(PcmFrame));
        if (frame_count++ < stale_frame_count_) queue_.pop_front();
      }
      std::memmove(input_.data(), bytes.data(), bytes.size());
      input_size_ = bytes.size();
    }
    // A writer that delivers no more than real time has no backlog left: it dropped those frames.
    const bool has_backlog = frame_count > max_level && frame_count < stale_frame_count_;
    stale_frame_count_ =
        has_backlog ? stale_frame_count_ - frame_count + audio_packet_frame_count : 0;
  }

  void adjust_rate() {
    lowest_level_ = std::min(lowest_level_, queue_.size());
    if (++block_count_ % window_block_count != 0) return;
    if (has_ended_ || lowest_level_ >= queue_capacity - max_level) {
      ratio_ = 1;
    } else if (lowest_level_ > max_level) {
      remove_frames(lowest_level_ - target_level);
    } else {
      ratio_ = 1 - (static_cast<double>(lowest_level_) - target_level) / correction_time_frames;
    }
    lowest_level_ = queue_capacity;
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

  int file_descriptor_;
  bool owns_descriptor_;
  std::array<std::uint8_t, 4096> input_{};  // Starts with input_size_ bytes of a partial frame.
  std::size_t input_size_ = 0;
  bool has_ended_ = false;
  std::deque<PcmFrame> queue_;
  std::optional<ClusterTime> next_capture_time_;
  std::size_t stale_frame_count_ = 0;
  Resampler resampler_;
  double ratio_ = 1;
  std::size_t lowest_level_ = queue_capacity;
  std::uint64_t block_count_ = 0;
};

}  // namespace

std::unique_ptr<AudioSource> make_pcm_stream_source(int file_descriptor) {
  return std::make_unique<PcmStreamSource>(file_descriptor, false);
}

Result<std::unique_ptr<AudioSource>> open_pcm_pipe_source(const std::filesystem::path& path) {
  const auto make_pipe_error = [&] {
    return make_error(ErrorCode::Io, path.string() + ": " + std::generic_category().message(errno));
  };
  if (mkfifo(path.c_str(), 0600) != 0 && errno != EEXIST) return make_pipe_error();
  if (std::error_code ignored; !is_fifo(path, ignored))
    return make_error(ErrorCode::InvalidInput, path.string() + " is not a named pipe");
  // Being a writer too, this process never reads an end of file.
  const int file_descriptor = open(path.c_str(), O_RDWR | O_CLOEXEC);
  if (file_descriptor < 0) return make_pipe_error();
  return {std::make_unique<PcmStreamSource>(file_descriptor, true)};
}

}  // namespace voxcast
