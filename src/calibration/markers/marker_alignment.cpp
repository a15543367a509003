#include "calibration/markers/marker_alignment.h"

#include <algorithm>
#include <cmath>

#include <Eigen/Dense>

#include "calibration/markers/marker_board.h"

namespace voxcast {
namespace {

using Eigen::Matrix3d;
using Eigen::Vector2d;
using Eigen::Vector3d;

constexpr double cells_per_unit = (marker_pitch_cells - 2) / 2.0;
// The compared area ends within the white margin, since a neighbor's black square follows that.
constexpr double extent = 1 + 0.7 / cells_per_unit;
constexpr double edge_width_px = 1.6;
constexpr int iteration_count = 5;
constexpr int max_sample_size = 96;
// Relative to the contrast.
constexpr double outlier_error = 0.3, max_root_mean_square_error = 0.2;
constexpr double max_center_shift = 0.15;

// The blend of the two cells on either side of the nearest cell boundary, along one axis.
struct CellBlend {
  CellBlend(double coordinate, double edge_width) {
    const double cell = marker_pitch_cells / 2.0 + cells_per_unit * coordinate;
    second_cell = std::clamp<int>(std::lround(cell), 1, marker_pitch_cells - 1);
    const double width_cells = std::min(1.0, cells_per_unit * edge_width);
    const double ramp = std::clamp(0.5 + (cell - second_cell) / width_cells, 0.0, 1.0);
    weight = ramp * ramp * (3 - 2 * ramp);
    slope = 6 * ramp * (1 - ramp) * cells_per_unit / width_cells;
  }

  int second_cell;
  double weight, slope;  // Of the second cell, and its derivative.
};

// Returns the blurred pattern, from 0 for black to 1 for white, and its two derivatives.
Vector3d sample_pattern(int marker_id, const Vector2d& position, const Vector2d& edge_widths) {
  static const BoardCells cells = make_board_cells();
  const CellBlend x(position.x(), edge_widths.x()), y(position.y(), edge_widths.y());
  const int column = marker_id % marker_column_count * marker_pitch_cells + x.second_cell;
  const int row = marker_id / marker_column_count * marker_pitch_cells + y.second_cell;
  Eigen::Matrix2d values;
  values << !cells[row - 1][column - 1], !cells[row - 1][column], !cells[row][column - 1],
      !cells[row][column];
  const Vector2d x_weights(1 - x.weight, x.weight), y_weights(1 - y.weight, y.weight);
  return {y_weights.dot(values * x_weights), y_weights.dot(values * Vector2d(-x.slope, x.slope)),
          Vector2d(-y.slope, y.slope).dot(values * x_weights)};
}

}  // namespace

// Gauss-Newton on the eight parameters of the homography, the black level and the contrast.
std::optional<Matrix3d> align_marker(std::span<const std::uint8_t> lumas, int width, int marker_id,
                                     const Matrix3d& marker_to_image) {
  Eigen::AlignedBox2d bounds;
  for (int corner = 0; corner < 4; ++corner) {
    bounds.extend((marker_to_image *
                   Vector3d(corner % 2 == 0 ? -extent : extent, corner < 2 ? -extent : extent, 1))
                      .hnormalized());
  }
  bounds.clamp({Vector2d(0, 0), Vector2d(width, std::ssize(lumas) / width)});
  if (bounds.isEmpty() || !bounds.sizes().allFinite()) return std::nullopt;
  const int step = 1 + static_cast<int>(bounds.sizes().minCoeff()) / max_sample_size;
  Matrix3d image_to_marker = marker_to_image.inverse();
  double black = 0, contrast = 0, squared_error_sum = 0, sample_count = 0;
  for (int iteration = 0; iteration <= iteration_count; ++iteration) {
    using Parameters = Eigen::Matrix<double, 10, 1>;
    Eigen::Matrix<double, 10, 10> hessian = 1e-6 * Eigen::Matrix<double, 10, 10>::Identity();
    Parameters gradient = Parameters::Zero();
    squared_error_sum = sample_count = 0;
    for (int row = static_cast<int>(bounds.min().y()); row < bounds.max().y(); row += step) {
      for (int column = static_cast<int>(bounds.min().x()); column < bounds.max().x();
           column += step) {
        const Vector3d homogeneous = image_to_marker * Vector3d(column + 0.5, row + 0.5, 1);
        const Vector2d position = homogeneous.hnormalized();
        if (!(position.cwiseAbs().maxCoeff() < extent)) continue;
        const Eigen::Matrix2d derivatives =
            (image_to_marker.topLeftCorner<2, 2>() - position * image_to_marker.block<1, 2>(2, 0)) /
            homogeneous.z();
        const Vector3d pattern =
            sample_pattern(marker_id, position, edge_width_px * derivatives.rowwise().norm());
        const double error =
            lumas[static_cast<std::size_t>(row) * width + column] - black - contrast * pattern[0];
        // The contrast is 0 at first, so the first iteration finds only the two levels.
        const Vector2d slope = contrast * pattern.tail<2>();
        Parameters jacobian;
        jacobian << slope.x() * position.homogeneous(), slope.y() * position.homogeneous(),
            -slope.dot(position) * position, 1, pattern[0];
        const double relative_error = iteration == 0 ? 0 : error / contrast;
        const double weight =
            1 / (1 + relative_error * relative_error / (outlier_error * outlier_error));
        hessian += weight * jacobian.lazyProduct(jacobian.transpose());
        gradient += weight * error * jacobian;
        squared_error_sum += relative_error * relative_error;
        ++sample_count;
      }
    }
    const Parameters update = hessian.ldlt().solve(gradient);
    Matrix3d warp;
    warp << 1 + update[0], update[1], update[2], update[3], 1 + update[4], update[5], update[6],
        update[7], 1;
    image_to_marker = warp * image_to_marker;
    black += update[8];
    contrast += update[9];
    if (!(contrast > 0)) return std::nullopt;
  }
  if (!(std::sqrt(squared_error_sum / sample_count) < max_root_mean_square_error &&
        (image_to_marker * marker_to_image.col(2)).hnormalized().norm() < max_center_shift))
    return std::nullopt;
  return image_to_marker.inverse();
}

}  // namespace voxcast
