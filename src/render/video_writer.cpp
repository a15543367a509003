#include "render/video_writer.h"

#include <atomic>
#include <csignal>
#include <functional>
#include <future>
#include <thread>

#include <fmt/core.h>
#include <tbb/concurrent_queue.h>
#include <boost/algorithm/string/predicate.hpp>

#include "core/audio_packet.h"
#include "render/yuv_conversion.h"
#include "replay/staging_directory.h"
#include "runtime/clock.h"
#include "runtime/platform.h"
#include "runtime/thread_pool.h"

namespace voxcast {
namespace {

constexpr int max_render_thread_count = 16;
constexpr int recording_queue_size = 4;
// A live frame behind more than max_live_wait of queued frames repeats the previous picture, and
// its points are released.
constexpr Duration max_live_wait = 500ms, max_live_backlog = 20s;
// A stream counts as working only after this long, since ffmpeg accepts frames before it connects.
constexpr int min_working_stream_duration_s = 3;
constexpr Duration reconnection_interval = 1s;

// Owns the ffmpeg process, and restarts it if a stream fails after it has worked.
class VideoOutput {
 public:
  VideoOutput(VideoOptions video, const PictureOptions& picture,
              std::filesystem::path scratch_directory, bool is_paced)
      : video_(std::move(video)),
        picture_(picture),
        scratch_directory_(std::move(scratch_directory)),
        is_paced_(is_paced) {}

  // Call it before each write_frame(), always on one thread, whose end would kill ffmpeg.
  Status prepare_frame() {
    if (video_.is_stream() && is_paced_) {
      due_time_ = std::max(due_time_, get_monotonic_time() - max_live_wait) +
                  get_video_frame_time(1, video_.frame_rate_hz);
      std::this_thread::sleep_for(due_time_ - get_monotonic_time());
    }
    if (ffmpeg_ || get_monotonic_time() < start_time_) return {};
    ++start_count_;
    ffmpeg_ =
        FfmpegProcess::start_process(video_, picture_.width, picture_.height, scratch_directory_);
    return ffmpeg_ ? Status() : ffmpeg_.error();
  }

  // The frames of an outage are dropped, so that the stream does not stay late.
  Status write_frame(ByteSpan planes, std::span<const float> samples) {
    if (!ffmpeg_) return {};
    Status status = ffmpeg_->write_frame(planes, samples);
    written_count_ += status ? 1 : 0;
    if (status || !video_.is_stream() ||
        written_count_ < std::int64_t{min_working_stream_duration_s} * video_.frame_rate_hz)
      return status;
    fmt::print(stderr, "warning: {}; reconnecting\n", status.error().message);
    ffmpeg_ = status.error();
    start_time_ = get_monotonic_time() + reconnection_interval;
    return {};
  }

  Status finish_output() { return ffmpeg_ ? ffmpeg_->finish_output() : ffmpeg_.error(); }
  int get_reconnection_count() const { return start_count_ - 1; }

 private:
  VideoOptions video_;
  PictureOptions picture_;
  std::filesystem::path scratch_directory_;
  bool is_paced_;
  Result<FfmpegProcess> ffmpeg_ = make_error(ErrorCode::NotFound, "the video has no frame");
  TimePoint due_time_ = TimePoint::min(), start_time_ = TimePoint::min();
  std::int64_t written_count_ = 0;
  int start_count_ = 0;
};

class ThreadedVideoWriter final : public VideoWriter {
 public:
  ThreadedVideoWriter(const RenderOptions& options, bool is_live)
      : options_(options),
        is_live_(is_live),
        scratch_(options.video.is_stream()
                     ? std::filesystem::temp_directory_path()
                     : std::filesystem::absolute(options.video.destination).parent_path()),
        director_(options.camera_path, static_cast<float>(options.picture.width) /
                                           static_cast<float>(options.picture.height)) {
    queue_.set_capacity(is_live ? count_frames(max_live_backlog) : recording_queue_size);
  }

  ~ThreadedVideoWriter() override {
    is_canceled_ = true;
    join_thread();
  }

  Status start_thread() {
    VOXCAST_RETURN_IF_ERROR(scratch_.create_directories());
    std::signal(SIGPIPE, SIG_IGN);
    thread_ = std::thread([this] {
      status_ = write_frames();
      has_failed_ = !status_;
      for (Frame frame; !has_popped_end_;) pop_frame(frame);
    });
    return {};
  }

  Result<CameraView> add_frame(std::shared_ptr<const StageCloud> cloud,
                               std::vector<float> samples) override {
    if (has_failed_) return status_.error();
    const Duration time = get_video_frame_time(frame_count_++, options_.video.frame_rate_hz);
    const CameraView view = director_.select_view(to_seconds(time), cloud.get());
    // An empty stage is never replaced by the previous picture, so that a hold always shows.
    const bool is_repeated = is_live_ && cloud && queue_.size() > count_frames(max_live_wait);
    summary_.repeated_frame_count += is_repeated;
    queue_.push(
        {false, is_repeated, is_repeated ? nullptr : std::move(cloud), view, std::move(samples)});
    return view;
  }

  Result<RenderSummary> finish_video() override {
    join_thread();
    VOXCAST_RETURN_IF_ERROR(status_);
    if (!options_.video.is_stream()) VOXCAST_RETURN_IF_ERROR(scratch_.move_files());
    summary_.frame_count = frame_count_;
    return summary_;
  }

 private:
  struct Frame {
    bool is_end = true, is_repeated = false;
    std::shared_ptr<const StageCloud> cloud;
    CameraView view;
    std::vector<float> samples;
  };

  std::int64_t count_frames(Duration duration) const {
    return duration * options_.video.frame_rate_hz / 1s;
  }

  void join_thread() {
    if (!thread_.joinable()) return;
    queue_.push({});
    thread_.join();
  }

  bool pop_frame(Frame& frame) {
    queue_.pop(frame);
    has_popped_end_ = frame.is_end;
    return !frame.is_end;
  }

  // Each frame is drawn while the previous one passes through the pipes.
  Status write_frames() {
    const int thread_count = std::min(count_available_cores(), max_render_thread_count);
    ThreadPool pool(thread_count);
    const Executor executor{thread_count, std::bind_front(&ThreadPool::run_tasks, &pool)};
    StageRenderer renderer(options_.picture);
    VideoOutput output(options_.video, options_.picture, scratch_.get_path(),
                       /*is_paced=*/!is_live_);
    Bytes planes, next_planes;
    Frame drawn_frame;
    std::future<Status> pending_write;
    for (Frame frame; pop_frame(frame) && !is_canceled_;) {
      const bool is_drawn =
          planes.empty() || (!frame.is_repeated &&
                             (frame.cloud != drawn_frame.cloud || frame.view != drawn_frame.view));
      if (is_drawn) {
        convert_to_yuv(renderer.draw_picture(frame.cloud.get(), frame.view, executor), next_planes,
                       executor);
        drawn_frame = {.cloud = frame.cloud, .view = frame.view};
      }
      if (pending_write.valid()) VOXCAST_RETURN_IF_ERROR(pending_write.get());
      if (is_drawn) planes.swap(next_planes);
      VOXCAST_RETURN_IF_ERROR(output.prepare_frame());
      pending_write = std::async(std::launch::async, [&, samples = std::move(frame.samples)] {
        return output.write_frame(planes, samples);
      });
    }
    if (pending_write.valid()) VOXCAST_RETURN_IF_ERROR(pending_write.get());
    summary_.reconnection_count = output.get_reconnection_count();
    return is_canceled_ ? Status() : output.finish_output();
  }

  const RenderOptions options_;
  const bool is_live_;
  StagingDirectory scratch_;
  CameraDirector director_;
  std::int64_t frame_count_ = 0;
  RenderSummary summary_;
  tbb::concurrent_bounded_queue<Frame> queue_;
  std::atomic<bool> is_canceled_ = false, has_failed_ = false;
  bool has_popped_end_ = false;
  Status status_;  // Of the thread; read it only after has_failed_ or the thread's end.
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<VideoWriter>> VideoWriter::create(const RenderOptions& options,
                                                         bool is_live) {
  const std::string& destination = options.video.destination;
  if (!options.video.is_stream() &&
      (!boost::iends_with(destination, ".mp4") || boost::contains(destination, "://"))) {
    return make_error(ErrorCode::InvalidInput,
                      "--output must be a file that ends in .mp4, or an address that starts with "
                      "rtmp:// or rtmps://");
  }
  if (std::error_code ignored_error; std::filesystem::is_directory(destination, ignored_error))
    return make_error(ErrorCode::InvalidInput, "--output " + destination + " is a directory");
  if (options.picture.width % 2 != 0 || options.picture.height % 2 != 0) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("--size {}x{} must be even, as H.264 requires",
                                  options.picture.width, options.picture.height));
  }
  VOXCAST_RETURN_IF_ERROR(validate_camera_path(options.camera_path));
  auto writer = std::make_unique<ThreadedVideoWriter>(options, is_live);
  VOXCAST_RETURN_IF_ERROR(writer->start_thread());
  return {std::move(writer)};
}

std::int64_t get_video_sample_index(std::int64_t frame_index, int frame_rate_hz) {
  return frame_index * audio_sample_rate_hz / frame_rate_hz;
}

}  // namespace voxcast
