#pragma once

#include <functional>
#include <numeric>

#include "rig/image_source.h"

namespace voxcast {

using Coordinates = std::array<double, 3>;

// A stage position is matrix * (position in the recording) + offset.
struct StagePlacement {
  std::array<Coordinates, 3> matrix = {{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}}};
  Coordinates offset{};
  std::vector<std::string> notes;  // For the operator.

  double transform_position(int axis, const Coordinates& position) const {
    return std::inner_product(position.begin(), position.end(), matrix[axis].begin(), offset[axis]);
  }
};

using FramePointLoader = std::function<Result<PointCloud>(std::size_t frame_index)>;

// Judges a recording's bounds without its stray points: from every frame or, if the recording is
// large or has a unit setting, from frames spread over its length. Loading a frame counts as
// at least min_frame_point_count points.
Result<StagePlacement> place_recording(std::size_t frame_count, const FramePointLoader& load_points,
                                       const RecordingOptions& options,
                                       std::size_t min_frame_point_count = 0);

}  // namespace voxcast
