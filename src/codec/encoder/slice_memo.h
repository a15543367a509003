#pragma once

#include <cstdint>
#include <vector>

#include "codec/encoded_frame.h"
#include "codec/encoder/source_region.h"

namespace voxcast::codec {

// Tells how much of a slice is as in its previous frame, and keeps the units of a slice at rest.
class SliceMemo {
 public:
  // settings holds whatever else the slice's units depend on.
  void start_frame(SourceRegion& source, const VoxelBox& box, std::vector<std::uint64_t> settings);

  // Nearly all cells have the voxels and colors that they had.
  bool is_at_rest() const { return is_at_rest_; }
  bool has_same_surroundings() const { return has_same_surroundings_; }

  // Of an earlier frame with the same cells and settings, or empty. The caller fills it.
  std::vector<EncodedSlice> units;
  std::int64_t frame_index = -1;  // Of the last frame with these units.

 private:
  std::vector<std::uint64_t> settings_;
  std::vector<Position> cells_;
  std::vector<std::uint64_t> cell_hashes_;
  std::vector<Position> surroundings_;
  VoxelBox box_;
  bool is_at_rest_ = false, has_same_surroundings_ = false;
};

}  // namespace voxcast::codec
