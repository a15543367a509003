#pragma once

#include <array>
#include <vector>

#include "core/random.h"
#include "core/short_vector.h"
#include "scene/camera/rig_camera.h"
#include "scene/scene_generator.h"

namespace voxcast::scene {

// What a pixel would measure without noise.
struct IdealSample {
  Float4 values;  // Red, green and blue, of which 1 is full scale, and the depth in meters.
  std::uint16_t column, row;
  SampleLabel label;
};

// Adds a SensorModel's noise, dropouts, outliers and calibration error to ideal samples.
class DepthSensor {
 public:
  explicit DepthSensor(Random random);

  // The noise depends on rig_index and time_s. Without has_ground_truth only the image is set.
  LabeledImage measure_samples(std::span<const IdealSample> samples, const RigCamera& camera,
                               const SensorModel& model, const CameraErrors& errors, int rig_index,
                               double time_s, bool has_ground_truth) const;

 private:
  static constexpr int normal_index_bit_count = 12;

  CameraCalibration add_calibration_error(CameraCalibration calibration, const SensorModel& model,
                                          int rig_index) const;

  Random random_;
  // Standard normal values, so that one 64-bit draw yields all the noise of a sample.
  std::array<float, 1 << normal_index_bit_count> normal_values_;
};

}  // namespace voxcast::scene
