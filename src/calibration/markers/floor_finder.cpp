#include "calibration/markers/floor_finder.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include <Eigen/Dense>

#include "calibration/median.h"

namespace voxcast {
namespace {

using Eigen::Isometry3d;
using Eigen::Vector3d;

constexpr int min_marker_count = 4;
constexpr double max_marker_error_pitches = 0.1;
constexpr double board_radius_pitches = 2.1;
// Within this distance of the board's edge, more samples must be on its plane than below it.
constexpr double floor_check_distance_m = 1;
constexpr double max_floor_radius_m = 4;
constexpr double max_board_height_m = 0.06, max_board_slope = 0.05;
constexpr int min_floor_sample_count = 20;
constexpr double min_floor_tolerance_m = 0.004;
constexpr int floor_iteration_count = 8;

struct BoardFit {
  Isometry3d board_from_input;  // Like stage coordinates, but on the board's surface.
  double radius_m;
};

std::optional<BoardFit> fit_board(const BoardPoints& board) {
  const auto count =
      std::ranges::count_if(board, [](const auto& point) { return point.has_value(); });
  if (count < min_marker_count) return std::nullopt;
  Eigen::Matrix3Xd layout(3, count), positions(3, count);
  for (int id = 0, column = 0; id < marker_count; ++id) {
    if (!board[id]) continue;
    layout.col(column) = Vector3d(get_marker_offset(id)[0], 0, get_marker_offset(id)[1]);
    positions.col(column++) = *board[id];
  }
  Eigen::Affine3d similarity(Eigen::umeyama(layout, positions));
  const double pitch_m = similarity.linear().col(0).norm();
  if (!((similarity * layout - positions).colwise().norm().maxCoeff() <
        max_marker_error_pitches * pitch_m))
    return std::nullopt;
  similarity.linear() /= pitch_m;
  return BoardFit{Isometry3d(similarity.matrix()).inverse(), board_radius_pitches * pitch_m};
}

double get_radius(const Vector3d& sample) { return std::hypot(sample.x(), sample.z()); }

bool lies_on_floor(const std::vector<Vector3d>& samples, double board_radius_m) {
  int floor_count = 0, lower_count = 0;
  for (const Vector3d& sample : samples) {
    if (get_radius(sample) > board_radius_m + floor_check_distance_m) continue;
    floor_count += std::abs(sample.y()) <= max_board_height_m;
    lower_count += sample.y() < -max_board_height_m;
  }
  return floor_count >= std::max(min_floor_sample_count, lower_count);
}

// Returns the coefficients of y = a x + b z + c. The first iterations use only the samples near the
// board, and the later ones all within max_floor_radius_m.
Vector3d fit_floor(const std::vector<Vector3d>& samples, double board_radius_m) {
  Vector3d plane = Vector3d::Zero();
  double tolerance_m = max_board_height_m;
  for (int iteration = 0; iteration < floor_iteration_count; ++iteration) {
    const double radius_m =
        iteration < 2 ? board_radius_m + floor_check_distance_m : max_floor_radius_m;
    // Regularizes a and b toward 0, the board's own slope, in case the samples are collinear.
    Eigen::Matrix3d products = Vector3d(0.1, 0.1, 0).asDiagonal();
    Vector3d sums = Vector3d::Zero();
    std::vector<const Vector3d*> inliers;
    const auto get_terms = [](const Vector3d& sample) {
      return Vector3d(sample.x(), sample.z(), 1);
    };
    const auto get_error_m = [&](const Vector3d& sample) {
      return std::abs(sample.y() - plane.dot(get_terms(sample)));
    };
    for (const Vector3d& sample : samples) {
      if (get_radius(sample) > radius_m || get_error_m(sample) > tolerance_m) continue;
      products += get_terms(sample) * get_terms(sample).transpose();
      sums += get_terms(sample) * sample.y();
      inliers.push_back(&sample);
    }
    if (inliers.empty()) break;
    plane = products.ldlt().solve(sums);
    std::vector<double> errors_m;
    errors_m.reserve(inliers.size());
    for (const Vector3d* sample : inliers) errors_m.push_back(get_error_m(*sample));
    tolerance_m =
        std::clamp(4 * select_median(errors_m), min_floor_tolerance_m, max_board_height_m);
  }
  return plane;
}

}  // namespace

std::optional<Isometry3d> find_stage_transform(const BoardPoints& board,
                                               std::span<const Vector3d> surface_samples) {
  const std::optional<BoardFit> fit = fit_board(board);
  if (!fit) return std::nullopt;
  std::vector<Vector3d> samples;
  for (const Vector3d& sample : surface_samples) {
    const Vector3d position = fit->board_from_input * sample;
    if (get_radius(position) > fit->radius_m) samples.push_back(position);
  }
  if (!lies_on_floor(samples, fit->radius_m)) return std::nullopt;
  const Vector3d plane = fit_floor(samples, fit->radius_m);
  if (!(plane.head<2>().norm() < max_board_slope && std::abs(plane[2]) < max_board_height_m))
    return std::nullopt;
  return Eigen::Quaterniond::FromTwoVectors(Vector3d(-plane[0], 1, -plane[1]), Vector3d::UnitY()) *
         Eigen::Translation3d(0, -plane[2], 0) * fit->board_from_input;
}

}  // namespace voxcast
