#pragma once

#include "codec/octree/node_tree.h"
#include "core/bytes.h"

// Voxels without neighbors, such as confetti, would each need a chain of octree nodes. They are
// coded as a list instead: the gaps between their Morton codes, and their colors.
namespace voxcast::codec {

struct MortonVoxel {
  MortonCode code;
  PackedColor color;
};

// Appends voxels, which are in Morton order, to output; nothing if there are none.
void write_isolated_voxels(std::span<const MortonVoxel> voxels, int step_code, Bytes& output);

// Sets the positions and colors of voxels. Returns false unless body holds exactly voxel_count.
bool read_isolated_voxels(ByteSpan body, std::uint32_t voxel_count, TreeLevel& voxels);

}  // namespace voxcast::codec
