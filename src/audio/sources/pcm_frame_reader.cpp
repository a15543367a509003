#include "audio/sources/pcm_frame_reader.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <tuple>

#include "core/bytes.h"

namespace voxcast {
namespace {

constexpr std::size_t read_size = 4096;
// Samples that are off by a byte are noise: their mean step is about 21,000.
constexpr double min_noise_step = 4096, min_noise_step_ratio = 4;
constexpr std::size_t min_compared_size = 64 * sizeof(PcmFrame);

std::vector<PcmFrame> parse_frames(ByteSpan bytes) {
  std::vector<PcmFrame> frames(bytes.size() / sizeof(PcmFrame));
  if (!frames.empty()) std::memcpy(frames.data(), bytes.data(), frames.size() * sizeof(PcmFrame));
  return frames;
}

// Returns the mean difference between consecutive samples, in the channel where it is larger.
double measure_mean_step(ByteSpan bytes) {
  const std::vector<PcmFrame> frames = parse_frames(bytes);
  std::array<double, audio_channel_count> sums{};
  for (std::size_t index = 1; index < frames.size(); ++index) {
    for (int channel = 0; channel < audio_channel_count; ++channel)
      sums[channel] += std::abs(frames[index][channel] - frames[index - 1][channel]);
  }
  return std::max(sums[0], sums[1]) / static_cast<double>(frames.size() - 1);
}

}  // namespace

Result<PcmFrameReader> PcmFrameReader::open_pipe(const std::filesystem::path& path) {
  const auto make_pipe_error = [&] {
    return make_error(ErrorCode::Io, path.string() + ": " + std::generic_category().message(errno));
  };
  if (mkfifo(path.c_str(), 0600) != 0 && errno != EEXIST) return make_pipe_error();
  if (std::error_code ignored; !is_fifo(path, ignored))
    return make_error(ErrorCode::InvalidInput, path.string() + " is not a named pipe");
  // Being a writer too, this process never reads an end of file. That would be missed anyway if
  // the next writer opened the pipe at once.
  PcmFrameReader reader(open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (reader.file_descriptor_ < 0) return make_pipe_error();
  reader.has_earlier_writer_ = reader.get_pending_size() > 0;
  reader.pipe_ = FileDescriptor(reader.file_descriptor_);
  reader.close_events_ = FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  if (!reader.close_events_.is_open() ||
      inotify_add_watch(reader.close_events_.get(), path.c_str(), IN_CLOSE_WRITE) < 0) {
    return make_errno_error("watch " + path.string() + " with inotify");
  }
  return reader;
}

int PcmFrameReader::get_pending_size() const {
  int pending_size = 0;
  ioctl(file_descriptor_, FIONREAD, &pending_size);
  return pending_size;
}

bool PcmFrameReader::poll_writer_end() {
  std::array<char, read_size> events;
  if (!close_events_.is_open() || read(close_events_.get(), events.data(), events.size()) <= 0)
    return false;
  restart_offset_ = 0;
  const int pending_size = get_pending_size();
  if ((input_.size() + pending_size) % sizeof(PcmFrame) != 0) {
    // The next writer's first byte may be anywhere among the pending ones.
    input_.resize(pending_size);
    std::ignore = read(file_descriptor_, input_.data(), input_.size());
    input_.clear();
  }
  return true;
}

void PcmFrameReader::mark_gap() {
  // An offset of one whole sample swaps the channels, which the signal does not reveal.
  if (input_.size() % sizeof(std::int16_t) != 0) restart_offset_ = input_.size();
}

Result<std::vector<PcmFrame>> PcmFrameReader::read_frames() {
  pollfd request{.fd = file_descriptor_, .events = POLLIN};
  if (poll(&request, 1, 0) > 0) {
    std::array<std::uint8_t, read_size> bytes;
    const ssize_t size = read(file_descriptor_, bytes.data(), bytes.size());
    if (size < 0 && errno != EAGAIN && errno != EINTR) return make_errno_error("read PCM audio");
    input_.insert(input_.end(), bytes.begin(), bytes.begin() + std::max<ssize_t>(size, 0));
  }
  if (restart_offset_ != 0 && input_.size() >= min_compared_size) resolve_alignment();
  std::vector<PcmFrame> frames = parse_frames(input_);
  input_.erase(input_.begin(), input_.begin() + frames.size() * sizeof(PcmFrame));
  return frames;
}

void PcmFrameReader::resolve_alignment() {
  const double continued_step = measure_mean_step(input_),
               restarted_step = measure_mean_step(ByteSpan(input_).subspan(restart_offset_));
  const auto [low_step, high_step] = std::minmax(continued_step, restarted_step);
  if (high_step < std::max(min_noise_step, min_noise_step_ratio * low_step)) return;
  if (restarted_step < continued_step)
    input_.erase(input_.begin(), input_.begin() + restart_offset_);
  restart_offset_ = 0;
}

}  // namespace voxcast
