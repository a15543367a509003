#include "calibration/rig_correction.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include <Eigen/Geometry>

#include "calibration/camera_geometry.h"

namespace voxcast {
namespace {

void correct_pose(const RigCorrection& correction, CameraCalibration& camera) {
  Eigen::Map<Eigen::Matrix<float, 3, 4, Eigen::RowMajor>> matrix(camera.camera_to_stage.data());
  const Eigen::Vector3f rotation(&correction.geometry[3]);
  matrix.leftCols<3>() =
      Eigen::AngleAxisf(rotation.norm(), rotation.normalized()).toRotationMatrix() *
      matrix.leftCols<3>();
  matrix.col(3) += Eigen::Vector3f(correction.geometry.data());
}

void correct_depths(const RigCorrection& correction, RigImage& image) {
  const float unit_m = image.calibration.depth_unit_m;
  std::array<float, depth_term_count> weights;
  for (int term = 0; term < depth_term_count; ++term)
    weights[term] = correction.geometry[pose_parameter_count + term] / unit_m;
  visit_sample_rays(image, [=, depths = image.depths.data()](std::size_t index, PixelRay ray) {
    const auto terms = get_depth_terms(ray.slope_x, ray.slope_y, depths[index] * unit_m);
    const float depth =
        std::inner_product(terms.begin(), terms.end(), weights.begin(), depths[index] + 0.5F);
    depths[index] = static_cast<std::uint16_t>(std::min(std::max(1.0F, depth), 65535.0F));
  });
}

void correct_colors(const RigCorrection& correction, RigImage& image) {
  std::array<std::array<std::uint8_t, 256>, 3> tables;
  for (int channel = 0; channel < 3; ++channel) {
    const float gain = std::exp(correction.log_color_gains[channel]);
    for (int value = 0; value < 255; ++value)
      tables[channel][value] = std::min(value * gain + 0.5F, 255.0F);
    tables[channel][255] = 255;  // The true value of a saturated sample is at least this high.
  }
  for (Color& color : image.colors)
    color = {tables[0][color.red], tables[1][color.green], tables[2][color.blue]};
}

}  // namespace

void apply_correction(const RigCorrection& correction, RigImage& image) {
  if (image.calibration.model != CameraModel::Pinhole) return;
  if (correction.geometry != RigCorrection().geometry) {
    correct_pose(correction, image.calibration);
    correct_depths(correction, image);
  }
  if (correction.log_color_gains != RigCorrection().log_color_gains)
    correct_colors(correction, image);
}

void write_correction(ByteWriter& writer, const RigCorrection& correction) {
  writer.write<std::uint32_t>(correction.version);
  if (correction.version == 0) return;
  writer.write<std::uint8_t>(correction.is_misaligned);
  for (const float value : correction.geometry) writer.write<float>(value);
  for (const float value : correction.log_color_gains) writer.write<float>(value);
}

RigCorrection read_correction(ByteReader& reader) {
  RigCorrection correction{.version = reader.read<std::uint32_t>()};
  if (correction.version == 0) return correction;
  correction.is_misaligned = reader.read<std::uint8_t>() != 0;
  const auto read_parameter = [&] {
    const float value = reader.read<float>();
    if (!(std::abs(value) <= max_parameter_magnitude)) reader.set_failed();
    return value;
  };
  std::ranges::generate(correction.geometry, read_parameter);
  std::ranges::generate(correction.log_color_gains, read_parameter);
  return correction;
}

}  // namespace voxcast
