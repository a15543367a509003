#pragma once

#include <optional>

#include "codec/bitstream/slice_tree.h"
#include "core/byte_reader.h"
#include "core/byte_writer.h"
#include "core/points.h"

namespace voxcast::codec {

inline constexpr std::uint8_t bitstream_version = 3;

// The parameters of a frame, at the start of its base layer.
struct FrameHeader {
  int version = bitstream_version;
  std::uint16_t frame_tag = 0;  // Tells apart frames whose base layers are otherwise equal.
  VoxelGrid grid;
  bool has_root = false;  // False if the octree is empty.
  int root_level = 0;
  Position root_position = 0;
  int cell_level = 0;  // Slices consist of these nodes, whose base colors predict every track.
  int upsampler_model_index = 0;
  bool has_isolated_voxels = false;  // They form one more slice, the last.
  std::optional<Tile> tile;
  SliceBoxes version2_slices;

  std::span<const Position> get_roots() const { return {&root_position, has_root}; }
};

// True if every voxel of grid has a finite float position.
bool is_valid_grid(const VoxelGrid& grid);

// True if the id is above 0, and the box is not empty and lies on the cell boundaries of the grid.
bool is_valid_tile(const Tile& tile, int cell_level);
// Returns the box of tile, or that of the whole stage.
VoxelBox get_tile_box(const std::optional<Tile>& tile);

void write_frame_header(const FrameHeader& header, ByteWriter writer);
// Reads versions 2 and 3. Fails reader if the version or a field is invalid.
FrameHeader read_frame_header(ByteReader& reader);

}  // namespace voxcast::codec
