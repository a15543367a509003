#include "rig/image_corrector.h"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>

namespace voxcast {
namespace {

// An outdated background no longer covers the floor, so the floor is cut by its height.
constexpr float floor_cut_height_m = 0.02F;
constexpr Duration capture_timeout = 8s;
// Limits on the shift of a camera's pose since the capture. Up to the second, the driver may only
// have refined its estimate, and the background hides no more than it does after a bump.
constexpr float max_current_shift_m = 0.004F, max_usable_shift_m = 0.05F;

// Returns how far the change of the pose moves the camera or a point in its view.
float measure_pose_shift_m(const CameraCalibration& first, const CameraCalibration& second) {
  float shift_m = 0;
  for (const Position3 position : {Position3{0, 0, 0}, {1, 0, 3}, {-1, 0, 3}}) {
    const Position3 from = transform_position(first.camera_to_stage, position),
                    to = transform_position(second.camera_to_stage, position);
    shift_m = std::max(shift_m, std::hypot(to[0] - from[0], to[1] - from[1], to[2] - from[2]));
  }
  return shift_m;
}

// True if camera has a pixel in a direction that background lacks by over a degree.
bool has_wider_view(const CameraCalibration& camera, const CameraCalibration& background) {
  constexpr float max_slope_excess = 0.017F;
  const auto get_edge_slopes = [](const CameraCalibration& view) {
    return std::array{view.center_x / view.focal_x, (view.width - view.center_x) / view.focal_x,
                      view.center_y / view.focal_y, (view.height - view.center_y) / view.focal_y};
  };
  return !std::ranges::equal(
      get_edge_slopes(camera), get_edge_slopes(background),
      [](float slope, float limit) { return slope <= limit + max_slope_excess; });
}

std::string describe_samples_outside(const RigImage& image, const std::array<double, 3>& volume_m) {
  if (image.depths.empty())
    return "the camera's images have no valid depth, or none that the color camera sees";
  PointCloud points;
  unproject_rig_image(image, points);
  const Point& point = points[points.size() / 2];
  const std::array<float, 12>& pose = image.calibration.camera_to_stage;
  return fmt::format(
      "no sample lies within volume_m [{:g}]; the camera is at ({:.2f}, {:.2f}, {:.2f}), faces "
      "({:.2f}, {:.2f}, {:.2f}), and with depth_unit_m {:g} has a sample at ({:.2f}, {:.2f}, "
      "{:.2f})",
      fmt::join(volume_m, ", "), pose[3], pose[7], pose[11], pose[2], pose[6], pose[10],
      image.calibration.depth_unit_m, point.x, point.y, point.z);
}

}  // namespace

Status ImageCorrector::restore_correction(ByteSpan bytes) {
  ByteReader reader(bytes);
  const RigCorrection correction = read_correction(reader);
  const bool is_background_outdated = reader.read<std::uint8_t>() != 0;
  if (!reader.is_complete()) return make_error(ErrorCode::Corrupt, "the correction is malformed");
  correction_ = correction;
  is_background_outdated_ = is_background_outdated;
  return {};
}

Status ImageCorrector::restore_background(ByteSpan bytes) {
  Result<RigImage> limits = parse_rig_image(bytes);
  VOXCAST_RETURN_IF_ERROR(limits);
  background_.emplace(*std::move(limits));
  return {};
}

void ImageCorrector::adopt_correction(const RigCorrection& correction) {
  if (correction.version <= correction_.version) return;
  correction_ = correction;
  is_background_outdated_ |= correction.is_misaligned && background_;
  save_correction();
}

void ImageCorrector::start_background_capture(TimePoint now, std::vector<StageArea> kept_areas) {
  kept_areas_ = std::move(kept_areas);
  empty_stage_images_.emplace();
  capture_deadline_ = now + capture_timeout;
}

const char* ImageCorrector::get_background_state() const {
  if (empty_stage_images_) return "incomplete";
  if (!background_) return "none";
  return is_background_outdated() ? "outdated" : "current";
}

RigImage ImageCorrector::correct_camera_image(TimePoint now, const RigImage& image) {
  if (empty_stage_images_ && now < capture_deadline_) add_empty_stage_image(image);
  check_view(image);
  if (background_) {
    pose_shift_m_ = measure_pose_shift_m(background_->get_limits().calibration, image.calibration);
    is_view_wider_ = has_wider_view(image.calibration, background_->get_limits().calibration);
  }
  RigImage result = background_ && pose_shift_m_ <= max_usable_shift_m
                        ? background_->remove_background(image)
                        : image;
  apply_correction(correction_, result);
  if (!volume_m_) return result;
  return crop_to_volume(result, *volume_m_, is_background_outdated() ? floor_cut_height_m : 0);
}

// It precedes the removal of the background, so the floor of an empty stage counts.
void ImageCorrector::check_view(const RigImage& image) {
  if (!volume_m_ || image.calibration == calibration_in_view_) return;
  if (crop_to_volume(image, *volume_m_, -max_usable_shift_m).depths.empty()) {
    calibration_in_view_.reset();
    view_error_ = describe_samples_outside(image, *volume_m_);
  } else {
    calibration_in_view_ = image.calibration;
    view_error_.clear();
  }
}

bool ImageCorrector::is_background_outdated() const {
  return is_background_outdated_ || is_view_wider_ || pose_shift_m_ > max_current_shift_m;
}

void ImageCorrector::add_empty_stage_image(const RigImage& image) {
  std::vector<RigImage>& images = *empty_stage_images_;
  if (!images.empty() && images.front().calibration != image.calibration) images.clear();
  images.push_back(image);
  if (images.size() < BackgroundModel::recommended_image_count) return;
  SeparatedSet set =
      separate_set(BackgroundModel::from_empty_stage(images).get_limits(), correction_,
                   volume_m_.value_or(std::array{HUGE_VAL, HUGE_VAL, HUGE_VAL}), kept_areas_);
  background_.emplace(std::move(set.limits));
  set_objects_ = std::move(set.objects);
  empty_stage_images_.reset();
  is_background_outdated_ = false;
  Bytes bytes;
  serialize_rig_image(background_->get_limits(), bytes);
  handlers_.save_background(bytes);
  save_correction();
}

void ImageCorrector::save_correction() const {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_correction(writer, correction_);
  writer.write<std::uint8_t>(is_background_outdated_);
  handlers_.save_correction(bytes);
}

}  // namespace voxcast
