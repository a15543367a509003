#include "client/watch/watch_session.h"

#include <functional>
#include <thread>
#include <utility>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "client/watch/file_part_reader.h"
#include "client/watch/playback_meter.h"
#include "core/audio_packet.h"
#include "formats/ply.h"
#include "formats/point_renderer.h"
#include "runtime/clock.h"
#include "runtime/file.h"
#include "runtime/standard_output.h"

namespace voxcast {
namespace {

constexpr int tick_rate_hz = 100;
constexpr Duration tick_interval = Duration(1s) / tick_rate_hz;

std::string dump_line(const nlohmann::json& json) {
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Status print_report(const WatchOptions& options, const nlohmann::json& report) {
  if (options.prints_json) {
    fmt::print("{}\n", dump_line(report));
  } else if (!report.contains("is_summary")) {
    fmt::print("{}\n", format_playback_report(report));
  } else if (report.contains("first_frame_ms")) {
    fmt::print("{} frames; the first after {:.0f} ms, longest freeze {:.0f} ms, oldest {:.0f} ms\n",
               report["frame_count"].get<std::int64_t>(), report["first_frame_ms"].get<double>(),
               report["freeze_max_ms"].get<double>(), report["age_max_ms"].get<double>());
  }
  return flush_standard_output();
}

Status save_frame(const WatchOptions& options, const DisplayedFrame& frame) {
  if (!options.ply_path.empty()) {
    VOXCAST_RETURN_IF_ERROR(write_file(options.ply_path, serialize_ply(frame.points)));
  }
  if (options.png_path.empty()) return {};
  const Result<Bytes> png =
      encode_png(render_points(frame.points, {.voxel_size = frame.voxel_size}));
  VOXCAST_RETURN_IF_ERROR(png);
  return write_file(options.png_path, *png);
}

class WatchSession {
 public:
  WatchSession(const WatchOptions& options, Viewer& viewer, TimePoint start_time)
      : options_(options), viewer_(viewer), start_time_(start_time) {}

  // Returns false when the session is over.
  bool run_tick(TimePoint tick_time) {
    const TimePoint now = get_monotonic_time();
    frame_ = viewer_.select_frame(now);
    if (frame_ && frame_->is_new) {
      if (!first_frame_time_) first_frame_time_ = now;
      interval_meter_.add_frame(now, *frame_);
      total_meter_.add_frame(now, *frame_);
      while (const std::optional<DisplayedCue> cue = viewer_.poll_cue()) record_cue(*cue);
    }
    // There is no audio device; pulling the samples makes the audio statistics real.
    std::array<float, audio_channel_count * audio_sample_rate_hz / tick_rate_hz> samples;
    viewer_.pull_audio(tick_time, samples);

    const ViewerStatus status = viewer_.get_status();
    if (now >= next_report_time_) {
      nlohmann::json report = interval_meter_.make_report(now, status);
      move_cues(report);
      if (!print_report(options_, report)) return false;
      interval_meter_ = interval_meter_.start_next_interval(now, status);
      next_report_time_ = tick_time + 1s;
    }
    const ViewerState state = status.statistics.state;
    return state != ViewerState::Denied && state != ViewerState::Ended &&
           state != ViewerState::NoRecording &&
           (options_.duration_s == 0 || to_seconds(now - start_time_) < options_.duration_s);
  }

  Status report_outcome() {
    const ViewerStatus status = viewer_.get_status();
    nlohmann::json summary = total_meter_.make_report(get_monotonic_time(), status);
    summary["is_summary"] = true;
    move_cues(summary);
    if (first_frame_time_)
      summary["first_frame_ms"] = to_milliseconds(*first_frame_time_ - start_time_);
    VOXCAST_RETURN_IF_ERROR(print_report(options_, summary));
    const std::string last_error = status.last_error.data();
    if (status.statistics.state == ViewerState::Denied)
      return make_error(ErrorCode::PermissionDenied, last_error);
    if (status.statistics.state == ViewerState::NoRecording)
      return make_error(ErrorCode::NotFound, last_error);
    if (frame_) return save_frame(options_, *frame_);
    return make_error(ErrorCode::Unavailable,
                      fmt::format("no frame was displayed; the state is {}{}{}",
                                  get_viewer_state_name(status.statistics.state),
                                  last_error.empty() ? "" : ": ", last_error));
  }

 private:
  // Each line of JSON stays one second's report, so it lists the cues since the previous line.
  void record_cue(const DisplayedCue& cue) {
    const nlohmann::json text = cue.text.data();
    const auto count_microseconds = [](ClusterTime time) {
      return time.time_since_epoch().count();
    };
    if (!options_.prints_json) {
      fmt::print("cue {}: {}\n", cue.channel.data(), dump_line(text));
      std::fflush(stdout);
      return;
    }
    cues_.push_back(
        {{"channel", cue.channel.data()},
         {"text", text},
         {"capture_time_us", count_microseconds(cue.capture_time)},
         {"end_time_us", count_microseconds(cue.end_time)},
         {"is_replaced", cue.is_replaced},
         {"frame_capture_time_us", count_microseconds(frame_->description.frame_id.capture_time)}});
  }

  void move_cues(nlohmann::json& report) {
    if (!cues_.empty()) report["cues"] = std::exchange(cues_, {});
  }

  const WatchOptions& options_;
  Viewer& viewer_;
  TimePoint start_time_;
  TimePoint next_report_time_ = start_time_ + 1s;
  PlaybackMeter interval_meter_{start_time_};
  PlaybackMeter total_meter_{start_time_};
  const DisplayedFrame* frame_ = nullptr;
  std::optional<TimePoint> first_frame_time_;
  nlohmann::json cues_;
};

}  // namespace

Status run_watch_session(const WatchOptions& options, const std::atomic<bool>& is_stop_requested) {
  TimePoint tick_time = get_monotonic_time();
  const auto viewer =
      options.recording_path.empty()
          ? Viewer::connect(options.viewer, options.ca_certificate_pem)
          : Viewer::open(std::bind_front(FilePartReader::open, options.recording_path),
                         options.viewer.start_position.value_or(SeekTarget{}));
  VOXCAST_RETURN_IF_ERROR(viewer);
  (*viewer)->set_bandwidth_limit(options.bandwidth_limit_mbps);
  (*viewer)->set_max_point_count(options.max_point_count);
  (*viewer)->set_decode_thread_count(options.decode_thread_count);
  (*viewer)->set_head_pose(options.head_pose);
  WatchSession session(options, **viewer, tick_time);
  while (!is_stop_requested && session.run_tick(tick_time)) {
    const TimePoint now = get_monotonic_time();
    tick_time = std::max(tick_time + tick_interval, now);
    std::this_thread::sleep_for(tick_time - now);
  }
  return session.report_outcome();
}

}  // namespace voxcast
