#include "rig/image_corrector.h"

#include <algorithm>
#include <cmath>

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

void ImageCorrector::start_background_capture(TimePoint now) {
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
  if (background_)
    pose_shift_m_ = measure_pose_shift_m(background_->get_limits().calibration, image.calibration);
  RigImage result = background_ && pose_shift_m_ <= max_usable_shift_m
                        ? background_->remove_background(image)
                        : image;
  apply_correction(correction_, result);
  if (!volume_m_) return result;
  return crop_to_volume(result, *volume_m_, is_background_outdated() ? floor_cut_height_m : 0);
}

bool ImageCorrector::is_background_outdated() const {
  return is_background_outdated_ || pose_shift_m_ > max_current_shift_m;
}

void ImageCorrector::add_empty_stage_image(const RigImage& image) {
  std::vector<RigImage>& images = *empty_stage_images_;
  if (!images.empty() && images.front().calibration != image.calibration) images.clear();
  images.push_back(image);
  if (images.size() < BackgroundModel::recommended_image_count) return;
  background_ = BackgroundModel::from_empty_stage(images);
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
