#pragma once

#include <span>

#include "scene/stage_mesh.h"

namespace voxcast::scene {

// Returns motionless risers, drums and amplifiers whose tops and sides have area_m2 in all. Each
// stands where it is farthest from the others and from performer_positions.
StageMesh build_set_mesh(double area_m2, std::span<const Vector3> performer_positions,
                         const std::array<double, 3>& volume_m, Random random);

}  // namespace voxcast::scene
