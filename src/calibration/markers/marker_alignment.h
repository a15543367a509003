#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include <Eigen/Core>

namespace voxcast {

// Refines the homography from a marker, whose black square spans -1 to 1, to an image with the
// given width, by matching the marker's pattern to every pixel. A pixel's center is at half-integer
// coordinates. Returns nothing if the pattern does not match, as when a hand covers a part of it.
std::optional<Eigen::Matrix3d> align_marker(std::span<const std::uint8_t> lumas, int width,
                                            int marker_id, const Eigen::Matrix3d& marker_to_image);

}  // namespace voxcast
