#pragma once

#include "codec/version1/color_batch.h"
#include "core/byte_reader.h"
#include "core/points.h"

namespace voxcast::codec::version1 {

inline constexpr std::uint8_t bitstream_version = 1;

// Lower layers refine the trunk; this one and the higher ones refine the slices.
inline constexpr int first_sliced_layer = 6;

inline constexpr int max_base_coarseness = 16;

// The parameters of a frame, at the start of its base layer.
struct FrameHeader {
  std::uint32_t frame_tag = 0;  // Tells apart frames whose base layers are otherwise equal.
  VoxelGrid grid;
  ColorSteps voxel_steps{};  // The quantizer steps for the colors of level 0.
  int base_coarseness = 0;   // Enlarges the steps above cell_level by this many half octaves.
  int root_level = 0;
  Position root_position = 0;
  PackedColor root_color = 0;  // 0 if the octree is empty.
  int tree_slice_count = 1;
  bool has_isolated_voxels = false;  // They form one more slice, the last.

  int get_slice_count() const { return tree_slice_count + has_isolated_voxels; }
  // Returns the steps for the colors of the children of a node of level.
  ColorSteps get_color_steps(int level) const;
  ColorSteps get_correction_steps() const { return get_color_steps(cell_level - 1); }
};

// Fails reader if the version or a field is invalid.
FrameHeader read_frame_header(ByteReader& reader);

}  // namespace voxcast::codec::version1
