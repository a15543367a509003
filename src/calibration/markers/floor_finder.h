#pragma once

#include <optional>
#include <span>

#include <Eigen/Geometry>

#include "calibration/markers/marker_board.h"

namespace voxcast {

using BoardPoints = std::array<std::optional<Eigen::Vector3d>, marker_count>;

// Returns the transform from the arguments' coordinates to those of the stage, at whose center the
// board lies face up. The surface samples around the board give the floor's plane. Returns nothing
// if under four markers are given, or if the board does not lie on a floor.
std::optional<Eigen::Isometry3d> find_stage_transform(
    const BoardPoints& board, std::span<const Eigen::Vector3d> surface_samples);

}  // namespace voxcast
