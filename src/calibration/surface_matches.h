#pragma once

#include <optional>
#include <span>
#include <vector>

#include <Eigen/Core>

#include "calibration/rig_correction.h"
#include "core/random.h"

namespace voxcast {

// The mean of one image's samples around a pixel, in stage coordinates.
struct SurfacePatch {
  Eigen::Vector3f center, normal, color;
  // The derivative of center by each parameter of RigCorrection::geometry.
  Eigen::Matrix<float, 3, geometry_parameter_count> jacobian;
};

// A patch of the first image that the second image should also show.
struct SurfaceMatch {
  std::array<int, 2> image_indices;
  // Absent if the second image shows free space there.
  std::optional<std::array<SurfacePatch, 2>> patches;

  // The mean of the two normals, along which the patches of an aligned pair have no distance even
  // on a curved surface.
  Eigen::Vector3f get_normal() const {
    return ((*patches)[0].normal + (*patches)[1].normal).normalized();
  }
  float get_distance_m() const {
    return get_normal().dot((*patches)[0].center - (*patches)[1].center);
  }
};

// Projects random patches of each pinhole image into the others. It skips the floor, which would
// outweigh the performers and hide a horizontal shift. In cropped images, a missing pixel may
// have shown an occluder, so it is no free space.
std::vector<SurfaceMatch> find_surface_matches(std::span<const RigImage* const> images,
                                               bool are_cropped, Random& random);

}  // namespace voxcast
