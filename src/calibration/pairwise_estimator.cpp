#include "calibration/pairwise_estimator.h"

#include <algorithm>
#include <vector>

#include <Eigen/Cholesky>

#include "calibration/median.h"

namespace voxcast {
namespace {

// Each call of add_measurements() reduces the weight of the earlier ones by this factor.
constexpr double retention_factor = 0.9;
// A residual of this many times the median has half the weight.
constexpr double outlier_median_factor = 2;

}  // namespace

PairwiseEstimator::PairwiseEstimator(const Parameters& prior_deviations,
                                     double measurement_deviation)
    : prior_information_(prior_deviations.array().square().inverse()),
      measurement_deviation_(measurement_deviation) {}

void PairwiseEstimator::add_rig(const Parameters& initial_parameters) {
  const Eigen::Index size = estimate_.size() + initial_parameters.size();
  estimate_.conservativeResize(size);
  estimate_.tail(initial_parameters.size()) = initial_parameters;
  information_.conservativeResizeLike(Eigen::MatrixXd::Zero(size, size));
}

void PairwiseEstimator::reset_rig(int rig_index, const Parameters& parameters) {
  const Eigen::Index count = parameters.size();
  estimate_.segment(rig_index * count, count) = parameters;
  information_.middleRows(rig_index * count, count).setZero();
  information_.middleCols(rig_index * count, count).setZero();
}

void PairwiseEstimator::add_measurements(std::span<const Measurement> measurements) {
  if (measurements.empty()) return;
  const Eigen::Index count = prior_information_.size(), rig_count = estimate_.size() / count;
  std::vector<std::vector<double>> magnitudes(rig_count);
  for (const Measurement& measurement : measurements) {
    for (const int rig : measurement.rig_indices)
      magnitudes[rig].push_back(std::abs(compute_residual(measurement)));
  }
  std::vector<double> outlier_scales;
  for (auto& values : magnitudes)
    outlier_scales.push_back(outlier_median_factor * select_median(values));

  information_ *= retention_factor;
  const Eigen::VectorXd prior = prior_information_.replicate(rig_count, 1);
  // This term keeps the parameters that are barely observable from drifting.
  Eigen::VectorXd gradient = (1 - retention_factor) * prior.cwiseProduct(estimate_);
  for (Eigen::Index rig = 0; rig < rig_count; ++rig) {
    if (magnitudes[rig].empty()) gradient.segment(rig * count, count).setZero();
  }
  for (const Measurement& measurement : measurements) {
    const auto& [rigs, gradients, offset] = measurement;
    const double residual = compute_residual(measurement);
    const double scale =
        std::max({outlier_scales[rigs[0]], outlier_scales[rigs[1]], measurement_deviation_ / 4});
    const double weight =
        1 / ((1 + std::pow(residual / scale, 2)) * std::pow(measurement_deviation_, 2));
    for (const int side : {0, 1}) {
      const Parameters weighted = (side == 0 ? weight : -weight) * gradients[side];
      gradient.segment(rigs[side] * count, count) += weighted * residual;
      information_.block(rigs[side] * count, rigs[0] * count, count, count).noalias() +=
          weighted * gradients[0].transpose();
      information_.block(rigs[side] * count, rigs[1] * count, count, count).noalias() -=
          weighted * gradients[1].transpose();
    }
  }
  Eigen::MatrixXd total_information = information_;
  total_information.diagonal() += prior;
  const Eigen::VectorXd step = total_information.llt().solve(gradient);
  if (step.allFinite()) estimate_ -= step;
}

PairwiseEstimator::Parameters PairwiseEstimator::get_parameters(int rig_index) const {
  return estimate_.segment(rig_index * prior_information_.size(), prior_information_.size());
}

double PairwiseEstimator::compute_residual(const Measurement& measurement) const {
  const auto& [rigs, gradients, offset] = measurement;
  return offset + gradients[0].dot(get_parameters(rigs[0])) -
         gradients[1].dot(get_parameters(rigs[1]));
}

}  // namespace voxcast
