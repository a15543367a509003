#pragma once

#include "codec/geometry/plane_sweep.h"

namespace voxcast::codec {

// Surfaces differ in their thickness in voxels, so there are several models for level 1.
inline constexpr int upsampler_model_count = 3;

// Predicts the children of nodes from their 5 x 5 x 5 neighborhoods with integer networks. The
// result is the same on every platform. An instance holds scratch memory for one thread.
class Upsampler {
 public:
  // Writes a nonzero occupancy for each of nodes.positions. model_index matters only at level 1.
  void predict_occupancy(const LevelNodes& nodes, int model_index, std::uint8_t* occupancy);

  // Returns the model_index that best predicts a sample of the true occupancy of level 1.
  int choose_model(const LevelNodes& nodes, const std::uint8_t* occupancy);

 private:
  PlaneSweep sweep_;
};

}  // namespace voxcast::codec
