#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <future>
#include <map>
#include <set>

#include <fmt/core.h>
#include <boost/algorithm/string/predicate.hpp>

#include "formats/rgbd_sequence.h"
#include "rig/sources/recording.h"

namespace voxcast {
namespace {

// Frames are decoded ahead on other threads, so one may take several frame intervals.
constexpr std::int64_t prefetch_frame_count = 4;

class RecordingSource : public ImageSource {
 public:
  explicit RecordingSource(std::unique_ptr<Recording> recording)
      : recording_(std::move(recording)), frame_times_s_(recording_->get_frame_times_s()) {}

  Result<bool> prefetch_images(ClusterTime capture_time, Duration frame_interval) override {
    // Frames that are due sooner would be loaded too late, and are skipped.
    const std::int64_t first_offset = load_duration_.load() * 3 / 2 / frame_interval;
    const std::int64_t end_offset = first_offset + prefetch_frame_count;
    // The range is twice as long, since load_duration_ varies.
    std::set<std::size_t> due_indexes;
    for (std::int64_t offset = 0; offset < 2 * end_offset; ++offset)
      due_indexes.insert(find_frame_index(capture_time + offset * frame_interval));
    // Erasing a running load would wait for it.
    std::erase_if(loads_, [&](const auto& entry) {
      return is_finished(entry.second) && !due_indexes.contains(entry.first);
    });

    auto running_count =
        std::ranges::count_if(loads_, [](const auto& entry) { return !is_finished(entry.second); });
    for (std::int64_t offset = first_offset;
         offset < end_offset && running_count < prefetch_frame_count; ++offset) {
      const std::size_t index = find_frame_index(capture_time + offset * frame_interval);
      if (loads_.contains(index)) continue;
      loads_[index] = std::async(std::launch::async, &RecordingSource::load_frame, this, index);
      ++running_count;
    }

    const auto load = loads_.find(find_frame_index(capture_time));
    if (load != loads_.end() && is_finished(load->second)) return true;
    if (load_duration_.load() <= prefetch_frame_count * frame_interval) return false;
    return make_error(
        ErrorCode::LimitExceeded,
        fmt::format("a frame of the recording takes {:.0f} ms to load, so frames are skipped",
                    1000 * to_seconds(load_duration_.load())));
  }

  Result<RigImage> read_image(ClusterTime capture_time) override {
    const std::size_t frame_index = find_frame_index(capture_time);
    const auto load = loads_.find(frame_index);
    return load == loads_.end() ? load_frame(frame_index) : load->second.get();
  }

  std::vector<std::string> get_notes() const override { return recording_->get_notes(); }

 private:
  using Load = std::shared_future<Result<RigImage>>;

  static bool is_finished(const Load& load) {
    return load.wait_for(0s) == std::future_status::ready;
  }

  std::size_t find_frame_index(ClusterTime capture_time) const {
    const std::size_t frame_count = frame_times_s_.size() - 1;
    // Half a frame of offset keeps rounding and timestamp jitter from repeating or skipping frames.
    const double duration_s = frame_times_s_.back();
    const double time_s = std::abs(to_seconds(capture_time.time_since_epoch()));
    const double position_s = std::fmod(time_s + duration_s / (2 * frame_count), duration_s);
    return std::ranges::upper_bound(frame_times_s_, position_s) - frame_times_s_.begin() - 1;
  }

  Result<RigImage> load_frame(std::size_t frame_index) {
    const auto start_time = std::chrono::steady_clock::now();
    Result<RigImage> image = recording_->load_frame(frame_index);
    load_duration_ =
        std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start_time);
    return image;
  }

  std::unique_ptr<Recording> recording_;
  std::vector<double> frame_times_s_;
  std::atomic<Duration> load_duration_{Duration::zero()};  // Of the last finished load.
  std::map<std::size_t, Load> loads_;  // By frame index. Last, since the loads use other members.
};

bool has_unknown_extension(const std::filesystem::path& input) {
  std::error_code ignored_error;
  return std::filesystem::is_regular_file(input, ignored_error) &&
         !boost::iequals(input.extension().string(), ".ply");
}

Status check_positive(std::string_view name, double value) {
  if (value > 0 && std::isfinite(value)) return {};
  return make_error(ErrorCode::InvalidInput, fmt::format("{} {} must be positive", name, value));
}

}  // namespace

std::unique_ptr<ImageSource> make_recording_source(std::unique_ptr<Recording> recording) {
  return std::make_unique<RecordingSource>(std::move(recording));
}

Result<std::unique_ptr<ImageSource>> open_recording_source(const RecordingOptions& options) {
  if (options.inputs.empty()) return make_error(ErrorCode::InvalidInput, "inputs is empty");
  VOXCAST_RETURN_IF_ERROR(check_positive("frame_rate_hz", options.frame_rate_hz));
  const bool is_rgbd = options.inputs.size() == 1 && is_rgbd_directory(options.inputs.front());
  const bool is_vxc = options.inputs.size() == 1 &&
                      boost::iequals(options.inputs.front().extension().string(), ".vxc");
  auto recording = is_vxc    ? open_vxc_recording(options)
                   : is_rgbd ? open_rgbd_recording(options)
                             : open_ply_recording(options);
  if (!recording && !is_vxc && std::ranges::any_of(options.inputs, has_unknown_extension)) {
    return make_error(recording.error().code,
                      recording.error().message +
                          "; a .bag file needs images = \"realsense\", and a recording is PLY "
                          "files, a directory of them, a directory of RGB-D "
                          "images, or one .vxc file");
  }
  VOXCAST_RETURN_IF_ERROR(recording);
  return make_recording_source(*std::move(recording));
}

}  // namespace voxcast
