#include <algorithm>
#include <cmath>
#include <future>
#include <map>

#include <fmt/core.h>

#include "formats/rgbd_sequence.h"
#include "rig/sources/recording.h"

namespace voxcast {
namespace {

// Frames are decoded ahead on other threads, so one may take several frame intervals.
constexpr std::size_t prefetch_frame_count = 4;

class RecordingSource : public ImageSource {
 public:
  explicit RecordingSource(std::unique_ptr<Recording> recording)
      : recording_(std::move(recording)), frame_times_s_(recording_->get_frame_times_s()) {}

  Result<RigImage> read_image(ClusterTime capture_time) override {
    const std::size_t frame_count = frame_times_s_.size() - 1;
    // Half a frame of offset keeps rounding and timestamp jitter from repeating or skipping frames.
    const double duration_s = frame_times_s_.back();
    const double time_s = std::abs(to_seconds(capture_time.time_since_epoch()));
    const double position_s = std::fmod(time_s + duration_s / (2 * frame_count), duration_s);
    const std::size_t frame_index =
        std::ranges::upper_bound(frame_times_s_, position_s) - frame_times_s_.begin() - 1;

    std::erase_if(loads_, [&](const auto& entry) {
      return (entry.first + frame_count - frame_index) % frame_count >= prefetch_frame_count;
    });
    for (std::size_t offset = 0; offset < prefetch_frame_count; ++offset) {
      const std::size_t index = (frame_index + offset) % frame_count;
      if (loads_.contains(index)) continue;
      loads_[index] =
          std::async(std::launch::async, &Recording::load_frame, recording_.get(), index);
    }
    return loads_[frame_index].get();
  }

  std::vector<std::string> get_notes() const override { return recording_->get_notes(); }

 private:
  std::unique_ptr<Recording> recording_;
  std::vector<double> frame_times_s_;
  std::map<std::size_t, std::shared_future<Result<RigImage>>> loads_;  // By frame index.
};

Status check_positive(std::string_view name, double value) {
  if (value > 0 && std::isfinite(value)) return {};
  return make_error(ErrorCode::InvalidInput, fmt::format("{} {} must be positive", name, value));
}

}  // namespace

Result<std::unique_ptr<ImageSource>> open_recording_source(const RecordingOptions& options) {
  if (options.inputs.empty()) return make_error(ErrorCode::InvalidInput, "inputs is empty");
  VOXCAST_RETURN_IF_ERROR(check_positive("frame_rate_hz", options.frame_rate_hz));
  const bool is_rgbd = options.inputs.size() == 1 && is_rgbd_directory(options.inputs.front());
  auto recording = is_rgbd ? open_rgbd_recording(options) : open_ply_recording(options);
  VOXCAST_RETURN_IF_ERROR(recording);
  return {std::make_unique<RecordingSource>(*std::move(recording))};
}

}  // namespace voxcast
