#pragma once

#include <span>
#include <vector>

#include "codec/version1/color_batch.h"
#include "codec/version1/value_reader.h"

// Voxels without neighbors, such as confetti, would each need a chain of octree nodes. They are
// coded as a list instead: the gaps between their Morton codes, and their colors.
namespace voxcast::codec::version1 {

class IsolatedVoxelReader {
 public:
  // Returns the voxels as nodes, valid until the next call, or null if body does not hold exactly
  // voxel_count of them.
  const Level* read_voxels(ByteSpan body, std::uint32_t voxel_count, ColorSteps steps);

 private:
  ValueReader value_reader_;
  std::vector<std::int16_t> values_;
  Level voxels_;
};

}  // namespace voxcast::codec::version1
