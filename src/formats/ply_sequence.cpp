#include "formats/ply_sequence.h"

#include <algorithm>
#include <cmath>

#include "formats/stray_points.h"

namespace voxcast {

Result<PlySequence> PlySequence::open(std::span<const std::filesystem::path> inputs) {
  auto paths = list_ply_files(inputs);
  VOXCAST_RETURN_IF_ERROR(paths);
  PlySequence sequence;
  sequence.paths_ = *std::move(paths);
  if (sequence.paths_.size() == 1) return sequence;
  for (std::size_t index = 0; index < sequence.paths_.size(); ++index) {
    // A pipe can be read only once.
    if (std::error_code ignored; !is_regular_file(sequence.paths_[index], ignored)) continue;
    const Result<PlyCloud> cloud = sequence.read_frame(index);
    VOXCAST_RETURN_IF_ERROR(cloud);
    if (cloud->color_maxima.empty()) break;
    sequence.options_.color_maxima = cloud->color_maxima;
  }
  return sequence;
}

bool PlySequence::center_coordinates() {
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    if (std::error_code ignored; !is_regular_file(paths_[index], ignored)) return false;
    const Result<PlyCloud> cloud = read_frame(index);
    if (cloud && cloud->points.empty()) continue;
    if (!cloud || cloud->max_rounding_error == 0) return false;
    const PointBounds bounds = find_core_bounds(cloud->points);
    for (int axis = 0; axis < 3; ++axis)
      options_.offset[axis] += std::round(bounds.get_center(axis));
    return true;
  }
  return false;
}

}  // namespace voxcast
