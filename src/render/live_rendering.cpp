#include "render/live_rendering.h"

#include <algorithm>
#include <deque>
#include <thread>
#include <utility>

#include <fmt/core.h>

#include "core/audio_packet.h"
#include "render/pinhole_view.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr Duration poll_interval = 4ms;
constexpr Duration connection_timeout = 15s;
// After a longer stall of this process, the video continues without making up for it.
constexpr Duration max_lateness = 2s;

HeadPose make_head_pose(const CameraView& view, const PictureOptions& picture) {
  const PinholeView camera(view, picture.width, picture.height);
  const Eigen::Vector3f forward = camera.stage_to_camera.row(2);
  // Requests twice the picture's resolution, since the relay tolerates errors of about a pixel,
  // which are visible in a video.
  constexpr float resolution_factor = 2;
  return {{view.position_m.x(), view.position_m.y(), view.position_m.z()},
          {forward.x(), forward.y(), forward.z()},
          2 * std::atan(camera.center_px.norm() / camera.focal_length_px),
          resolution_factor * camera.focal_length_px};
}

Error make_viewer_error(const ViewerStatus& status) {
  const std::string last_error = status.last_error.data();
  if (status.statistics.state == ViewerState::Denied)
    return make_error(ErrorCode::PermissionDenied, last_error);
  return make_error(ErrorCode::Unavailable,
                    fmt::format("no frame arrived; the state is {}{}{}",
                                get_viewer_state_name(status.statistics.state),
                                last_error.empty() ? "" : ": ", last_error));
}

// Takes a viewer's frames as they become due, and gives them out at the video's rate.
class FrameSampler {
 public:
  FrameSampler(Viewer& viewer, Duration frame_interval)
      : viewer_(viewer), frame_interval_(frame_interval) {}

  bool has_frame() const { return !frames_.empty(); }

  void poll_viewer() {
    const TimePoint now = get_monotonic_time();
    const DisplayedFrame* frame = viewer_.select_frame(now);
    if (frame == nullptr || !frame->is_new) return;
    frames_.emplace_back(
        now, std::make_shared<const StageCloud>(
                 StageCloud{{frame->points.begin(), frame->points.end()}, frame->voxel_size}));
  }

  // Returns the oldest frame that has waited at most 1.5 intervals. Taking the newest would
  // alternately repeat and skip frames that are due near the video's own frame times.
  std::shared_ptr<const StageCloud> take_frame(TimePoint time) {
    while (frames_.size() > 1 && frames_.front().first < time - 3 * frame_interval_ / 2)
      frames_.pop_front();
    if (!frames_.empty()) {
      shown_cloud_ = std::move(frames_.front().second);
      frames_.pop_front();
    }
    return shown_cloud_;
  }

  void clear_frames() {
    frames_.clear();
    shown_cloud_.reset();
  }

 private:
  Viewer& viewer_;
  Duration frame_interval_;
  std::deque<std::pair<TimePoint, std::shared_ptr<const StageCloud>>> frames_;
  std::shared_ptr<const StageCloud> shown_cloud_;
};

Status wait_for_first_frame(Viewer& viewer, FrameSampler& sampler,
                            const std::atomic<bool>& is_stop_requested) {
  bool has_announced_wait = false;
  for (TimePoint deadline = get_monotonic_time() + connection_timeout; !sampler.has_frame();
       sampler.poll_viewer()) {
    const ViewerStatus status = viewer.get_status();
    const ViewerState state = status.statistics.state;
    if (state == ViewerState::OffAir) {
      deadline = get_monotonic_time() + connection_timeout;
      if (!std::exchange(has_announced_wait, true))
        fmt::print(stderr, "Waiting for the stage to go live\n");
    }
    if (is_stop_requested || state == ViewerState::Denied || state == ViewerState::Ended ||
        get_monotonic_time() > deadline)
      return make_viewer_error(status);
    std::this_thread::sleep_for(poll_interval);
  }
  return {};
}

}  // namespace

Result<RenderSummary> render_live_stage(Viewer& viewer, const RenderOptions& options,
                                        Duration duration,
                                        const std::atomic<bool>& is_stop_requested) {
  const auto writer = VideoWriter::create(options, /*is_live=*/true);
  VOXCAST_RETURN_IF_ERROR(writer);
  const int rate_hz = options.video.frame_rate_hz;
  FrameSampler sampler(viewer, get_video_frame_time(1, rate_hz));
  VOXCAST_RETURN_IF_ERROR(wait_for_first_frame(viewer, sampler, is_stop_requested));
  TimePoint start_time = get_monotonic_time();
  ViewerState state = ViewerState::Playing;
  for (std::int64_t index = 0;
       index == 0 || (get_video_frame_time(index, rate_hz) < duration && !is_stop_requested &&
                      state != ViewerState::Ended && state != ViewerState::Denied);
       ++index) {
    TimePoint time = start_time + get_video_frame_time(index, rate_hz);
    if (const Duration lateness = get_monotonic_time() - time; lateness > max_lateness) {
      start_time += lateness;
      time += lateness;
    }
    do {
      std::this_thread::sleep_for(std::min(poll_interval, time - get_monotonic_time()));
      sampler.poll_viewer();
    } while (get_monotonic_time() < time);
    state = viewer.get_status().statistics.state;
    if (state == ViewerState::OffAir) sampler.clear_frames();
    std::vector<float> samples(
        static_cast<std::size_t>(audio_channel_count * (get_video_sample_index(index + 1, rate_hz) -
                                                        get_video_sample_index(index, rate_hz))));
    viewer.pull_audio(time, samples);
    if (state == ViewerState::OffAir) std::ranges::fill(samples, 0.0F);
    const Result<CameraView> view =
        (*writer)->add_frame(sampler.take_frame(time), std::move(samples));
    VOXCAST_RETURN_IF_ERROR(view);
    viewer.set_head_pose(make_head_pose(*view, options.picture));
  }
  Result<RenderSummary> summary = (*writer)->finish_video();
  if (summary && state == ViewerState::Denied)
    return make_error(ErrorCode::PermissionDenied,
                      "the video ends early: " + make_viewer_error(viewer.get_status()).message);
  return summary;
}

}  // namespace voxcast
