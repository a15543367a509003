#include "render/ffmpeg_process.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include <fmt/format.h>
#include <boost/algorithm/string.hpp>

#include "core/audio_packet.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

constexpr int pipe_size = 1 << 20;  // Linux's default limit.
constexpr double stream_bits_per_pixel = 0.1, min_stream_bitrate_mbps = 0.5;
constexpr int keyframe_interval_s = 2;  // What streaming services ask for.
constexpr std::size_t max_logged_error_size = 600;

std::vector<std::string> make_arguments(const VideoOptions& options, int width, int height,
                                        const std::filesystem::path& scratch_directory) {
  std::vector<std::string> arguments;
  const auto append_words = [&](const std::string& text) {
    std::vector<std::string> words;
    boost::split(words, text, boost::is_space());
    arguments.insert(arguments.end(), words.begin(), words.end());
  };
  // One thread writes both pipes, so -nofind_stream_info keeps ffmpeg from blocking on one of them.
  append_words("ffmpeg -nostdin -loglevel error -y");
  append_words(
      fmt::format("-nofind_stream_info -thread_queue_size 8 -f rawvideo -pixel_format yuv420p "
                  "-video_size {}x{} -framerate {} -i pipe:3",
                  width, height, options.frame_rate_hz));
  append_words(
      fmt::format("-nofind_stream_info -thread_queue_size 4096 -f f32le -ar {} -ac {} -i pipe:4",
                  audio_sample_rate_hz, audio_channel_count));
  append_words("-colorspace bt709 -color_primaries bt709 -color_trc bt709 -color_range tv");
  append_words(fmt::format("-c:v libx264 -preset veryfast -r {} -g {} -c:a aac -b:a 160k",
                           options.frame_rate_hz, keyframe_interval_s * options.frame_rate_hz));
  double bitrate_mbps = options.bitrate_mbps;
  if (bitrate_mbps == 0 && options.is_stream())
    bitrate_mbps = std::max(min_stream_bitrate_mbps,
                            stream_bits_per_pixel * width * height * options.frame_rate_hz / 1e6);
  const auto bitrate = std::llround(1e6 * bitrate_mbps);
  append_words(bitrate > 0 ? fmt::format("-b:v {0} -maxrate {0} -bufsize {1}", bitrate, 2 * bitrate)
                           : "-crf 19");
  if (options.is_stream()) {
    append_words("-sc_threshold 0 -rw_timeout 5000000 -flvflags no_duration_filesize -f flv");
    if (options.destination.starts_with("rtmps://")) append_words("-tls_verify 1");
    arguments.push_back(options.destination);
  } else {
    append_words("-movflags +faststart -f mp4");
    arguments.push_back(
        "file:" +
        (scratch_directory / std::filesystem::path(options.destination).filename()).string());
  }
  return arguments;
}

// Returns the read end and the write end.
Result<std::pair<FileDescriptor, FileDescriptor>> open_pipe() {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return make_errno_error("create a pipe to ffmpeg");
  fcntl(ends[1], F_SETPIPE_SZ, pipe_size);
  return std::pair(FileDescriptor(ends[0]), FileDescriptor(ends[1]));
}

bool write_all(const FileDescriptor& pipe, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(pipe.get(), bytes.data(), bytes.size()));
    if (size < 0) return false;
    bytes = bytes.subspan(size);
  }
  return true;
}

}  // namespace

std::string VideoOptions::get_public_destination() const {
  if (!is_stream()) return destination;
  const std::size_t scheme_size = destination.find("//") + 2;
  const std::string authority =
      destination.substr(scheme_size, destination.find_first_of("/?", scheme_size) - scheme_size);
  return destination.substr(0, scheme_size) + authority.substr(authority.rfind('@') + 1);
}

Result<FfmpegProcess> FfmpegProcess::start_process(const VideoOptions& options, int width,
                                                   int height,
                                                   const std::filesystem::path& scratch_directory) {
  auto picture_pipe = open_pipe(), sound_pipe = open_pipe();
  VOXCAST_RETURN_IF_ERROR(picture_pipe);
  VOXCAST_RETURN_IF_ERROR(sound_pipe);
  FfmpegProcess result;
  result.options_ = options;
  result.log_path_ = scratch_directory / "ffmpeg.log";
  unlink(result.log_path_.c_str());
  // ffmpeg gets its own process group, so that Ctrl-C does not reach it. It exits when its pipes
  // close.
  auto process = ChildProcess::start_process(
      {.arguments = make_arguments(options, width, height, scratch_directory),
       .log_path = result.log_path_,
       .has_own_process_group = true,
       .descriptors = {picture_pipe->first.get(), sound_pipe->first.get()}});
  VOXCAST_RETURN_IF_ERROR(process);
  result.process_ = *std::move(process);
  result.picture_pipe_ = std::move(picture_pipe->second);
  result.sound_pipe_ = std::move(sound_pipe->second);
  return result;
}

Status FfmpegProcess::write_frame(ByteSpan planes, std::span<const float> samples) {
  if (write_all(sound_pipe_, std::as_bytes(samples)) &&
      write_all(picture_pipe_, std::as_bytes(planes)))
    return {};
  std::ignore = finish_output();
  return make_exit_error();
}

Status FfmpegProcess::finish_output() {
  picture_pipe_ = FileDescriptor();
  sound_pipe_ = FileDescriptor();
  // ffmpeg 5 exits with status 0 after some failures of its last writes.
  const bool has_succeeded = process_->wait_for_success();
  std::error_code ignored_error;
  const bool has_errors = std::filesystem::file_size(log_path_, ignored_error) != 0;
  if (!has_succeeded || has_errors) return make_exit_error();
  unlink(log_path_.c_str());
  return {};
}

Error FfmpegProcess::make_exit_error() const {
  const Result<std::string> text = read_text_file(log_path_);
  std::string log = boost::trim_copy(text ? *text : "");
  if (log == "cannot execute ffmpeg")
    return make_error(ErrorCode::NotFound,
                      "`voxcast render` needs the program ffmpeg; install its package");
  const std::string& destination = options_.destination;
  if (options_.is_stream()) {
    boost::replace_all(log, destination, options_.get_public_destination());
    // The stream key is also masked alone, since a server's error message may quote it.
    constexpr std::size_t min_key_size = 6;
    const std::string key = destination.substr(destination.rfind('/') + 1);
    if (key.size() >= min_key_size && !options_.get_public_destination().ends_with(key))
      boost::replace_all(log, key, "KEY");
  }
  boost::replace_all(log, "\n", "; ");
  return make_error(
      ErrorCode::Io,
      fmt::format("ffmpeg cannot write {}: {}", options_.get_public_destination(),
                  log.empty() ? "it has exited" : log.substr(0, max_logged_error_size)));
}

}  // namespace voxcast
