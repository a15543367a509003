#include "scene/camera/depth_sensor.h"

#include <complex>

namespace voxcast::scene {
namespace {

// Quantizes samples into an image. Faster than RigImage::append_sample, since it has a capacity.
class ImageBuilder {
 public:
  ImageBuilder(const CameraCalibration& calibration, std::size_t capacity)
      : image_{calibration, {}, std::vector<std::uint16_t>(capacity), std::vector<Color>(capacity)},
        scales_{UINT8_MAX, UINT8_MAX, UINT8_MAX, 1 / calibration.depth_unit_m} {}

  [[gnu::always_inline]] void append_sample(const IdealSample& sample, Float4 values) {
    if (const int pixel = sample.row << 16 | sample.column; pixel != next_pixel_++) {
      image_.runs.emplace_back(sample.row, sample.column, 0);
      next_pixel_ = pixel + 1;
    }
    ++image_.runs.back().pixel_count;
    constexpr Float4 limits = {UINT8_MAX, UINT8_MAX, UINT8_MAX, UINT16_MAX};
    const Int4 levels =
        truncate_lanes(min_lanes(max_lanes(values * scales_ + 0.5F, Float4{}), limits));
    image_.depths[sample_count_] = static_cast<std::uint16_t>(levels[3]);
    image_.colors[sample_count_++] = Color(levels[0], levels[1], levels[2]);
  }

  RigImage take_image() {
    image_.depths.resize(sample_count_);
    image_.colors.resize(sample_count_);
    return std::move(image_);
  }

 private:
  RigImage image_;
  Float4 scales_;
  std::size_t sample_count_ = 0;
  int next_pixel_ = -1;
};

// One rig's color gains, and its depth bias: a plane wave across the image.
class SystematicError {
 public:
  SystematicError(const CameraCalibration& camera, const CameraErrors& errors, Random random) {
    constexpr double radians_per_focal_length = 3;
    for (int channel = 0; channel < 3; ++channel)
      gains_[channel] += errors.color_gain_error * random.draw_uniform(-1, 1);
    if (errors.depth_bias_mm == 0) return;
    const double direction = random.draw_uniform(0, two_pi), phase = random.draw_uniform(0, two_pi);
    const double step = radians_per_focal_length / camera.focal_x;
    for (int column = 0; column < camera.width; ++column) {
      column_waves_.emplace_back(
          std::polar(errors.depth_bias_mm / 1000,
                     phase + (column - camera.center_x) * step * std::cos(direction)));
    }
    for (int row = 0; row < camera.height; ++row) {
      row_waves_.emplace_back(
          std::polar(1.0, (row - camera.center_y) * step * std::sin(direction)));
    }
  }

  Float4 distort_sample(const IdealSample& sample) const {
    Float4 values = sample.values * gains_;
    if (column_waves_.empty()) return values;
    const std::complex<float> column = column_waves_[sample.column], row = row_waves_[sample.row];
    values[3] += column.real() * row.real() - column.imag() * row.imag();
    return values;
  }

 private:
  Float4 gains_ = {1, 1, 1, 1};
  std::vector<std::complex<float>> column_waves_, row_waves_;
};

}  // namespace

DepthSensor::DepthSensor(Random random) : random_(random) {
  for (float& value : normal_values_) value = static_cast<float>(random.draw_normal());
  Eigen::Map<Eigen::ArrayXf> values(normal_values_.data(), normal_values_.size());
  values -= values.mean();
  values /= std::sqrt(values.square().mean());
}

CameraCalibration DepthSensor::add_calibration_error(CameraCalibration calibration,
                                                     const SensorModel& model,
                                                     int rig_index) const {
  Random random = random_.derive_stream("calibration").derive_stream(rig_index);
  Vector3 direction;
  for (float& value : direction) value = static_cast<float>(random.draw_normal());
  const Vector3 offset = direction.normalized() * (model.calibration_error_mm / 1000);
  for (int axis = 0; axis < 3; ++axis) calibration.camera_to_stage[4 * axis + 3] += offset[axis];
  return calibration;
}

LabeledImage DepthSensor::measure_samples(std::span<const IdealSample> samples,
                                          const RigCamera& camera, const SensorModel& model,
                                          const CameraErrors& errors, int rig_index, double time_s,
                                          bool has_ground_truth) const {
  Random random = random_.derive_stream(rig_index).derive_stream(std::llround(time_s * 1e6));
  LabeledImage result;
  ImageBuilder image(add_calibration_error(camera.get_calibration(), model, rig_index),
                     samples.size());
  ImageBuilder noise_free_image(camera.get_calibration(), has_ground_truth ? samples.size() : 0);

  // The bits of a draw that four normal values leave unused select the sample's fault.
  constexpr int fault_shift = 4 * normal_index_bit_count;
  constexpr double fault_range = 1 << (64 - fault_shift);
  const std::uint64_t dropout_end = std::llround(fault_range * model.dropout_fraction);
  const std::uint64_t outlier_end =
      dropout_end + std::llround((fault_range - dropout_end) * model.outlier_fraction);
  const auto depth_sigma_m = static_cast<float>(model.depth_noise_mm / 1000);
  const auto color_sigma = static_cast<float>(model.color_noise_levels / UINT8_MAX);
  const Float4 sigmas = {color_sigma, color_sigma, color_sigma, depth_sigma_m};

  const SystematicError systematic_error(
      camera.get_calibration(), errors,
      random_.derive_stream("systematic error").derive_stream(rig_index));
  for (const IdealSample& sample : samples) {
    const std::uint64_t bits = random.draw_bits();
    if (bits >> fault_shift < dropout_end) continue;
    const auto get_normal = [&](int index) {
      return normal_values_[(bits >> (index * normal_index_bit_count)) % normal_values_.size()];
    };
    Float4 values = systematic_error.distort_sample(sample) +
                    sigmas * Float4{get_normal(1), get_normal(2), get_normal(3), get_normal(0)};
    const bool is_outlier = bits >> fault_shift < outlier_end;
    if (is_outlier)
      values[3] = random.draw_uniform(RigCamera::min_depth_m, camera.get_max_depth_m());
    image.append_sample(sample, values);
    if (!has_ground_truth) continue;
    noise_free_image.append_sample(sample, sample.values);
    result.labels.push_back(is_outlier ? SampleLabel::Outlier : sample.label);
  }
  result.image = image.take_image();
  unproject_rig_image(noise_free_image.take_image(), result.noise_free_points);
  return result;
}

}  // namespace voxcast::scene
