#pragma once

#include <array>
#include <span>

#include <Eigen/Core>

#include "calibration/rig_correction.h"

namespace voxcast {

// Estimates the same parameters for each rig from differences between pairs of rigs, by robust
// recursive least squares. A weak prior of 0 fixes what differences cannot show, such as a shift
// of all rigs together.
class PairwiseEstimator {
 public:
  using Parameters = Eigen::Matrix<double, Eigen::Dynamic, 1, 0, geometry_parameter_count>;

  // Ideally, offset + gradients[0] * (first rig's parameters) - gradients[1] * (second's) is 0.
  struct Measurement {
    std::array<int, 2> rig_indices;
    std::array<Parameters, 2> gradients;
    double offset = 0;
  };

  // Both are standard deviations: of each parameter, and of a measurement.
  PairwiseEstimator(const Parameters& prior_deviations, double measurement_deviation);

  void add_rig(const Parameters& initial_parameters);
  // Discards what earlier measurements showed of a rig, and continues from parameters.
  void reset_rig(int rig_index, const Parameters& parameters);
  void add_measurements(std::span<const Measurement> measurements);
  Parameters get_parameters(int rig_index) const;

 private:
  double compute_residual(const Measurement& measurement) const;

  Parameters prior_information_;
  double measurement_deviation_;
  Eigen::VectorXd estimate_;
  Eigen::MatrixXd information_;  // Of the measurements alone.
};

}  // namespace voxcast
