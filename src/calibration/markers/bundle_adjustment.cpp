#include "calibration/markers/bundle_adjustment.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include <Eigen/Dense>

#include "calibration/median.h"
#include "core/random.h"

namespace voxcast {
namespace {

using Eigen::Isometry3d;
using Eigen::Matrix3d;
using Eigen::Matrix3Xd;
using Eigen::MatrixXd;
using Eigen::Vector3d;
using Eigen::VectorXd;

// The parameters of a camera start with a translation and a rotation, both in world coordinates.
enum Parameter : int {
  Translation = 0,
  Rotation = 3,
  DepthOffset = 6,
  DepthScale,
  TimeOffset,
  ParameterCount
};
using CameraJacobian = Eigen::Matrix<double, 3, ParameterCount>;

constexpr int min_placement_point_count = 5;
constexpr int placement_trial_count = 64;
constexpr double max_placement_error_m = 0.08;
constexpr double min_placement_spread_m = 0.03;  // Across the points' main axis.
constexpr int iteration_count = 12;
// The standard deviations of the priors.
constexpr double depth_offset_deviation_m = 0.01, depth_scale_deviation = 0.005,
                 time_offset_deviation_s = 0.01, pose_step_deviation = 10;
constexpr double gauge_weight = 1e10;
// Depths have systematic errors, which their residuals understate.
constexpr double min_pixel_deviation = 0.03, min_depth_deviation_m = 0.002;
constexpr double deviations_per_median = 1.48;
constexpr double outlier_deviation_count = 4;

struct Correspondences {
  std::vector<Vector3d> camera_positions, world_positions;
};

Isometry3d fit_rigid_transform(const Correspondences& pairs, const std::vector<int>& indexes) {
  Matrix3Xd from(3, indexes.size()), to(3, indexes.size());
  for (int column = 0; column < std::ssize(indexes); ++column) {
    from.col(column) = pairs.camera_positions[indexes[column]];
    to.col(column) = pairs.world_positions[indexes[column]];
  }
  return Isometry3d(Eigen::umeyama(from, to, false));
}

bool is_spread_in_a_plane(const Correspondences& pairs, const std::vector<int>& indexes) {
  Matrix3Xd positions(3, indexes.size());
  for (int column = 0; column < std::ssize(indexes); ++column)
    positions.col(column) = pairs.world_positions[indexes[column]];
  positions.colwise() -= Vector3d(positions.rowwise().mean());
  const Matrix3d covariance = positions * positions.transpose() / positions.cols();
  return Eigen::SelfAdjointEigenSolver<Matrix3d>(covariance).eigenvalues()[1] >=
         min_placement_spread_m * min_placement_spread_m;
}

// Fits the camera's pose to pairs by RANSAC. Returns nothing with too few inliers.
std::optional<Isometry3d> find_camera_pose(const Correspondences& pairs) {
  const int count = static_cast<int>(pairs.camera_positions.size());
  if (count < min_placement_point_count) return std::nullopt;
  Random random(count);
  const auto draw_index = [&] { return static_cast<int>(random.draw_bits() % count); };
  std::vector<int> best_inliers;
  for (int trial = 0; trial < placement_trial_count; ++trial) {
    const Isometry3d pose = fit_rigid_transform(pairs, {draw_index(), draw_index(), draw_index()});
    std::vector<int> inliers;
    for (int index = 0; index < count; ++index) {
      if ((pose * pairs.camera_positions[index] - pairs.world_positions[index]).norm() <
          max_placement_error_m)
        inliers.push_back(index);
    }
    if (inliers.size() > best_inliers.size()) best_inliers = std::move(inliers);
  }
  if (std::ssize(best_inliers) < min_placement_point_count ||
      !is_spread_in_a_plane(pairs, best_inliers))
    return std::nullopt;
  return fit_rigid_transform(pairs, best_inliers);
}

// The median of each coordinate, so that one false marker does not move a point.
void place_points(const std::vector<BundleCamera>& cameras, std::vector<BundlePoint>& points) {
  for (BundlePoint& point : points) {
    std::array<std::vector<double>, 3> coordinates;
    for (const BundleObservation& observation : point.observations) {
      const BundleCamera& camera = cameras[observation.camera_index];
      if (!camera.is_placed) continue;
      const Vector3d position = camera.camera_to_world * observation.position_m;
      for (int axis = 0; axis < 3; ++axis) coordinates[axis].push_back(position[axis]);
    }
    point.is_placed = !coordinates[0].empty();
    for (int axis = 0; point.is_placed && axis < 3; ++axis)
      point.position_m[axis] = select_median(coordinates[axis]);
  }
}

// Places the camera that has the most placed points and fits them. Returns false if there is none.
bool place_next_camera(std::vector<BundleCamera>& cameras, const std::vector<BundlePoint>& points) {
  std::vector<Correspondences> pairs(cameras.size());
  for (const BundlePoint& point : points) {
    for (const auto& [camera_index, position, velocity] : point.observations) {
      if (!point.is_placed || cameras[camera_index].is_placed) continue;
      pairs[camera_index].camera_positions.push_back(position);
      pairs[camera_index].world_positions.push_back(point.position_m);
    }
  }
  while (true) {
    const auto best = std::ranges::max_element(pairs, {}, [](const Correspondences& candidate) {
      return candidate.camera_positions.size();
    });
    if (best->camera_positions.empty()) return false;
    if (const std::optional<Isometry3d> pose = find_camera_pose(*best)) {
      BundleCamera& camera = cameras[best - pairs.begin()];
      camera.camera_to_world = *pose;
      camera.is_placed = true;
      return true;
    }
    *best = {};
  }
}

Matrix3d make_cross_matrix(const Vector3d& vector) {
  Matrix3d matrix;
  matrix << 0, -vector.z(), vector.y(), vector.z(), 0, -vector.x(), -vector.y(), vector.x(), 0;
  return matrix;
}

// Gauss-Newton with Cauchy weights. The points are eliminated by the Schur complement.
class BundleAdjuster {
 public:
  BundleAdjuster(std::vector<BundleCamera>& cameras, std::vector<BundlePoint>& points)
      : cameras_(cameras), size_(ParameterCount * std::ssize(cameras)) {
    for (BundlePoint& point : points) {
      SharedPoint shared{&point};
      for (const BundleObservation& observation : point.observations) {
        const BundleCamera& camera = cameras[observation.camera_index];
        if (!camera.is_placed) continue;
        shared.terms.push_back({&observation});
        shared.velocity += camera.camera_to_world.linear() * observation.velocity_m_per_s;
      }
      if (shared.terms.size() < 2) continue;
      shared.velocity /= static_cast<double>(shared.terms.size());
      points_.push_back(std::move(shared));
    }
  }

  void run_iterations() {
    if (points_.empty()) return;
    Eigen::LDLT<MatrixXd> factorization;
    for (int iteration = 0; iteration < iteration_count; ++iteration) {
      linearize_terms();
      estimate_noise();
      hessian_.setZero(size_, size_);
      gradient_.setZero(size_);
      for (SharedPoint& point : points_) add_point(point);
      add_priors();
      apply_step(-factorization.compute(hessian_).solve(gradient_));
    }
    linearize_terms();
    report_errors(factorization.solve(MatrixXd::Identity(size_, size_)).diagonal());
  }

 private:
  // One observation. Its residual is two pixel coordinates and a depth in meters.
  struct Term {
    const BundleObservation* observation;
    Vector3d residual;
    double distance_m;
    Matrix3d point_jacobian;
    CameraJacobian camera_jacobian;
    CameraJacobian coupling;  // The block of the Hessian between the point and the camera.

    Eigen::Index get_offset() const {
      return Eigen::Index{ParameterCount} * observation->camera_index;
    }
  };

  struct SharedPoint {
    BundlePoint* point;
    std::vector<Term> terms;
    Vector3d velocity = Vector3d::Zero();
    Matrix3d inverse_hessian;
    Vector3d gradient;
  };

  void linearize_terms() {
    for (SharedPoint& point : points_) {
      for (Term& term : point.terms) {
        const BundleCamera& camera = cameras_[term.observation->camera_index];
        const Matrix3d rotation = camera.camera_to_world.linear().transpose();
        const Vector3d offset = point.point->position_m + camera.time_offset_s * point.velocity -
                                camera.camera_to_world.translation();
        const Vector3d predicted = rotation * offset;
        const Vector3d measured = camera.correct_depth(term.observation->position_m);
        // The projection is linearized at measured, not predicted, so that a false marker behind
        // the camera causes no division by zero.
        const double scale = camera.focal_length_px / measured.z();
        Matrix3d projection;
        projection << scale, 0, -scale * measured.x() / measured.z(), 0, scale,
            -scale * measured.y() / measured.z(), 0, 0, 1;
        term.residual = projection * (predicted - measured);
        term.distance_m = (predicted - measured).norm();
        term.point_jacobian = projection * rotation;
        term.camera_jacobian << -term.point_jacobian,
            term.point_jacobian * make_cross_matrix(offset), -Vector3d::UnitZ(),
            -term.observation->position_m.z() * Vector3d::UnitZ(),
            term.point_jacobian * point.velocity;
      }
    }
  }

  // The estimates start large and shrink, which keeps a poor start from making inliers outliers.
  void estimate_noise() {
    std::vector<double> pixel_errors, depth_errors_m;
    for (const SharedPoint& point : points_) {
      for (const Term& term : point.terms) {
        pixel_errors.push_back(std::abs(term.residual.x()));
        pixel_errors.push_back(std::abs(term.residual.y()));
        depth_errors_m.push_back(std::abs(term.residual.z()));
      }
    }
    // Corrects for the degrees of freedom that the fit spends on the points' coordinates.
    const double absorbed_ratio = 3.0 * std::ssize(points_) / std::ssize(pixel_errors);
    const double pixel_deviation =
        std::max(min_pixel_deviation, deviations_per_median * select_median(pixel_errors) /
                                          std::sqrt(1 - absorbed_ratio));
    deviations_ = {
        pixel_deviation, pixel_deviation,
        std::max(min_depth_deviation_m, deviations_per_median * select_median(depth_errors_m))};
  }

  void add_point(SharedPoint& point) {
    Matrix3d hessian = Matrix3d::Zero();
    point.gradient.setZero();
    for (Term& term : point.terms) {
      const double error =
          term.residual.cwiseQuotient(deviations_).norm() / outlier_deviation_count;
      const Vector3d weights = deviations_.cwiseAbs2().cwiseInverse() / (1 + error * error);
      const Matrix3d weighted_point = term.point_jacobian.transpose() * weights.asDiagonal();
      const Eigen::Matrix<double, ParameterCount, 3> weighted_camera =
          term.camera_jacobian.transpose() * weights.asDiagonal();
      hessian += weighted_point * term.point_jacobian;
      point.gradient += weighted_point * term.residual;
      term.coupling = weighted_point * term.camera_jacobian;
      get_block(term, term) += weighted_camera.lazyProduct(term.camera_jacobian);
      gradient_.segment<ParameterCount>(term.get_offset()) += weighted_camera * term.residual;
    }
    point.inverse_hessian = hessian.inverse();
    for (const Term& first : point.terms) {
      const Eigen::Matrix<double, ParameterCount, 3> factor =
          first.coupling.transpose() * point.inverse_hessian;
      gradient_.segment<ParameterCount>(first.get_offset()) -= factor * point.gradient;
      // The factorization reads only the lower triangle.
      for (const Term& second : point.terms) {
        if (second.get_offset() <= first.get_offset())
          get_block(first, second) -= factor.lazyProduct(second.coupling);
      }
    }
  }

  Eigen::Block<MatrixXd, ParameterCount, ParameterCount> get_block(const Term& row,
                                                                   const Term& column) {
    return hessian_.block<ParameterCount, ParameterCount>(row.get_offset(), column.get_offset());
  }

  // Adds the cameras' priors, and fixes the gauge: a rigid motion of the whole scene, or a change
  // of its scale, changes no residual.
  void add_priors() {
    MatrixXd gauge = MatrixXd::Zero(size_, 7);
    double scale_error_sum = 0;
    for (Eigen::Index offset = 0; offset < size_; offset += ParameterCount) {
      const BundleCamera& camera = cameras_[offset / ParameterCount];
      const auto add_prior = [&](int parameter, double value, double deviation) {
        hessian_(offset + parameter, offset + parameter) += 1 / (deviation * deviation);
        gradient_[offset + parameter] += value / (deviation * deviation);
      };
      for (int parameter = 0; parameter < DepthOffset; ++parameter)
        add_prior(parameter, 0, pose_step_deviation);
      add_prior(DepthOffset, camera.depth_offset_m, depth_offset_deviation_m);
      add_prior(DepthScale, camera.depth_scale_error, depth_scale_deviation);
      add_prior(TimeOffset, camera.time_offset_s, time_offset_deviation_s);
      if (!camera.is_placed) continue;
      gauge.block<3, 3>(offset + Translation, 0).setIdentity();
      gauge.block<3, 3>(offset + Translation, 3) =
          -make_cross_matrix(camera.camera_to_world.translation());
      gauge.block<3, 3>(offset + Rotation, 3).setIdentity();
      gauge(offset + DepthScale, 6) = 1;
      scale_error_sum += camera.depth_scale_error;
    }
    hessian_ += gauge_weight * gauge * gauge.transpose();
    gradient_ += gauge_weight * scale_error_sum * gauge.col(6);
  }

  void apply_step(const VectorXd& step) {
    for (Eigen::Index offset = 0; offset < size_; offset += ParameterCount) {
      BundleCamera& camera = cameras_[offset / ParameterCount];
      const Vector3d rotation = step.segment<3>(offset + Rotation);
      camera.camera_to_world.translation() += step.segment<3>(offset + Translation);
      camera.camera_to_world.linear() =
          Eigen::AngleAxisd(rotation.norm(), rotation.normalized()).toRotationMatrix() *
          camera.camera_to_world.linear();
      camera.depth_offset_m += step[offset + DepthOffset];
      camera.depth_scale_error += step[offset + DepthScale];
      camera.time_offset_s += step[offset + TimeOffset];
    }
    for (const SharedPoint& point : points_) {
      Vector3d gradient = point.gradient;
      for (const Term& term : point.terms)
        gradient += term.coupling * step.segment<ParameterCount>(term.get_offset());
      point.point->position_m -= point.inverse_hessian * gradient;
    }
  }

  void report_errors(const VectorXd& variances) {
    std::vector<std::vector<double>> distances_m(cameras_.size()), distances_px(cameras_.size());
    for (const SharedPoint& point : points_) {
      for (const Term& term : point.terms) {
        distances_m[term.observation->camera_index].push_back(term.distance_m);
        distances_px[term.observation->camera_index].push_back(term.residual.head<2>().norm());
      }
    }
    for (int index = 0; index < std::ssize(cameras_); ++index) {
      if (distances_m[index].empty()) continue;
      BundleCamera& camera = cameras_[index];
      camera.shared_point_count = static_cast<int>(distances_m[index].size());
      camera.residual_m = select_median(distances_m[index]);
      camera.residual_px = select_median(distances_px[index]);
      const auto pose_variances = variances.segment<6>(Eigen::Index{ParameterCount} * index);
      camera.position_deviation_m = std::sqrt(pose_variances.segment<3>(Translation).sum());
      camera.rotation_deviation_rad = std::sqrt(pose_variances.segment<3>(Rotation).sum());
    }
  }

  std::vector<BundleCamera>& cameras_;
  Eigen::Index size_;
  std::vector<SharedPoint> points_;
  Vector3d deviations_;
  MatrixXd hessian_;
  VectorXd gradient_;
};

}  // namespace

void adjust_bundle(std::vector<BundleCamera>& cameras, std::vector<BundlePoint>& points,
                   int first_camera_index) {
  cameras[first_camera_index].is_placed = true;
  do {
    place_points(cameras, points);
  } while (place_next_camera(cameras, points));
  BundleAdjuster(cameras, points).run_iterations();
  // A point with one observation is recomputed from the adjusted pose of its camera.
  for (BundlePoint& point : points) {
    if (point.observations.size() != 1) continue;
    const BundleCamera& camera = cameras[point.observations[0].camera_index];
    point.position_m =
        camera.camera_to_world * camera.correct_depth(point.observations[0].position_m);
  }
}

}  // namespace voxcast
