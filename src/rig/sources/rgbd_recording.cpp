#include <algorithm>

#include <fmt/core.h>

#include "formats/color_image.h"
#include "formats/rgbd_sequence.h"
#include "rig/sources/recording.h"
#include "rig/sources/stage_placement.h"

namespace voxcast {
namespace {

// The camera looks at the stage from the audience: its y and z axes are the stage's, negated.
constexpr CameraCalibration audience_view_calibration{
    .depth_unit_m = 1.0F / 5000, .camera_to_stage = {1, 0, 0, 0, 0, -1, 0, 0, 0, 0, -1, 0}};

// The TUM layout stores no intrinsics. These have the field of view of its freiburg3 sequences.
RgbdIntrinsics make_default_intrinsics(const DepthRaster& depth) {
  const float scale_x = depth.width / 640.0F, scale_y = depth.height / 480.0F;
  return {535.4F * scale_x, 539.2F * scale_x, 320.1F * scale_x, 247.6F * scale_y};
}

// Removes points beyond twice the median depth, so that a distant wall does not shrink the subject.
void remove_background(PointCloud& points) {
  if (points.empty()) return;
  const auto median = points.begin() + std::ssize(points) / 2;
  std::ranges::nth_element(points, median, {}, &Point::z);
  std::erase_if(points, [min_z = 2 * median->z](const Point& point) { return point.z < min_z; });
}

class RgbdRecording : public Recording {
 public:
  RgbdRecording(const RecordingOptions& options, std::vector<RgbdFrameFiles> frames,
                std::optional<RgbdIntrinsics> intrinsics)
      : frames_(std::move(frames)),
        intrinsics_(intrinsics),
        last_frame_duration_s_(1 / options.frame_rate_hz) {}

  Status choose_placement(RecordingOptions options) {
    // Unprojected points are in meters.
    if (options.placement.unit_m > 0)
      calibration_.depth_unit_m = std::exchange(options.placement.unit_m, 1);
    const auto load_points = [&](std::size_t frame_index) -> Result<PointCloud> {
      const auto image = load_frame(frame_index);
      VOXCAST_RETURN_IF_ERROR(image);
      PointCloud points;
      unproject_rig_image(*image, points);
      remove_background(points);
      return points;
    };
    // Both images are decoded in full, however few pixels are valid.
    constexpr std::size_t min_frame_point_count = 1'000'000;
    const auto placement =
        place_recording(frames_.size(), load_points, options, min_frame_point_count);
    VOXCAST_RETURN_IF_ERROR(placement);
    for (int row = 0; row < 3; ++row) {
      for (int column = 0; column < 3; ++column) {
        // The matrix of audience_view_calibration is diagonal.
        calibration_.camera_to_stage[4 * row + column] =
            placement->matrix[row][column] * audience_view_calibration.camera_to_stage[5 * column];
      }
      calibration_.camera_to_stage[4 * row + 3] = placement->offset[row];
    }
    notes_ = placement->notes;
    return {};
  }

  std::vector<double> get_frame_times_s() const override {
    std::vector<double> times_s;
    for (const RgbdFrameFiles& frame : frames_) times_s.push_back(frame.time_s - frames_[0].time_s);
    times_s.push_back(times_s.back() + last_frame_duration_s_);
    return times_s;
  }

  Result<RigImage> load_frame(std::size_t frame_index) const override {
    const RgbdFrameFiles& files = frames_[frame_index];
    const auto depth = read_depth_png(files.depth_path);
    VOXCAST_RETURN_IF_ERROR(depth);
    const auto color = read_color_image(files.color_path, depth->width, depth->height);
    VOXCAST_RETURN_IF_ERROR(color);
    const RgbdIntrinsics intrinsics = intrinsics_.value_or(make_default_intrinsics(*depth));
    CameraCalibration calibration = calibration_;
    calibration.focal_x = intrinsics.focal_x;
    calibration.focal_y = intrinsics.focal_y;
    calibration.center_x = intrinsics.center_x;
    calibration.center_y = intrinsics.center_y;
    calibration.width = static_cast<std::uint16_t>(depth->width);
    calibration.height = static_cast<std::uint16_t>(depth->height);
    return make_rig_image(calibration, depth->pixels, color->pixels);
  }

  std::vector<std::string> get_notes() const override { return notes_; }

 private:
  std::vector<RgbdFrameFiles> frames_;
  std::optional<RgbdIntrinsics> intrinsics_;
  CameraCalibration calibration_ = audience_view_calibration;
  double last_frame_duration_s_;
  std::vector<std::string> notes_;
};

}  // namespace

Result<std::unique_ptr<Recording>> open_rgbd_recording(const RecordingOptions& options) {
  auto frames = list_rgbd_frames(options.inputs.front());
  VOXCAST_RETURN_IF_ERROR(frames);
  const auto intrinsics = read_rgbd_intrinsics(options.inputs.front());
  VOXCAST_RETURN_IF_ERROR(intrinsics);
  auto recording = std::make_unique<RgbdRecording>(options, *std::move(frames), *intrinsics);
  VOXCAST_RETURN_IF_ERROR(recording->choose_placement(options));
  return {std::move(recording)};
}

}  // namespace voxcast
