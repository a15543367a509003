#include <fmt/core.h>

#include "formats/ply_sequence.h"
#include "rig/sources/point_cloud_image.h"
#include "rig/sources/recording.h"

namespace voxcast {
namespace {

class PlyRecording : public Recording {
 public:
  PlyRecording(RecordingOptions options, PlySequence sequence)
      : options_(std::move(options)), sequence_(std::move(sequence)) {}

  Status choose_placement() {
    sequence_.set_offset(sequence_.find_centered_offset());
    std::string warning;
    const auto load_points = [&](std::size_t frame_index) -> Result<PointCloud> {
      Result<PlyCloud> cloud = load_cloud(frame_index);
      VOXCAST_RETURN_IF_ERROR(cloud);
      if (warning.empty()) warning = cloud->warning;
      return std::move(cloud->points);
    };
    const auto placement = place_recording(sequence_.get_paths().size(), load_points, options_);
    VOXCAST_RETURN_IF_ERROR(placement);
    placement_ = *placement;
    if (!warning.empty()) placement_.notes.push_back(warning);
    return {};
  }

  std::vector<double> get_frame_times_s() const override {
    std::vector<double> times_s;
    for (std::size_t index = 0; index <= sequence_.get_paths().size(); ++index) {
      times_s.push_back(index / options_.frame_rate_hz);
    }
    return times_s;
  }

  Result<RigImage> load_frame(std::size_t frame_index) const override {
    Result<PlyCloud> cloud = load_cloud(frame_index);
    VOXCAST_RETURN_IF_ERROR(cloud);
    return make_point_cloud_image(cloud->points, options_.voxel_size_m, placement_);
  }

  std::vector<std::string> get_notes() const override { return placement_.notes; }

 private:
  Result<PlyCloud> load_cloud(std::size_t frame_index) const {
    auto cloud = sequence_.read_frame(frame_index);
    VOXCAST_RETURN_IF_ERROR(cloud);
    if (cloud->points.size() > max_rig_image_sample_count) {
      return make_error(ErrorCode::LimitExceeded,
                        fmt::format("{}: {} points exceed a rig's limit of {}",
                                    sequence_.get_paths()[frame_index].string(),
                                    cloud->points.size(), max_rig_image_sample_count));
    }
    return cloud;
  }

  RecordingOptions options_;
  PlySequence sequence_;
  StagePlacement placement_;
};

}  // namespace

Result<std::unique_ptr<Recording>> open_ply_recording(const RecordingOptions& options) {
  auto sequence = PlySequence::open(options.inputs);
  VOXCAST_RETURN_IF_ERROR(sequence);
  auto recording = std::make_unique<PlyRecording>(options, *std::move(sequence));
  VOXCAST_RETURN_IF_ERROR(recording->choose_placement());
  return {std::move(recording)};
}

}  // namespace voxcast
